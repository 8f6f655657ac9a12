package volume_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestExpiryWorksAfterRestoresHaveUsedUpTheirReserve(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	d := f.createDisk("data")
	d.writeData(0, generateBlock(1))
	from := f.readTime()
	d.writeData(0, generateBlock(2))
	d.writeData(0, generateBlock(3))
	f.detachVolume("data")
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(_ context.Context, _ []block.Block, options pool.PutOptions) error {
		if options.Reserve == blockstore.BackgroundReserve {
			return nil
		}
		return pool.ErrFull
	}})
	_, err := f.manager.Expire(f.ctx, volume.ExpireRequest{Name: "data", Expiry: catalog.VolumeExpiry{Times: clock.OpenInterval{From: from, To: f.readTime()}}})
	require.NoError(t, err)
	f.collectGarbage()
	require.False(t, f.hasBlock(generateBlock(2)))
}

func TestDetachedTailKeepsItsPoolSpaceUntilItIsPublished(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tailBytes = 256 << 10
		limits, account := smallLimits, space.NewAccount()
		limits.DirectQueueBytes = 0
		f := newVirtualTimeFixture(t, volumetest.Options{Limits: limits, Space: account})
		d, data, paused := f.createDisk("data"), generateCiphertext(tailBytes), newBreakpoint()
		f.publishVolume("data")
		f.interceptPuts(data, func(ctx context.Context, _ pool.PutOptions) error { return paused.waitForResume(ctx) })
		d.writeData(0, data)
		f.detachVolume("data")
		time.Sleep(time.Second)
		reservedBytes := account.GetReservedPoolBytes()
		close(paused.resumed)
		require.GreaterOrEqual(t, reservedBytes, int64(tailBytes))
		time.Sleep(time.Second)
		require.Zero(t, account.GetReservedPoolBytes())
	})
}
