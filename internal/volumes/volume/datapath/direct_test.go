package datapath

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

func TestConcurrentHashingKeepsTheOrderOfRecordsAndBlocks(t *testing.T) {
	for _, lengths := range [][]int{{block.Size}, {1 << 20}, {3 << 20, 100, 5 * block.Size, 700 << 10}, {block.Size, 2 << 20}} {
		var group directGroup
		var expectedBlocks []block.Block
		expectedReferences := make([][][]byte, len(lengths))
		for index, length := range lengths {
			data := make([]byte, length)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
			staged := request{payloads: record.EncodeWrite(0, data)}
			if length >= block.Size {
				staged.payloads, staged.buffer = record.EncodePooledWrite(0, data)
				for _, payload := range staged.payloads {
					references, blocks, err := record.EncodeReferences(payload, expectedBlocks)
					require.NoError(t, err)
					expectedReferences[index], expectedBlocks = append(expectedReferences[index], references), blocks
				}
			}
			group.requests, group.byteCount = append(group.requests, staged), group.byteCount+length
		}
		references, blocks, err := group.encodeReferences()
		require.NoError(t, err)
		require.Equal(t, expectedReferences, references)
		require.Equal(t, expectedBlocks, blocks)
	}
}
