package block_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
)

func drawContent(t *rapid.T) []byte {
	pattern := rapid.SliceOfN(rapid.Byte(), 1, 256).Draw(t, "pattern")
	return bytes.Repeat(pattern, rapid.IntRange(1, block.MaxPageSize/256).Draw(t, "repeatCount"))
}

func TestEncodingRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := drawContent(t)
		encoded := block.New(content)
		require.LessOrEqual(t, len(encoded.Encoded), len(content)+block.EncodingOverhead)
		decoded, err := encoded.AppendVerifiedContent([]byte("prefix"))
		require.NoError(t, err)
		require.Equal(t, append([]byte("prefix"), content...), decoded)
		decoded, err = encoded.GetVerifiedContent([]byte("scratch"))
		require.NoError(t, err)
		require.Equal(t, content, decoded)
	})
}

func TestFlippedBitNeverYieldsWrongContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := drawContent(t)
		damaged := block.New(content)
		bit := rapid.IntRange(0, 8*len(damaged.Encoded)-1).Draw(t, "bit")
		damaged.Encoded[bit/8] ^= 1 << (bit % 8)
		for _, verify := range []func([]byte) ([]byte, error){damaged.AppendVerifiedContent, damaged.GetVerifiedContent} {
			if decoded, err := verify(nil); err != nil {
				require.ErrorIs(t, err, block.ErrCorrupt)
			} else {
				require.Equal(t, content, decoded)
			}
		}
	})
}

func TestParseHash(t *testing.T) {
	expected := block.ComputeHash([]byte("content"))
	parsed, err := block.ParseHash(strings.ToUpper(expected.String()))
	require.NoError(t, err)
	require.Equal(t, expected, parsed)
	for _, text := range []string{"", "abc", expected.String() + "00", strings.Repeat("g", 64)} {
		_, err := block.ParseHash(text)
		require.ErrorContains(t, err, "64 hexadecimal digits")
	}
}

func FuzzAppendContent(f *testing.F) {
	f.Add([]byte(block.AppendEncoded(nil, make([]byte, block.Size))))
	f.Add([]byte(block.AppendEncoded(nil, []byte("raw"))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		content, err := block.Encoded(encoded).AppendContent(nil)
		if err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
		}
		require.LessOrEqual(t, len(content), block.MaxPageSize)
	})
}
