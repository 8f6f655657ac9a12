package logstore

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/testenv"
)

// sealZeroedCrashImage crashes a store at delay after its last commit, zeroes that commit, and returns the integrity after a restart.
func sealZeroedCrashImage(t *testing.T, delay time.Duration, unsyncedDataPercent int) Integrity {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 3, 100)
	time.Sleep(delay)
	synctest.Wait()
	image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedDataPercent, RNG: rand.New(rand.NewPCG(1, 2))})
	zeroLastPage(t, image, func([]byte) {})
	state := openStore(t, image, firstBoot+1).sealAndVerify(testSegment)
	require.Equal(t, []Run{{1, 2, 2}}, state.Runs)
	return state.Integrity
}

func TestZeroedEndOfALogFileCountsAsALossAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, IntegrityLost, sealZeroedCrashImage(t, countsWriteInterval, 100), "killed process")
		require.Equal(t, IntegrityLost, sealZeroedCrashImage(t, fileCheckInterval, 0), "power loss")
	})
}

func TestKnownIssueZeroedCommitDirectlyBeforeACrashIsNotDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testenv.ExpectFailure(t, checkLossIsDetected(sealZeroedCrashImage(t, 0, 0)))
	})
}

func TestKnownIssueZeroedEndIsNotDetectedWithoutReadableCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		zeroLastPage(t, disk, func([]byte) {})
		state := openStore(t, failReadsWithPrefixes(disk, testDirectory+"/"+countsFileName), firstBoot+1).sealAndVerify(testSegment)
		require.Equal(t, []Run{{1, 2, 2}}, state.Runs)
		testenv.ExpectFailure(t, checkLossIsDetected(state.Integrity))
	})
}

func checkLossIsDetected(integrity Integrity) error {
	if integrity != IntegrityLost {
		return errors.New("a synced batch is missing, and the segment does not count as lost")
	}
	return nil
}

func TestZeroedEndOfAnUnreadableFileRemainsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReadable atomic.Bool
		disk := createUsedDisk(t)
		zeroLastPage(t, disk, func([]byte) {})
		failing := failReadsUntil(disk, &isReadable, errorfs.OpFileReadAt, errorfs.OpFileRead)
		store := openStore(t, failing, firstBoot+1, otherSegment)
		time.Sleep(replacementTimeout)
		isReadable.Store(true)
		time.Sleep(replacementTimeout)
		require.Equal(t, SealState{Runs: []Run{{1, 2, 2}}, Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
	})
}

func overwriteFile(t *testing.T, disk vfs.FS, path string, offset int64, content []byte) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestDamagedCountsAreNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = testDirectory + "/" + countsFileName
		corrupt, deleted := createUsedDisk(t), createUsedDisk(t)
		overwriteFile(t, corrupt, path, 8, []byte{0xff})
		require.NoError(t, deleted.Remove(path))
		for _, disk := range []vfs.FS{corrupt, deleted, failReadsWithPrefixes(createUsedDisk(t), path)} {
			require.Equal(t, SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment))
		}
	})
}

func TestStartLoadsTheBatchesAfterTheZeroedStartOfAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		overwriteFile(t, disk, firstFilePath, 0, make([]byte, 3*pageSize))
		require.Equal(t, SealState{Runs: []Run{{2, 3, 3}}, Integrity: IntegrityLost}, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment))
	})
}
