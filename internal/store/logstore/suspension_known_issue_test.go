package logstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

// checkFalseLoss requires all records of testSegment on disk, and returns an error if the segment counts as lost.
func checkFalseLoss(t *testing.T, disk vfs.FS) error {
	state := openStore(t, disk, firstBoot+3).sealAndVerify(testSegment)
	require.Equal(t, intactState.Runs, state.Runs)
	if state.Integrity == IntegrityLost {
		return errors.New("the segment counts as lost although all its records are readable")
	}
	return nil
}

// listCrashImagesOfStart starts a store on wrapped, and returns what a killed process would leave on disk at each sync.
func listCrashImagesOfStart(t *testing.T, disk *vfs.MemFS, wrapped vfs.FS) (images []*vfs.MemFS) {
	var mutex sync.Mutex
	recorded := errorfs.Wrap(wrapped, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		}
		return nil
	}))
	require.NoError(t, openStore(t, recorded, firstBoot+2).Close())
	return images
}

func TestKnownIssueCrashDuringAStartLosesTheSuspendedHistory(t *testing.T) {
	t.Parallel()
	for name, isRestoring := range map[string]bool{"storing": false, "restoring": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				store := openStore(t, disk, firstBoot, testSegment)
				store.appendRange(testSegment, 1, 3, 100)
				synctest.Wait()
				require.NoError(t, store.Close())
				wrapped := failReadsWithPrefixes(disk, firstFilePath)
				if isRestoring {
					require.NoError(t, openStore(t, wrapped, firstBoot+1).Close())
					wrapped = disk
				}
				var violation error
				for index, image := range listCrashImagesOfStart(t, disk, wrapped) {
					if err := checkFalseLoss(t, image); err != nil {
						violation = errors.Join(violation, fmt.Errorf("crash at sync %d: %w", index, err))
					}
				}
				require.NoError(t, checkFalseLoss(t, disk), "without a crash")
				testenv.ExpectFailure(t, violation)
			})
		})
	}
}

func TestKnownIssueFullDiskWithoutReserveFilesLosesTheSuspendedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		checkStart := func(removedFileCount int) error {
			disk := createUsedDisk(t)
			store := openStore(t, disk, firstBoot+1)
			require.NoError(t, store.Close())
			for index := range removedFileCount {
				require.NoError(t, disk.Remove(store.getReservePath(index)))
			}
			require.NoError(t, openStore(t, failNewFiles(failReadsWithPrefixes(disk, firstFilePath)), firstBoot+2).Close())
			return checkFalseLoss(t, disk)
		}
		require.NoError(t, checkStart(0), "with reserve files")
		testenv.ExpectFailure(t, checkStart(reserveFileCount))
	})
}
