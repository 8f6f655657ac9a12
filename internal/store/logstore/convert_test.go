package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	legacyFilePath  = testDirectory + "/00000001.log"
	legacySparePath = testDirectory + "/00000002.log"
	legacyBootsPath = testDirectory + "/" + legacyBootsName
)

// writeLegacyLog stores sequences 1 and 2 of segmentID in format version 1, with the counts and the manifest if hasEvidence.
func writeLegacyLog(t *testing.T, disk vfs.FS, boot id.Boot, segmentID id.Segment, hasEvidence bool) {
	require.NoError(t, fileio.CreateDirectory(disk, testDirectory))
	writeFile := func(path string, content []byte) { require.NoError(t, fileio.ReplaceFile(disk, path, content)) }
	salt := uint64(boot) << 40
	for index, path := range []string{legacyFilePath, legacySparePath} {
		content := make([]byte, MinFileSize)
		copy(content, encodeEnvelope(legacyFileMagic, legacyVersion, byteOrder.AppendUint64(nil, salt+uint64(index))))
		for groupIndex := range 2 - 2*index {
			encoded := content[(1+groupIndex)*pageSize:][:legacyHeaderSize+100]
			for offset, field := range map[int]uint64{0: salt, 16: 1<<32 | 100, 24: uint64(testVolume), 32: uint64(segmentID), 40: uint64(groupIndex + 1)} {
				byteOrder.PutUint64(encoded[offset:], field)
			}
			byteOrder.PutUint32(encoded[12:], uint32(groupIndex))
			copy(encoded[legacyHeaderSize:], newBatch(id.Sequence(groupIndex+1), 100).Body)
			byteOrder.PutUint32(encoded[8:], crc32.Update(uint32(salt), checksumTable, encoded[12:]))
		}
		writeFile(path, content)
	}
	boots := byteOrder.AppendUint64(nil, uint64(boot))
	if hasEvidence {
		writeFile(testDirectory+"/"+legacyManifestName, encodeEnvelope(legacyManifestMagic, legacyVersion, append(bytes.Clone(boots), "00000001.log\n00000002.log\n"...)))
		var counts []byte
		for _, slotSalt := range []uint64{salt, 0} {
			record := byteOrder.AppendUint32(byteOrder.AppendUint64(nil, slotSalt), 2)
			counts = append(counts, bytes.Repeat(byteOrder.AppendUint32(record, crc32.Checksum(record, checksumTable)), 2)...)
		}
		writeFile(testDirectory+"/"+legacyCountsName, counts)
		writeFile(testDirectory+"/reserve.0", make([]byte, pageSize))
		boots = append(boots, 1)
	}
	writeFile(legacyBootsPath, encodeEnvelope(legacyBootsMagic, legacyVersion, boots))
}

func createLegacyDisk(t *testing.T, hasEvidence bool) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	writeLegacyLog(t, disk, firstBoot, testSegment, hasEvidence)
	return disk
}

func TestConversionKeepsTheEvidenceOfALoss(t *testing.T) {
	removeFile := func(path string) func(*testing.T, vfs.FS) {
		return func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.Remove(path)) }
	}
	zeroPage := func(page int) func(*testing.T, vfs.FS) {
		return func(t *testing.T, disk vfs.FS) {
			overwriteFile(t, disk, legacyFilePath, page*pageSize, make([]byte, pageSize))
		}
	}
	for name, scenario := range map[string]struct {
		injectFault func(*testing.T, vfs.FS)
		runs        []Run
		// The integrities are without and with the counts and the manifest.
		integrities [2]Integrity
	}{
		"no fault":     {func(*testing.T, vfs.FS) {}, intactState.Runs, [2]Integrity{IntegrityUnproven, IntegrityUnknown}},
		"zeroed end":   {zeroPage(2), zeroedState.Runs, [2]Integrity{IntegrityUnproven, IntegrityLost}},
		"deleted file": {removeFile(legacyFilePath), nil, [2]Integrity{IntegrityUnproven, IntegrityLost}},
		"gap":          {injectFault: zeroPage(1), runs: []Run{{2, 3, 3}}},
		"no header":    {injectFault: zeroPage(0), runs: intactState.Runs},
		"no boots":     {injectFault: removeFile(legacyBootsPath), runs: intactState.Runs},
		"truncated":    {injectFault: func(t *testing.T, disk vfs.FS) { truncateFile(t, disk, legacyFilePath, 2*pageSize) }, runs: zeroedState.Runs},
	} {
		for index, expected := range scenario.integrities {
			synctest.Test(t, func(t *testing.T) {
				disk := createLegacyDisk(t, index == 1)
				scenario.injectFault(t, disk)
				for bootIndex := range id.Boot(3) {
					store := openStore(t, disk, firstBoot+1+bootIndex)
					require.Equal(t, SealState{Runs: scenario.runs, Integrity: expected}, store.sealAndVerify(testSegment), "%s, %d", name, index)
					if bootIndex == 1 {
						require.NoError(t, store.Scrub(t.Context()))
					}
					require.NoError(t, store.Close())
				}
			})
		}
	}
}

func TestConvertedFileIsTrackedAndReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createLegacyDisk(t, false)
		store := openStore(t, disk, firstBoot+1, otherSegment)
		synctest.Wait()
		image := disk.CrashClone(vfs.CrashCloneCfg{})
		zeroLastGroup(t, image)
		require.Equal(t, zeroedState, openStore(t, image, firstBoot+2).sealAndVerify(testSegment))

		store.Trim(testSegment, 2)
		require.NoError(t, store.EraseDiscarded(t.Context()))
		require.NotContains(t, string(readFile(t, disk, firstFilePath)), string(newBatch(1, 100).Body))
	})
}

func TestPowerLossOrRollbackAtAnyStepOfAConversion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk, random := createLegacyDisk(t, true), rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var images []*vfs.MemFS
		store := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileWriteAt {
				images = append(images, createTornImage(t, disk, random), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}))
			}
			return nil
		})), firstBoot+1, otherSegment)
		require.NoError(t, store.Close())
		require.Greater(t, len(images), 40)
		for index, image := range images {
			rolledBack := image.CrashClone(vfs.CrashCloneCfg{})
			// An older release trusts what it finds only if it has the boots.
			_, bootsErr := image.Stat(legacyBootsPath)
			if bootsErr == nil {
				require.Equal(t, readFile(t, createLegacyDisk(t, true), legacyFilePath), readFile(t, image, legacyFilePath))
			}
			store = openStore(t, image, firstBoot+2)
			require.Equal(t, intactState, store.sealAndVerify(testSegment), "image %d", index)
			require.NoError(t, errors.Join(store.Close(), image.RemoveAll(testDirectory)))

			// The older release overwrites all files that it sees.
			writeLegacyLog(t, rolledBack, firstBoot+2, otherSegment, true)
			store = openStore(t, rolledBack, firstBoot+3)
			require.Equal(t, IntegrityUnknown, store.getIntegrity(firstBoot+2), "image %d", index)
			require.Equal(t, intactState.Runs, store.sealAndVerify(otherSegment).Runs)
			if state := store.sealAndVerify(testSegment); state.Integrity != IntegrityLost || index == len(images)-1 {
				require.Equal(t, intactState, state, "image %d", index)
			}
			require.NoError(t, errors.Join(store.Close(), rolledBack.RemoveAll(testDirectory)))
		}
	})
}

func TestConversionOnAFullDiskUsesUnneededFilesOrChangesNothing(t *testing.T) {
	for _, hasEvidence := range []bool{false, true} {
		for _, isSpaceFreed := range []bool{false, true} {
			t.Run(fmt.Sprint(hasEvidence, isSpaceFreed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					memory := createLegacyDisk(t, hasEvidence)
					expected := readFile(t, memory, legacyBootsPath)
					limited, isFull := limitSpace(memory)
					store, err := Open(Config{Directory: testDirectory, Boot: firstBoot + 1, FS: errorfs.Wrap(limited, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						isFull.CompareAndSwap(true, !isSpaceFreed || operation.Kind != errorfs.OpRemove)
						return nil
					}))})
					if !isSpaceFreed {
						require.ErrorIs(t, err, unix.ENOSPC)
						require.ErrorContains(t, err, "needs 32 KiB of free space")
						require.Equal(t, expected, readFile(t, memory, legacyBootsPath))
						store, err = Open(Config{FS: memory, Directory: testDirectory, Boot: firstBoot + 2})
					}
					require.NoError(t, err)
					state := testStore{store, t}.sealAndVerify(testSegment)
					require.NoError(t, store.Close())
					require.Equal(t, intactState.Runs, state.Runs)
					require.NotEqual(t, IntegrityLost, state.Integrity)
				})
			})
		}
	}
}

func TestReadErrorsDuringAConversionLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, path := range []string{legacyBootsPath, legacyFilePath, testDirectory + "/" + legacyCountsName} {
			disk := createLegacyDisk(t, true)
			failing, _ := failReads(disk, path)
			store := openStore(t, failing, firstBoot+1)
			require.ErrorContains(t, store.GetFailure(), "repair the disk")
			require.NoError(t, store.Close())

			failing, isFailing := addBadSector(disk, newBatch(2, 100).Body)
			store = openStore(t, failing, firstBoot+2)
			require.Equal(t, zeroedState, store.sealAndVerify(testSegment))
			isFailing.Store(false)
			time.Sleep(replacementTimeout)
			require.Equal(t, intactState, store.sealAndVerify(testSegment))
		}
	})
}
