package gc

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestCycleWithoutSpaceForMarksDeletesAllGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *Config) {
			config.spoolBufferCount = 32
			config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate {
					return unix.ENOSPC
				}
				return nil
			}))
		})
		live, garbage := f.generateBlocks(100), f.generateBlocks(100)
		volume := f.createVolume(live)
		f.putBlocks(garbage)
		garbageCount := f.countCopies(garbage)

		report := f.runCycle()
		require.Empty(t, report.Problems)
		require.Zero(t, f.countCopies(garbage))
		require.EqualValues(t, garbageCount, report.Deleted.BlockCount)
		require.NoError(t, f.checkCopies(live))
		require.NoError(t, f.checkImage(volume.Root, 10, live))
		var storedCount uint64
		for _, node := range f.ListNodes() {
			storedCount += node.Store.GetUsage().BlockCount
		}
		require.Equal(t, storedCount, report.Live.BlockCount+report.History.BlockCount, "each copy counts in one pass")
	})
}

func TestPassesOverFailingSpoolReturnEveryMarkOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		failurePeriod := rapid.Int64Range(1, 200).Draw(t, "failurePeriod")
		bufferCount := rapid.IntRange(4, 32).Draw(t, "bufferCount")
		all := generateMarks(random, 400, rapid.SampledFrom([]uint64{300, 1<<64 - 1}).Draw(t, "limit"))
		var operationCount atomic.Int64
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite) && operationCount.Add(1)%failurePeriod == 0 {
				return unix.ENOSPC
			}
			return nil
		}))
		var c cycle
		var actual []mark
		for hasPass := true; hasPass; hasPass = c.startNextPass() {
			s := newSpool(fs, "/marks")
			s.bufferCount, s.hashRange, s.mayNarrow = bufferCount, c.passes.getRange("n0"), true
			for batch := range slices.Chunk(all, 20) {
				require.NoError(t, s.addEncoded(encodeMarks(batch)))
			}
			marks, err := readSpool(s)
			require.NoError(t, err)
			actual = append(actual, slices.DeleteFunc(marks, func(m mark) bool { return uint64(m) > s.hashRange.Last })...)
			c.passes.recordSweep("n0", s.hashRange)
			require.NoError(t, s.close())
		}
		require.Equal(t, sortMarks(all), actual)
	})
}
