package block

import (
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func convertToDigits(random []byte) string {
	for index := range random {
		random[index] = '0' + random[index]%10
	}
	return string(random)
}

func TestOnlyRandomContentIsIncompressibleInTimeline(t *testing.T) {
	const blockCount = 1000
	for name, test := range map[string]struct {
		convert       func([]byte) string
		expectedCount int
	}{
		"ciphertext": {func(random []byte) string { return string(random) }, blockCount},
		"base64":     {base64.StdEncoding.EncodeToString, blockCount},
		"hex":        {hex.EncodeToString, 0},
		"digits":     {convertToDigits, 0},
	} {
		generator, random, incompressibleCount := rand.NewChaCha8([32]byte{}), make([]byte, Size), 0
		for range blockCount {
			_, _ = generator.Read(random)
			encoded := AppendEncoded(nil, []byte(test.convert(random)[:Size]))
			require.InDelta(t, len(encoded), encoded.ComputeTimelineSize(), 2)
			if encoded.ComputeTimelineSize() >= Size {
				incompressibleCount++
			}
		}
		require.InDelta(t, test.expectedCount, incompressibleCount, 2, name)
	}
}

func BenchmarkTimelineSize(b *testing.B) {
	random := make([]byte, Size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	encoded := AppendEncoded(nil, random)
	b.Run("sample", func(b *testing.B) {
		for b.Loop() {
			encoded.ComputeTimelineSize()
		}
	})
	b.Run("encode-and-hash", func(b *testing.B) {
		for b.Loop() {
			New(random)
		}
	})
}
