package logstore

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio/fileiotest"
)

// blockedTimeout is how long a call that must not complete is observed.
const blockedTimeout = 30 * time.Millisecond

func openRealStore(t *testing.T, disk *fileiotest.FS, boot id.Boot, segments ...id.Segment) testStore {
	return openWithConfig(t, Config{FS: disk, Directory: disk.Directory, Boot: boot, MaxFileSize: MinFileSize}, segments...)
}

// requireRecords checks that a segment holds exactly the sequences from 1 to last.
func (s testStore) requireRecords(segmentID id.Segment, last id.Sequence) {
	require.Equal(s.t, []Run{{First: 1, End: last + 1, RequestEnd: last + 1}}, s.sealAndVerify(segmentID).Runs)
}

// stallAppends blocks the submission of sequence 1, and appends 2 and 3 in a lane of maxWriteCount groups in flight. resume continues it on the descriptor that
// selectDescriptor returns. results receives the outcome of each append.
func (s testStore) stallAppends(disk *fileiotest.FS, maxWriteCount int, selectDescriptor func(uintptr) uintptr) (results [3]chan error, resume func()) {
	s.mutex.Lock()
	s.committer.small.maxWriteCount = maxWriteCount
	s.mutex.Unlock()
	stalled, resumed := make(chan struct{}), make(chan struct{})
	disk.SetHook(func(descriptor uintptr) uintptr {
		disk.SetHook(keepDescriptor)
		close(stalled)
		<-resumed
		return selectDescriptor(descriptor)
	})
	for index := range results {
		result := make(chan error, 1)
		results[index] = result
		mustStartCommit, err := s.Append(testSegment, newBatch(id.Sequence(index+1), 5000), 0, func(err error) { result <- err })
		require.NoError(s.t, err)
		require.Equal(s.t, index < maxWriteCount, mustStartCommit)
		if index == 0 {
			go s.StartCommit()
		} else {
			s.StartCommit()
		}
		<-stalled
	}
	resume = sync.OnceFunc(func() { close(resumed) })
	s.t.Cleanup(resume)
	return results, resume
}

func keepDescriptor(descriptor uintptr) uintptr { return descriptor }

func TestAsyncCommitsSurviveConcurrentSealsRotationAndClose(t *testing.T) {
	disk, segments := fileiotest.NewFS(t), []id.Segment{1, 2, 3, 4}
	var asyncCount atomic.Int32
	disk.SetHook(func(descriptor uintptr) uintptr {
		asyncCount.Add(1)
		return descriptor
	})
	store := openRealStore(t, disk, firstBoot, segments...)
	var writers, progress sync.WaitGroup
	var acceptedCounts, completedCounts [4]atomic.Uint64
	var isSynced [4][1001]bool
	progress.Add(len(segments))
	for index, segmentID := range segments {
		writers.Go(func() {
			random, slots := rand.New(rand.NewPCG(1, uint64(index))), make(chan struct{}, 1+index)
			for sequence := id.Sequence(1); sequence <= 1000; sequence++ {
				if slots <- struct{}{}; sequence == 100 {
					progress.Done()
				}
				if store.startAppend(segmentID, newBatch(sequence, 1+random.IntN(20<<10<<(index/2*3))), 0, func(err error) {
					if isSynced[index][sequence] = err == nil; err != nil {
						assert.ErrorIs(t, err, ErrClosed) // Close fails the appends that wait for a file.
					}
					completedCounts[index].Add(1)
					<-slots
				}) != nil {
					return
				}
				acceptedCounts[index].Add(1)
			}
		})
	}
	progress.Wait()
	sealed, err := store.Seal(t.Context(), segments[1], firstBoot)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	writers.Wait()
	require.Positive(t, asyncCount.Load())
	require.Greater(t, store.GetUsage().LiveBytes, int64(MinFileSize))
	require.EqualValues(t, acceptedCounts[1].Load()+1, sealed.Runs[0].End)

	store = openRealStore(t, disk, firstBoot+1)
	for index, segmentID := range segments {
		require.Equal(t, acceptedCounts[index].Load(), completedCounts[index].Load())
		var isStored [len(isSynced[index])]bool
		for _, run := range store.sealAndVerify(segmentID).Runs {
			require.Equal(t, run.End, run.RequestEnd)
			for sequence := run.First; sequence < run.End; sequence++ {
				isStored[sequence] = true
			}
		}
		require.Equal(t, isSynced[index], isStored)
	}
}

func TestSealAndCloseWaitForAnAsyncCommit(t *testing.T) {
	disk := fileiotest.NewFS(t)
	store := openRealStore(t, disk, firstBoot, testSegment)
	results, resume := store.stallAppends(disk, 1, keepDescriptor)
	ctx, cancel := context.WithTimeout(t.Context(), blockedTimeout)
	defer cancel()
	_, err := store.Seal(ctx, testSegment, firstBoot)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	closed := make(chan error, 1)
	go func() { closed <- store.Close() }()
	time.Sleep(blockedTimeout)
	require.Empty(t, closed)
	require.Empty(t, results[0])
	require.Zero(t, store.GetUsage().LiveBytes)

	resume()
	require.NoError(t, <-closed)
	for _, result := range results {
		require.Len(t, result, 1)
		require.NoError(t, <-result)
	}
	openRealStore(t, disk, firstBoot+1).requireRecords(testSegment, 3)
}

func TestSealDoesNotDependOnAPendingStartCommit(t *testing.T) {
	store := openRealStore(t, fileiotest.NewFS(t), firstBoot, testSegment)
	for sequence := id.Sequence(1); sequence <= 2; sequence++ {
		mustStartCommit, err := store.Append(testSegment, newBatch(sequence, 10), 0, func(error) {})
		require.NoError(t, err)
		require.Equal(t, sequence == 1, mustStartCommit)
	}
	store.requireRecords(testSegment, 2)
	require.NoError(t, store.Close())
	store.StartCommit()
}

func TestRefusedAsyncCommitUsesBlockingCalls(t *testing.T) {
	disk := fileiotest.NewFS(t)
	store := openRealStore(t, disk, firstBoot, testSegment)
	results, resume := store.stallAppends(disk, 1, func(uintptr) uintptr { return vfs.InvalidFd })
	resume()
	for _, result := range results {
		require.NoError(t, <-result)
	}
	store.appendRange(testSegment, 4, 6, 10)
	require.NoError(t, store.Close())
	openRealStore(t, disk, firstBoot+1).requireRecords(testSegment, 5)
}

// createUnwritableSelector returns an argument for stallAppends that fails the write with EPERM.
func createUnwritableSelector(t *testing.T) func(uintptr) uintptr {
	unwritable, err := unix.MemfdCreate("unwritable", unix.MFD_ALLOW_SEALING|unix.MFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(unwritable)) })
	_, err = unix.FcntlInt(uintptr(unwritable), unix.F_ADD_SEALS, unix.F_SEAL_WRITE)
	require.NoError(t, err)
	return func(uintptr) uintptr { return uintptr(unwritable) }
}

func TestFailedAsyncCommitFailsOnlyItsGroup(t *testing.T) {
	disk := fileiotest.NewFS(t)
	store := openRealStore(t, disk, firstBoot, testSegment)
	results, resume := store.stallAppends(disk, 1, createUnwritableSelector(t))
	resume()
	require.ErrorIs(t, <-results[0], unix.EPERM)
	require.NoError(t, <-results[1])
	require.NoError(t, <-results[2])
	require.Equal(t, []Run{{First: 2, End: 4, RequestEnd: 4}}, store.sealAndVerify(testSegment).Runs)
	require.NoError(t, store.CopyBatches(t.Context(), testVolume, testSegment, []Batch{newBatch(1, 10)}))
	require.NoError(t, store.Close())
	openRealStore(t, disk, firstBoot+1).requireRecords(testSegment, 3)
}

func TestRecordsSurviveInFilesThatWereAddedUnderLoad(t *testing.T) {
	const lastSequence = 40
	disk := fileiotest.NewFS(t)
	config := Config{FS: disk, Directory: disk.Directory, Boot: firstBoot, MaxFileSize: MinFileSize, PreallocatedBytes: MinFileSize}
	store := openWithConfig(t, config, testSegment)
	for sequence := id.Sequence(1); sequence <= lastSequence; sequence++ {
		store.appendRange(testSegment, sequence, sequence+1, []int{4126, MaxBodySize}[sequence%2])
	}
	require.NoError(t, store.Close())
	store = openRealStore(t, disk, firstBoot+1)
	store.requireRecords(testSegment, lastSequence)
	require.Equal(t, IntegrityUnknown, store.sealAndVerify(testSegment).Integrity)
}
