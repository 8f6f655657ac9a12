package logstore

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	encodeNextVersion := func(magic string) []byte {
		encoded := byteOrder.AppendUint64(byteOrder.AppendUint32([]byte(magic), formatVersion+1), 1)
		return byteOrder.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
	}
	page := make([]byte, pageSize)
	copy(page, encodeNextVersion(fileMagic))
	for name, content := range map[string][]byte{"00000001.log": page, historyFileName: encodeNextVersion(historyMagic)} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		_, err := Open(Config{Directory: directory, Boot: firstBoot})
		require.ErrorIs(t, err, ErrUnknownFormat, name)
	}
}

func FuzzScanFile(f *testing.F) {
	content := make([]byte, pageSize)
	encodeFileHeader(content, 99)
	content = appendEntry(content, entry{volume: testVolume, segment: testSegment, batch: newBatch(1, 20)})
	stampEntry(content[pageSize:], 99, 0)
	f.Add(content[:fileHeaderSize], content[pageSize:])
	f.Fuzz(func(t *testing.T, header, entries []byte) {
		content := append(make([]byte, pageSize), entries...)
		copy(content[:pageSize], header)
		fileSalt, err := decodeFileHeader(content)
		if err != nil {
			return
		}
		end := pageSize
		scanEntries(content, fileSalt, func(offset int, found entry) {
			require.GreaterOrEqual(t, offset, end, "entries must not overlap")
			end = offset + found.getSize()
			require.Equal(t, content[offset+entryHeaderSize:end], found.batch.Body)
		})
	})
}
