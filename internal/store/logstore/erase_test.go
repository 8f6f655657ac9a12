package logstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

const erasedBodySize = 40 << 10

// listStoredSequences returns those of the sequences below end whose body is in a file.
func listStoredSequences(t *testing.T, disk vfs.FS, end id.Sequence) (found []id.Sequence) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	var content bytes.Buffer
	for _, name := range names {
		file, err := disk.Open(disk.PathJoin(testDirectory, name))
		require.NoError(t, err)
		_, err = io.Copy(&content, file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	for sequence := id.Sequence(1); sequence < end; sequence++ {
		if body := newBatch(sequence, erasedBodySize).Body; bytes.Contains(content.Bytes(), body[:16]) || bytes.Contains(content.Bytes(), body[len(body)-16:]) {
			found = append(found, sequence)
		}
	}
	return found
}

func TestErasureRemovesDiscardedBatchesAndKeepsLiveOnes(t *testing.T) {
	for name, mustRestart := range map[string]bool{"same process": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			store := openStore(t, disk, firstBoot, testSegment, otherSegment)
			for sequence := id.Sequence(1); sequence <= 100; sequence++ {
				store.appendRange(testSegment, sequence, sequence+1, erasedBodySize)
				if sequence > 60 { // The earlier files are recycled, and the later ones remain in use.
					store.appendRange(otherSegment, 1000+sequence, 1001+sequence, 100)
				}
				store.Trim(testSegment, sequence)
			}
			if mustRestart {
				require.NoError(t, store.Close())
				store = openStore(t, disk, firstBoot+1)
				store.Trim(testSegment, 100)
			}
			require.NotEmpty(t, listStoredSequences(t, disk.CrashClone(vfs.CrashCloneCfg{}), 101))

			require.NoError(t, store.EraseDiscarded(t.Context()))
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			require.Empty(t, listStoredSequences(t, crashed, 101))
			state := openStore(t, crashed, firstBoot+2).sealAndVerify(otherSegment)
			require.Equal(t, SealState{Runs: []Run{{First: 1061, End: 1101, RequestEnd: 1101}}, Integrity: IntegrityUnknown}, state)
		})
	}
}

func TestErasureBesideAppendsLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk, firstBoot, testSegment)
	var erasures sync.WaitGroup
	errs := make([]error, 20)
	for round := range id.Sequence(len(errs)) {
		erasures.Go(func() { errs[round] = store.EraseDiscarded(t.Context()) })
		store.appendRange(testSegment, 10*round+1, 10*round+11, erasedBodySize)
		store.Trim(testSegment, 5*round+5)
	}
	erasures.Wait()
	require.Equal(t, make([]error, len(errs)), errs)
	require.NoError(t, store.EraseDiscarded(t.Context()))
	require.Empty(t, listStoredSequences(t, disk.CrashClone(vfs.CrashCloneCfg{}), 101))
	require.Equal(t, []Run{{First: 101, End: 201, RequestEnd: 201}}, store.sealAndVerify(testSegment).Runs)
}

func TestCrashDuringErasureLosesNothing(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 21, erasedBodySize)
	require.NoError(t, store.Close())

	var mutex sync.Mutex
	var images []*vfs.MemFS
	store = openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileWriteAt {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), firstBoot+1)
	store.Trim(testSegment, 15)
	require.NoError(t, store.EraseDiscarded(t.Context()))
	require.NoError(t, store.Close())
	require.Greater(t, len(images), 10)
	for _, image := range images {
		recovered := openStore(t, image, firstBoot+2)
		recovered.Trim(testSegment, 15)
		require.Equal(t, SealState{Runs: []Run{{First: 16, End: 21, RequestEnd: 21}}, Integrity: IntegrityUnknown}, recovered.sealAndVerify(testSegment))
	}
}
