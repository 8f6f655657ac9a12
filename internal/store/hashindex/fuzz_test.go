package hashindex

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzManifest(f *testing.F) {
	segments := []*segment{{segmentDescriptor: segmentDescriptor{ID: 1, Bounds: Range{Last: 9}, EntryCount: 80}}}
	valid, err := encodeManifest(checkpoint{LiveCount: 80, Metadata: []byte{1}}, []run{{segments: segments, inputCount: 1}, {firstPrefix: 10}})
	require.NoError(f, err)
	f.Add(valid[manifestHeaderSize : len(valid)-crc32.Size])
	f.Add(valid)
	f.Fuzz(func(t *testing.T, body []byte) {
		state, runs, err := parseManifest(frameManifest(formatVersion, body))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		plan, _ := planMerge(runs, state.LiveCount)
		require.LessOrEqual(t, plan.end, len(runs))
		encoded, err := encodeManifest(state, runs)
		require.NoError(t, err)
		reparsedState, reparsedRuns, err := parseManifest(encoded)
		require.NoError(t, err)
		require.Equal(t, state, reparsedState)
		require.Equal(t, runs, reparsedRuns)
	})
}

// FuzzPage checks that entries round-trip, and that the filter has no false negative on any hashes.
func FuzzPage(f *testing.F) {
	var valid page
	for seed := range entriesPerPage {
		valid.appendEntry(new(makeEntry(seed)))
	}
	f.Add(valid[:])
	f.Add(valid[:pageHeaderSize])
	f.Add(slices.Concat(valid[:pageHeaderSize], bytes.Repeat([]byte{0xff}, pageSize)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var parsed, encoded page
		copy(parsed[:], data)
		if parsed.writeChecksum(1); !parsed.isIntact(1) {
			return
		}
		filter := buildFilter(&parsed)
		for i := range parsed.getCount() {
			var entry Entry
			parsed.decodeEntry(i, &entry)
			encoded.appendEntry(&entry)
			require.Equal(t, parsed.getSlot(i), encoded.getSlot(i))
			require.True(t, filter.mayContain(computeFingerprint(&entry.Hash)))
		}
	})
}
