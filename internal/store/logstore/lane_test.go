package logstore

import (
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio/fileiotest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func TestCommitIsOneWriteAndOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		counts := map[errorfs.OpKind]int{}
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			counts[operation.Kind]++
			return nil
		})), firstBoot, testSegment)
		countCalls := func(first, end id.Sequence) map[errorfs.OpKind]int {
			synctest.Wait()
			mutex.Lock()
			clear(counts)
			mutex.Unlock()
			store.appendRange(testSegment, first, end, 4126)
			synctest.Wait()
			mutex.Lock()
			defer mutex.Unlock()
			return maps.Clone(counts)
		}
		require.Equal(t, map[errorfs.OpKind]int{errorfs.OpFileWriteAt: 100, errorfs.OpFileSyncData: 100}, countCalls(1, 101))

		store.appendRange(testSegment, 101, 1001, 4126)
		store.Trim(testSegment, 1000)
		require.LessOrEqual(t, countCalls(1001, 1501)[errorfs.OpFileSyncData], 500+2*len(superblockNames), "four reused files need at most two superblocks")
	})
}

func TestCommitDoesNotWaitForBulkRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		resumed := make(chan struct{})
		store := openStore(t, addSyncHook(vfs.NewMem(), func() error {
			if isStalled.Swap(false) {
				<-resumed
			}
			return nil
		}), firstBoot, testSegment, otherSegment)
		store.appendRange(otherSegment, 1, 2, MaxBodySize)
		synctest.Wait()
		isStalled.Store(true)
		require.NoError(t, store.startAppend(otherSegment, newBatch(2, MaxBodySize), 0, func(error) {}))
		synctest.Wait()
		store.appendRange(testSegment, 1, 4, 100)
		store.requireRecords(testSegment, 3)
		close(resumed)
		store.requireRecords(otherSegment, 2)
	})
}

func TestStalledCommitDefersDestageBeforeItCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		resumed, scheduler := make(chan struct{}), scheduling.NewScheduler(nil)
		disk := addSyncHook(vfs.NewMem(), func() error {
			if isStalled.Swap(false) {
				<-resumed
			}
			return nil
		})
		store := openWithConfig(t, Config{FS: disk, Directory: testDirectory, Boot: firstBoot, Scheduler: scheduler}, testSegment)
		for range 100 {
			scheduler.ObserveLatency(scheduling.StageLogMember, time.Millisecond)
			time.Sleep(time.Millisecond)
		}
		flow := scheduler.NewFlow(scheduling.ClassDestage)
		isGrantedAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			return flow.TryAcquire(0)
		}
		store.appendRange(testSegment, 1, 2, 100)
		require.True(t, isGrantedAfter(20*time.Millisecond), "after a completed commit")
		isStalled.Store(true)
		require.NoError(t, store.startAppend(testSegment, newBatch(2, 100), 0, func(error) {}))
		defer close(resumed)
		require.True(t, isGrantedAfter(2*time.Millisecond), "beside a commit of the usual latency")
		require.False(t, isGrantedAfter(8*time.Millisecond), "beside a stalled commit")
	})
}

func TestUnwrittenFileStoresItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
		store := openWithConfig(t, Config{FS: disk, Directory: testDirectory, Boot: firstBoot, PreallocatedBytes: 1, allocateSpace: allocateZeros}, testSegment)
		synctest.Wait()
		store.appendRange(testSegment, 1, 3, MaxBodySize)
		synctest.Wait()
		file := store.committer.bulk.file
		require.True(t, file.record.IsUnwritten)
		require.False(t, store.committer.small.file.record.IsUnwritten)
		intact, zeroed := disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{})
		overwriteFile(t, zeroed, file.path, MinFileSize/2, make([]byte, MinFileSize/2))
		require.Equal(t, intactState, openStore(t, intact, firstBoot+1).sealAndVerify(testSegment))
		require.Equal(t, zeroedState, openStore(t, zeroed, firstBoot+1).sealAndVerify(testSegment))
	})
}

func TestOverlappingGroupsAreAcknowledgedInOrder(t *testing.T) {
	for _, isFirstFailing := range []bool{false, true} {
		disk := fileiotest.NewFS(t)
		store := openRealStore(t, disk, firstBoot, testSegment)
		selectDescriptor := keepDescriptor
		if isFirstFailing {
			selectDescriptor = createUnwritableSelector(t)
		}
		results, resume := store.stallAppends(disk, 2, selectDescriptor)
		require.Eventually(t, func() bool {
			store.mutex.Lock()
			defer store.mutex.Unlock()
			return len(store.committer.small.inFlight) == 2 && store.committer.small.inFlight[1].isDone
		}, time.Minute, time.Millisecond)
		require.Empty(t, results[1])
		require.Zero(t, store.GetUsage().LiveBytes)

		resume()
		require.Equal(t, isFirstFailing, <-results[0] != nil)
		require.Equal(t, isFirstFailing, <-results[1] != nil, "a start stops judging at the missing group")
		require.NoError(t, <-results[2])
		require.NoError(t, store.Close())
		require.Equal(t, IntegrityUnknown, openRealStore(t, disk, firstBoot+1).sealAndVerify(testSegment).Integrity)
	}
}
