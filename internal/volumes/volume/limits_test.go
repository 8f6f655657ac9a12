package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestWriteLimitDelaysOnlyItsVolumeUntilItIsRemoved(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	limits := catalog.WriteLimits{WritesPerSecond: 1000, BytesPerSecond: 1}
	_, err := f.manager.Create(f.ctx, volume.CreateRequest{Name: "limited", SizeBytes: volumeBytes, WriteLimits: limits})
	require.NoError(t, err)
	limited := f.attachVolume("limited", 0)
	limited.writeData(0, generateBlock(1))

	result := make(chan error, 1)
	go func() { result <- <-limited.startWrite(0, generateBlock(2)) }()
	f.createDisk("other").writeData(0, generateBlock(3))
	require.Never(t, func() bool { return len(result) > 0 }, 100*time.Millisecond, pollInterval)
	limited.requireData(0, generateBlock(1))

	info, err := f.manager.SetWriteLimits(f.ctx, "limited", nil, new(uint64(0)))
	require.NoError(t, err)
	require.Equal(t, catalog.WriteLimits{WritesPerSecond: 1000}, info.WriteLimits)
	require.NoError(t, f.waitForResult(result))
	limited.requireData(0, generateBlock(2))
}

func TestRemovedWriteLimitReachesAWriterThatWasCutOff(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	_, err := f.manager.Create(f.ctx, volume.CreateRequest{Name: "data", SizeBytes: volumeBytes, WriteLimits: catalog.WriteLimits{BytesPerSecond: 1}})
	require.NoError(t, err)
	limited := f.attachVolume("data", 0)
	limited.writeData(0, generateBlock(1))
	f.publishVolume("data")
	result := limited.connectClient().queueRequest(generateBlock(2))
	f.IsolateNode(0)
	_, limitError := f.manager.SetWriteLimits(f.ctx, "data", nil, new(uint64(0)))
	f.Heal()
	require.NoError(t, f.waitForResult(result))
	require.ErrorIs(t, limitError, volume.ErrNodeUnavailable)
}
