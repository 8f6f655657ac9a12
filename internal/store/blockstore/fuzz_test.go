package blockstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

func appendRecord(destination []byte, r *record, salt, offset uint32) []byte {
	return append(appendRecordHeader(destination, r, uint32(len(r.payload)), salt, offset), r.payload...)
}

// FuzzPackScanner checks that the scanner terminates and returns only records that are in the file at their offsets.
func FuzzPackScanner(f *testing.F) {
	const salt = 7
	seed := newRecord(block.Hash{1}, 3, block.Encoded{1, 2, 3})
	valid := appendRecord(appendFileHeader(nil, fileHeader{3, 1}, formatVersion), &seed, salt, fileHeaderSize)
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(appendRecord(make([]byte, 100), &seed, salt, 100))
	raw := newRecord(block.Hash{2}, 3, block.AppendRaw(nil, make([]byte, block.Size)))
	parts, _ := layoutRecords([]record{raw, raw, raw}, location{offset: 4000}, salt, true)
	f.Add(append(make([]byte, 4000), slices.Concat(parts...)...))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := parseFileHeader(content); err != nil {
			require.ErrorIs(t, err, ErrUnknownVersion)
		}
		scanContent(t, content, salt, func(r scannedRecord) {
			if r.location.isPage {
				require.Equal(t, block.AppendRaw(nil, content[r.location.offset:][:block.Size]), r.payload)
				return
			}
			require.Equal(t, content[r.location.offset:][:r.getSize()], appendRecord(nil, &r.record, salt, r.location.offset))
		})
	})
}

func scanContent(t *testing.T, content []byte, salt uint32, visit func(scannedRecord)) {
	p := &pack{salt: salt, disk: &disk{fs: vfs.NewMem()}, file: vfs.NewMemFile(content)}
	p.size.Store(uint32(len(content)))
	for scanner := newPackScanner(p, 0); !scanner.isDone(); {
		records, err := scanner.readChunk()
		require.NoError(t, err)
		for _, r := range records {
			visit(r)
		}
	}
}

func TestRecordImageInsidePayloadIsNotParsed(t *testing.T) {
	const salt = 7
	inner := newRecord(block.Hash{1}, 1<<60, nil)
	outer := newRecord(block.Hash{2}, 1, appendRecord(nil, &inner, salt, fileHeaderSize))
	last := newRecord(block.Hash{3}, 1, nil)
	content := appendRecord(appendFileHeader(nil, fileHeader{}, formatVersion), &outer, salt, fileHeaderSize)
	content = appendRecord(content, &last, salt, uint32(len(content)))
	content[fileHeaderSize]++
	var hashes []block.Hash
	scanContent(t, content, salt, func(r scannedRecord) { hashes = append(hashes, r.hash) })
	require.Equal(t, []block.Hash{last.hash}, hashes)
}

func FuzzCheckpointMetadata(f *testing.F) {
	valid, err := cbor.Marshal(checkpointMetadata{Number: 3, Packs: []indexedPack{{ID: 1, BlockCount: 9000}}})
	require.NoError(f, err)
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parseCheckpointMetadata(data)
		if err != nil {
			require.ErrorIs(t, err, hashindex.ErrCorrupt)
			return
		}
		encoded, err := cbor.Marshal(parsed)
		require.NoError(t, err)
		reparsed, err := parseCheckpointMetadata(encoded)
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
	})
}
