package pool_test

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

var pacedOptions = pool.GetOptions{IsBackground: true, IsPaced: true}

// runWithBlocks has three nodes with all of hashes. StartCommits gives each the scheduler's least rate, 16 MiB/s.
func runWithBlocks(t *testing.T, test func(t *testing.T, f *fixture, hashes []block.Hash)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3})
		test(t, f, pooltest.ListHashes(f.putBlocks("n0", 1, 32*pool.MaxHashesPerGet)))
	})
}

// measureRequests returns the time in which read takes all of hashes, in concurrentCount requests at a time.
func measureRequests(t *testing.T, hashes []block.Hash, concurrentCount int, read func([]block.Hash) error) time.Duration {
	var requests errgroup.Group
	requests.SetLimit(concurrentCount)
	startTime := time.Now()
	for part := range slices.Chunk(hashes, pool.MaxHashesPerGet) {
		requests.Go(func() error { return read(part) })
	}
	require.NoError(t, requests.Wait())
	return time.Since(startTime)
}

func (f *fixture) newBlockReader(options pool.GetOptions) func([]block.Hash) error {
	return func(hashes []block.Hash) error {
		return f.GetNode("n0").Client.GetMany(f.ctx, hashes, options, func(index int, content []byte) {
			if block.New(content).Hash != hashes[index] {
				f.t.Errorf("block %s has other content", hashes[index])
			}
		})
	}
}

func TestOnlyPacedGetsYieldToCommits(t *testing.T) {
	runWithBlocks(t, func(t *testing.T, f *fixture, hashes []block.Hash) {
		f.GetNode("n0").Scheduler.NoteRequests(1)
		require.Zero(t, measureRequests(t, hashes, 4, f.newBlockReader(pacedOptions)), "a node with reads but no commits delays nothing")
		f.StartCommits(f.ctx)
		var otherGets errgroup.Group
		otherGets.Go(func() error {
			time.Sleep(100 * time.Millisecond)
			for _, options := range []pool.GetOptions{{}, {IsBackground: true}} {
				if duration := measureRequests(t, hashes, 4, f.newBlockReader(options)); duration != 0 {
					t.Errorf("gets with %+v waited %s", options, duration)
				}
			}
			return nil
		})
		f.getCount.Store(0)
		// The local holder serves all 12 MiB.
		require.InDelta(t, 0.6, measureRequests(t, hashes, 4, f.newBlockReader(pacedOptions)).Seconds(), 0.15)
		require.NoError(t, otherGets.Wait())
		require.EqualValues(t, 3*len(hashes), f.getCount.Load(), "no get was hedged")
	})
}

func TestRemoteHoldersPaceAGetForALimitedTime(t *testing.T) {
	runWithBlocks(t, func(t *testing.T, f *fixture, hashes []block.Hash) {
		f.hooks.Store(&storeHooks{beforeGet: func(name id.Node) error {
			if name != "n1" {
				return io.ErrUnexpectedEOF
			}
			return nil
		}})
		f.StartCommits(f.ctx)
		require.InDelta(t, 0.7, measureRequests(t, hashes, 4, f.newBlockReader(pacedOptions)).Seconds(), 0.2)
		require.Less(t, measureRequests(t, hashes, len(hashes), f.newBlockReader(pacedOptions)), 450*time.Millisecond)
	})
}
