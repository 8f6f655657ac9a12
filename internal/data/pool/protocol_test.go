package pool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func FuzzDecodePut(f *testing.F) {
	valid := slices.Concat(encodePut(putHeader{version: 3, generation: 7, reserve: blockstore.IndexReserve}, []block.Block{block.New([]byte("content"))})...)
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		header, blocks, err := decodePut(message)
		if err != nil {
			require.ErrorIs(t, err, errMalformed)
			return
		}
		require.Equal(t, message, slices.Concat(encodePut(header, blocks)...))
	})
}
