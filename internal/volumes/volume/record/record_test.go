package record

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/writelog"
)

func applyPayload(t require.TestingT, image, payload []byte) clock.Timestamp {
	timestamp, extents, err := Decode(payload, nil)
	require.NoError(t, err)
	for _, extent := range extents {
		content := image[extent.Block.Offset():extent.GetEndBlock().Offset()]
		switch {
		case extent.IsPartial():
			extent.ApplyPartial(content, payload)
		case extent.IsZero():
			clear(content)
		default:
			_, err := block.Encoded(extent.GetData(payload)).AppendContent(content[:0])
			require.NoError(t, err)
		}
	}
	return timestamp
}

func TestRecordsReproduceRequests(t *testing.T) {
	const sizeBytes = 3 * maxBlockCount * block.Size
	rapid.Check(t, func(t *rapid.T) {
		offset := rapid.IntRange(0, sizeBytes-1).Draw(t, "offset")
		data := make([]byte, rapid.IntRange(1, sizeBytes-offset).Draw(t, "length"))
		payloads := [][]byte{EncodeZero(block.Offset(offset), uint64(len(data)))}
		if rapid.Bool().Draw(t, "hasData") {
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			zeroStart := rapid.IntRange(0, len(data)).Draw(t, "zeroStart")
			clear(data[zeroStart:rapid.IntRange(zeroStart, len(data)).Draw(t, "zeroEnd")])
			payloads = EncodeWrite(block.Offset(offset), data)
		}
		expected, actual := bytes.Repeat([]byte{0xaa}, sizeBytes), bytes.Repeat([]byte{0xaa}, sizeBytes)
		copy(expected[offset:], data)
		for _, payload := range payloads {
			require.LessOrEqual(t, len(payload), MaxSize)
			SetTime(payload, 42)
			require.EqualValues(t, 42, applyPayload(t, actual, payload))
		}
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestReferencesReplaceOnlyWholeNonZeroBlocks(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 2+2*block.Size)
	clear(data[1+block.Size:][:block.Size])
	payload, blocks, err := EncodeReferences(EncodeWrite(block.Size-1, data)[0], nil)
	require.NoError(t, err)
	expected := block.New(data[1:][:block.Size])
	require.Equal(t, []block.Block{expected}, blocks)
	require.Equal(t, slices.Concat([]byte{1, 0, 7, 34, 0}, expected.Hash[:], []byte{byte(len(expected.Encoded)), 0, 0, 0, 1, 0, 7}), payload[headerSize:])

	_, extents, err := Decode(payload, nil)
	require.NoError(t, err)
	require.Len(t, extents, 4)
	for index, extent := range extents {
		require.Equal(t, index == 1, extent.IsReference())
	}
	hash, storedSize := extents[1].GetReference(payload)
	require.Equal(t, expected.Hash, hash)
	require.Len(t, expected.Encoded, int(storedSize))
}

func TestLargestRecordFitsTheLog(t *testing.T) {
	data := make([]byte, maxBlockCount*block.Size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	require.Len(t, EncodeWrite(0, data)[0], MaxSize)
	require.LessOrEqual(t, MaxSize, writelog.MaxRecordSize)
}

func TestStoredLayout(t *testing.T) {
	payload := EncodeWrite(4095, []byte("ab"))[0]
	SetTime(payload, 0x0102)
	require.Equal(t, []byte{
		1, 1,
		2, 1, 0, 0, 0, 0, 0, 0,
		0xff, 0x0f, 0, 0, 0, 0, 0, 0,
		2, 0, 0, 0, 0, 0, 0, 0,
		1, 0, 'a', 1, 0, 'b',
	}, payload)
}

func TestDecodeRefusesInvalidRecords(t *testing.T) {
	valid := EncodeWrite(100, bytes.Repeat([]byte{7}, 3*block.Size))[0]
	for _, field := range []int{versionField, kindField} {
		payload := bytes.Clone(valid)
		payload[field] = 99
		_, _, err := Decode(payload, nil)
		require.ErrorIs(t, err, ErrUnknownFormat)
	}
	for length := range len(valid) {
		_, _, err := Decode(valid[:length], nil)
		require.ErrorIs(t, err, ErrMalformed)
	}
	_, _, err := Decode(append(valid, 0), nil)
	require.ErrorIs(t, err, ErrMalformed)
}

func TestCostChargesAWholeBlockForEachPartialOne(t *testing.T) {
	aligned := GetHeader(EncodeZero(0, 1<<30)).EstimateCost().Bytes
	require.Less(t, aligned, int64(block.Size))
	require.Equal(t, aligned+block.Size, GetHeader(EncodeZero(512, 512)).EstimateCost().Bytes)
	require.Equal(t, aligned+2*block.Size, GetHeader(EncodeZero(512, 1<<30)).EstimateCost().Bytes)
}

func FuzzDecode(f *testing.F) {
	f.Add(EncodeZero(1, 1<<32))
	f.Add(EncodeWrite(4000, bytes.Repeat([]byte{7}, 2*block.Size))[0])
	references, _, err := EncodeReferences(EncodeWrite(0, bytes.Repeat([]byte{7}, block.Size))[0], nil)
	require.NoError(f, err)
	f.Add(references)
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, extents, err := Decode(payload, nil)
		if err != nil {
			return
		}
		next := extents[0].Block
		for _, extent := range extents {
			require.Equal(t, next, extent.Block)
			require.Less(t, len(extent.GetData(payload)), len(payload))
			next = extent.GetEndBlock()
		}
	})
}
