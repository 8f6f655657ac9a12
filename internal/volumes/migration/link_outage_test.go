package migration

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// writeLongHistory takes 80 s, and writes so many blocks that opening the index reads only the newest timeline pages.
func (m *volumeModel) writeLongHistory(c *testCluster) {
	const sizeBytes = 1 << 20
	_, err := c.Volumes.Resize(m.ctx, volumeName, sizeBytes)
	require.NoError(m.t, err)
	attachment, err := c.Volumes.Attach(m.ctx, volume.AttachRequest{Name: volumeName})
	require.NoError(m.t, err)
	backend, result := c.exporter.GetBackend(attachment.ID), make(chan error, 1)
	for range 80 {
		backend.StartWrite(nil, 0, bytes.Repeat([]byte{byte(len(m.instants))}, sizeBytes), func(err error) { result <- err })
		backend.Dispatch()
		require.NoError(m.t, <-result)
		m.recordInstant()
		time.Sleep(time.Second)
	}
}

func TestDroppingRemoteHistoryDuringAnOutageDelaysNoPublish(t *testing.T) {
	for name, dropHistory := range map[string]func(*volumeModel, *testCluster) error{
		"trim": func(m *volumeModel, c *testCluster) error { return c.Volumes.ApplyRetention(m.ctx) },
		"expiry": func(m *volumeModel, c *testCluster) error {
			expiry := catalog.VolumeExpiry{Times: clock.OpenInterval{From: m.instants[10], To: m.instants[20]}}
			_, err := c.Volumes.Expire(m.ctx, volume.ExpireRequest{Name: volumeName, Expiry: expiry})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b", isHydrationDisabled: true})
				f.pairClusters(a, b)
				model := f.createVolume(a)
				model.writeLongHistory(a)
				require.NoError(t, moveVolume(f.ctx, a.Service, "b"))
				_, err := b.Volumes.SetRetention(f.ctx, volumeName, time.Minute, true)
				require.NoError(t, err)
				model.writeAndSnapshot(b)
				a.crashNodes()

				result := make(chan error, 1)
				go func() { result <- dropHistory(model, b) }()
				time.Sleep(30 * time.Second) // The requester has published the log once, and now waits for the link too.
				before, err := b.Catalog.GetVolumeByName(f.ctx, volumeName)
				require.NoError(t, err)
				model.writeBlock(b)
				f.waitUntil("the writer publishes", func() bool {
					record, err := b.Catalog.GetVolume(f.ctx, before.ID)
					return err == nil && record.PublishedSequence > before.PublishedSequence
				})
				require.Empty(t, result, "the history is remote")

				a.startNodes()
				require.NoError(t, <-result)
			})
		})
	}
}
