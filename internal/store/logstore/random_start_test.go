package logstore

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
)

var seedCount = flag.Uint64("seeds", 24, "number of sequences in TestRandomFaultyStarts")

// startSequence runs stores one after the other on the images of one disk. Boot n writes segment n.
type startSequence struct {
	t      *testing.T
	random *rand.Rand
	disk   *vfs.MemFS
	// destroyedThrough is the last boot that preceded a fault that destroys data.
	destroyedThrough id.Boot

	mutex sync.Mutex
	// image is the disk at the crash of the running store, after which nothing counts as acknowledged.
	image        *vfs.MemFS
	acknowledged map[id.Boot][]id.Sequence
	published    map[id.Boot]id.Sequence
}

// TestRandomFaultyStarts checks that a store reports every missing acknowledged batch as a loss, and none
// after only crashes, torn writes, I/O errors that have passed, full disks and one destroyed superblock copy.
func TestRandomFaultyStarts(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := &startSequence{
					t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: vfs.NewCrashableMem(),
					acknowledged: map[id.Boot][]id.Sequence{}, published: map[id.Boot]id.Sequence{},
				}
				require.NoError(t, s.disk.MkdirAll(testDirectory, 0o700))
				const lastBoot = 8
				for boot := firstBoot; boot < lastBoot; boot++ {
					s.runStore(boot)
					if seed%2 == 1 && s.random.IntN(3) == 0 {
						s.destroyData(boot)
					}
				}
				s.verifySegments(openStore(t, s.disk, lastBoot), true)
			})
		})
	}
}

func (s *startSequence) destroyData(boot id.Boot) {
	paths := listPaths(s.t, s.disk, "")
	if len(paths) == 0 {
		return
	}
	path := paths[s.random.IntN(len(paths))]
	size := len(readFile(s.t, s.disk, path))
	offset := s.random.IntN(1+size>>s.random.IntN(8)) &^ (sectorSize - 1)
	switch s.random.IntN(4) {
	case 0:
		require.NoError(s.t, s.disk.Remove(path))
	case 1:
		truncateFile(s.t, s.disk, path, offset)
	case 2:
		overwriteFile(s.t, s.disk, path, offset, make([]byte, size-offset))
	default:
		overwriteFile(s.t, s.disk, path, offset, make([]byte, min(sectorSize, size-offset)))
	}
	s.destroyedThrough = boot
}

func (s *startSequence) verifySegments(store testStore, isReadable bool) {
	for boot, sequences := range s.acknowledged {
		state, err := store.Seal(s.t.Context(), id.Segment(boot), boot)
		require.NoError(s.t, err)
		if state.Integrity == IntegrityLost {
			require.True(s.t, boot <= s.destroyedThrough || !isReadable, "false loss of boot %d at boot %d", boot, store.config.Boot)
			continue
		}
		store.sealAndVerify(id.Segment(boot))
		for _, sequence := range sequences {
			isHeld := slices.ContainsFunc(state.Runs, func(run Run) bool { return run.First <= sequence && sequence < run.End })
			require.True(s.t, isHeld || sequence <= s.published[boot], "undetected loss of sequence %d of boot %d at boot %d", sequence, boot, store.config.Boot)
		}
	}
}

// addCrash returns a file system that sets s.image before a random write, and fails another one.
func (s *startSequence) addCrash(isKilled bool) vfs.FS {
	disk, random := s.disk, rand.New(rand.NewPCG(s.random.Uint64(), 0))
	writeCount, crashIndex, failureIndex := 0, s.random.IntN(4<<s.random.IntN(8)), s.random.IntN(400)
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpLock {
			return nil
		}
		if writeCount++; writeCount > crashIndex && s.image == nil && isKilled {
			s.image = createTornImage(s.t, disk, random)
		}
		if writeCount == failureIndex {
			return unix.EIO
		}
		return nil
	}))
}

func (s *startSequence) runStore(boot id.Boot) {
	paths := listPaths(s.t, s.disk, "")
	unreadablePaths := slices.DeleteFunc(paths, func(string) bool { return s.random.IntN(3) > 0 })
	failing, isFailing := failReads(s.addCrash(s.random.IntN(4) > 0), unreadablePaths...)
	isFailing.Store(s.random.IntN(3) == 0)
	disk, isFull := limitSpace(failing)
	isFull.Store(s.random.IntN(5) == 0)
	s.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	opened, err := Open(Config{
		FS: disk, Directory: testDirectory, Boot: boot, MaxFileSize: MinFileSize,
		PreallocatedBytes: uint64(s.random.IntN(2)), allocateSpace: allocateZeros,
	})
	if err == nil {
		store := testStore{opened, s.t}
		if store.getLoadError() == nil {
			s.verifySegments(store, !isFailing.Load())
		}
		s.runWorkload(store, boot)
		if s.random.IntN(2) == 0 {
			isFailing.Store(false)
			time.Sleep(replacementTimeout)
		}
		_ = store.Close() // It may hit the failed write.
	}
	if s.image == nil {
		s.image = s.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	s.disk, s.image = s.image, nil
	require.NoError(s.t, s.disk.MkdirAll(testDirectory, 0o700))
	if s.random.IntN(4) == 0 && s.areCopiesValid() {
		require.NoError(s.t, s.disk.Remove(getSuperblockPath(s.random.IntN(len(superblockNames)))))
	}
}

func (s *startSequence) areCopiesValid() bool {
	copies := superblockCopies{directory: directory{s.disk, testDirectory}}
	_, firstErr := copies.readCopy(0, false)
	_, secondErr := copies.readCopy(1, false)
	return firstErr == nil && secondErr == nil
}

func (s *startSequence) runWorkload(store testStore, boot id.Boot) {
	segmentID := id.Segment(boot)
	if store.OpenSegment(s.t.Context(), testVolume, segmentID) != nil {
		return
	}
	var appends sync.WaitGroup
	for sequence := range id.Sequence(s.random.IntN(40)) {
		appends.Add(1)
		done := func(err error) {
			defer appends.Done()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if err == nil && s.image == nil {
				s.acknowledged[boot] = append(s.acknowledged[boot], sequence+1)
			}
		}
		if err := store.startAppend(segmentID, newBatch(sequence+1, s.random.IntN(MaxBodySize>>(s.random.IntN(3)*4))), 0, done); err != nil {
			done(err)
		}
		switch trimmed := id.Boot(1 + s.random.IntN(int(boot))); s.random.IntN(16) {
		case 0, 1, 2:
			s.published[trimmed] = max(s.published[trimmed], sequence/2)
			store.Trim(id.Segment(trimmed), s.published[trimmed])
		case 3:
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
			_ = []func(context.Context) error{store.Scrub, store.EraseDiscarded}[s.random.IntN(2)](ctx) // The faults may fail it.
			cancel()
		case 4, 5, 6, 7, 8, 9:
			appends.Wait()
		}
	}
	appends.Wait()
}
