package logstore

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	superblockEnvelope := encodeEnvelope(superblockMagic, formatVersion+1, nil)
	for name, content := range map[string][]byte{
		"00000001.log":     slices.Concat(encodeEnvelope(legacyFileMagic, legacyVersion+1, make([]byte, 8)), make([]byte, pageSize)),
		legacyBootsName:    encodeEnvelope(legacyBootsMagic, legacyVersion+1, nil),
		superblockNames[1]: append(byteOrder.AppendUint32(nil, uint32(len(superblockEnvelope))), superblockEnvelope...),
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := createUsedDisk(t)
			require.NoError(t, fileio.ReplaceFile(disk, testDirectory+"/"+name, content))
			_, err := Open(Config{FS: disk, Directory: testDirectory, Boot: firstBoot + 1})
			require.ErrorIs(t, err, ErrUnknownFormat, name)
		})
	}
}

func TestSectorIsValidOnlyInItsFileAndAtItsIndex(t *testing.T) {
	const key, offset, current = 7, 3 * sectorSize, generation(5<<32 | 9)
	sector := make([]byte, sectorSize)
	require.Equal(t, sectorInvalid, decodeSector(sector, 0, computeSectorKey(sector, 0), current).class)
	completeTrailers(sector, offset, key, current, 0)
	require.Equal(t, sectorCurrent, decodeSector(sector, 3, key, current).class)
	require.Equal(t, sectorOlder, decodeSector(sector, 3, key, current.createNext()).class)
	require.Equal(t, sectorNewer, decodeSector(sector, 3, key, current+1).class, "another salt")
	require.Equal(t, sectorInvalid, decodeSector(sector, 4, key, current).class)
	require.Equal(t, sectorInvalid, decodeSector(sector, 3, key+1, current).class)
}

// FuzzScanFile writes one entry for each byte of sizes, and then XORs damage into the file.
func FuzzScanFile(f *testing.F) {
	f.Add([]byte{0, 1, 200, 27, 27, 255}, uint16(0), []byte{}, false)
	f.Add([]byte{30, 90, 3}, uint16(pageSize+600), []byte{1, 2, 3}, false)
	f.Add([]byte{30, 90, 3}, uint16(pageSize+1), []byte{0xff, 0xff, 0xff, 0xff}, true)
	f.Fuzz(func(t *testing.T, sizes []byte, damageOffset uint16, damage []byte, isRestamped bool) {
		const pageCount = 16
		record := fileRecord{Key: 7, Generation: fillerGeneration.createNext(), PageCount: pageCount, State: recordOpen}
		content, streamSize, expected := make([]byte, pageCount*pageSize), 0, []Batch{}
		encodeFiller(content, 0, record.Key)
		for index, size := range append([]byte{0}, sizes[:min(len(sizes), 10)]...) {
			expected = append(expected, newBatch(id.Sequence(index+1), int(size)*17))
			streamSize = encodeEntry(content[pageSize:], streamSize, entry{batch: expected[index]})
		}
		written := content[pageSize:][:endGroup(content[pageSize:], streamSize)]
		completeTrailers(written, pageSize, record.Key, record.Generation, firstGroupPage)
		for index, mask := range damage {
			content[(int(damageOffset)+index)%len(content)] ^= mask
		}
		if isRestamped { // Only the absence of a panic is checked.
			completeTrailers(written, pageSize, record.Key, record.Generation, int(damageOffset))
		}
		for _, other := range []fileRecord{{}, {IsLegacy: true, State: recordClosed}} {
			scanFile(other, fileContent{data: slices.Clone(content)}, func(entry, int) {})
		}
		_, _ = decodeSuperblock(damage)
		found := []Batch{}
		result := scanFile(record, fileContent{data: content}, func(e entry, _ int) { found = append(found, e.batch) })
		if !isRestamped {
			require.Subset(t, expected, found)
			require.True(t, result.isLost || len(found) == len(expected), "undetected loss")
		}
	})
}
