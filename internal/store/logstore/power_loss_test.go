package logstore

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// requireStateAfterEachPowerLoss passes disk to run, and requires expected on a torn image from before each sync.
func requireStateAfterEachPowerLoss(t *testing.T, disk *vfs.MemFS, expected SealState, run func(recorded vfs.FS)) {
	var mutex sync.Mutex
	var images []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 2))
	run(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			images = append(images, createTornImage(t, disk, random))
		}
		return nil
	})))
	require.Greater(t, len(images), 10)
	for index, image := range images {
		store := openStore(t, image, firstBoot+9)
		require.Equal(t, expected, store.sealAndVerify(testSegment), "image %d", index)
		require.NoError(t, store.Close())
	}
}

func TestPowerLossAtAnySyncOfAStartOrCommitChangesNoVerdict(t *testing.T) {
	t.Parallel()
	for _, expected := range []SealState{intactState, zeroedState} {
		synctest.Test(t, func(t *testing.T) {
			disk := createUsedDisk(t)
			if expected.Integrity == IntegrityLost {
				zeroLastGroup(t, disk)
			}
			requireStateAfterEachPowerLoss(t, disk, expected, func(recorded vfs.FS) {
				store := openStore(t, recorded, firstBoot+1, otherSegment)
				store.appendRange(otherSegment, 1, 4, 3*pageSize)
				synctest.Wait()
				require.NoError(t, store.Close())
			})
		})
	}
}

func TestPowerLossAtAnySyncOfAReloadLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		failing, _ := failReads(disk, firstFilePath)
		require.NoError(t, openStore(t, failing, firstBoot+1).Close()) // The next start then reads the file only once.
		requireStateAfterEachPowerLoss(t, disk, intactState, func(recorded vfs.FS) {
			failing, isFailing := failReads(recorded, firstFilePath)
			store := openStore(t, failing, firstBoot+2)
			synctest.Wait()
			isFailing.Store(false)
			time.Sleep(replacementTimeout)
			require.NotContains(t, listPaths(t, disk, fileSuffix), firstFilePath)
			require.NoError(t, store.Close())
		})
	})
}
