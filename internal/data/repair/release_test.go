package repair

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func newReplacementFixture(t *testing.T) *fixture {
	return newFixture(t, pooltest.ClusterOptions{NodeCount: 6, PartitionCount: 1, DownTimeout: time.Second})
}

func (f *fixture) getUncachedBlock(hash block.Hash) error {
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
	defer cancel()
	return f.ListNodes()[0].Client.GetManyEncoded(ctx, []block.Hash{hash}, pool.GetOptions{}, func(int, block.Encoded) {})
}

func TestBlockWhoseLastCopyIsOnAReplacedNodeIsUnavailableUntilItReturns(t *testing.T) {
	for name, loseOtherCopies := range map[string]func(*fixture, []id.Node, block.Hash){
		"one down and one corrupt": func(f *fixture, others []id.Node, hash block.Hash) {
			f.killNode(others[0])
			f.corruptCopy(others[1], hash)
		},
		"one down and one wiped": func(f *fixture, others []id.Node, _ block.Hash) {
			f.killNode(others[0])
			f.wipeNodes(others[1])
		},
		"one destroyed and one corrupt": func(f *fixture, others []id.Node, hash block.Hash) {
			f.killNode(others[0])
			f.corruptCopy(others[1], hash)
			f.Members.SetState(others[0], membership.Destroyed)
		},
		"two corrupt": func(f *fixture, others []id.Node, hash block.Hash) {
			f.corruptCopy(others[0], hash)
			f.corruptCopy(others[1], hash)
		},
		"two wiped and drained": func(f *fixture, others []id.Node, _ block.Hash) {
			f.wipeNodes(others...)
			f.Members.SetState(others[0], membership.Draining)
			f.Members.SetState(others[1], membership.Draining)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newReplacementFixture(t)
				_, blocks := f.createVolume()
				hash := blocks[0].Hash
				owners := f.listOwners(hash)
				disk := f.killNode(owners[0])
				synctest.Wait()
				loseOtherCopies(f, owners[1:], hash)
				f.requireUnhealthyFor(20 * time.Second)

				require.ErrorIs(t, f.getUncachedBlock(hash), context.DeadlineExceeded)
				report, err := f.getService(f.ListNodes()[0].Name).ScrubCluster(f.ctx)
				require.NoError(t, err)
				require.Zero(t, report.LostBlockCount)
				require.NotZero(t, report.UnavailableBlockCount)
				require.False(t, f.getStatus().Healthy)

				f.StartNode(owners[0], disk)
				require.NoError(t, f.getUncachedBlock(hash))
				f.waitUntilConverged()
				f.requireOnlyOnOwners(blocks, 0)
			})
		})
	}
}

func TestBlockIsLostOnceTheNodesWithItsLastCopiesAreDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplacementFixture(t)
		_, blocks := f.createVolume()
		owners := f.listOwners(blocks[0].Hash)
		f.corruptCopy(owners[2], blocks[0].Hash)
		f.killNode(owners[0])
		f.killNode(owners[1])
		f.requireUnhealthyFor(20 * time.Second)
		f.Members.SetState(owners[0], membership.Destroyed)
		f.Members.SetState(owners[1], membership.Destroyed)
		f.requireOneLostBlock()
		require.ErrorIs(t, f.getUncachedBlock(blocks[0].Hash), pool.ErrNotFound)
	})
}

func TestReplacedNodesAreDelistedIfNoRetainedBlockDependsOnThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplacementFixture(t)
		_, blocks := f.createVolume()
		garbage := f.putBlocks(99, 1)[0].Hash
		owners := f.listOwners(garbage)
		f.corruptCopy(owners[2], garbage)
		f.killNode(owners[0])
		f.killNode(owners[1])
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestWalkThatEndsAtALostIndexPageDelistsNoHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 12, PartitionCount: 16, DownTimeout: time.Second})
		volume, blocks := f.createVolume()
		rootHolders := f.ListNodes()[0].ListHolders(volume.Root)
		hash := blocks[slices.IndexFunc(blocks, func(candidate block.Block) bool {
			return !slices.Contains(rootHolders, f.listOwners(candidate.Hash)[0])
		})].Hash
		owners := f.listOwners(hash)
		disk := f.killNode(owners[0])
		synctest.Wait()
		f.corruptCopy(owners[1], hash)
		f.corruptCopy(owners[2], hash)
		for _, owner := range f.listOwners(volume.Root) {
			f.corruptCopy(owner, volume.Root)
		}
		f.requireUnhealthyFor(20 * time.Second)
		require.ErrorIs(t, f.getUncachedBlock(hash), context.DeadlineExceeded)

		f.StartNode(owners[0], disk)
		require.NoError(t, f.getUncachedBlock(hash))
	})
}
