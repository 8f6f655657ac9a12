package pooltest

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// GenerateBlocks returns incompressible data blocks that are determined by seed.
func GenerateBlocks(seed uint64, count int) []block.Block {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	random, content, blocks := rand.NewChaCha8(key), make([]byte, block.Size), make([]block.Block, count)
	for index := range blocks {
		_, _ = random.Read(content) // ChaCha8.Read never fails.
		blocks[index] = block.New(content)
	}
	return blocks
}

// ListHashes returns the hash of each block.
func ListHashes(blocks []block.Block) []block.Hash {
	hashes := make([]block.Hash, len(blocks))
	for index := range blocks {
		hashes[index] = blocks[index].Hash
	}
	return hashes
}

// CheckReadable returns an error unless reader delivers the content of each hash exactly once.
func CheckReadable(ctx context.Context, reader pool.Reader, hashes []block.Hash) error {
	return CheckReadableWithOptions(ctx, reader, hashes, pool.GetOptions{})
}

// CheckReadableWithOptions is CheckReadable for a get with options.
func CheckReadableWithOptions(ctx context.Context, reader pool.Reader, hashes []block.Hash, options pool.GetOptions) error {
	actual, deliveryCounts := make([]block.Hash, len(hashes)), make([]int, len(hashes))
	err := reader.GetMany(ctx, hashes, options, func(index int, content []byte) {
		actual[index] = block.ComputeHash(content)
		deliveryCounts[index]++
	})
	for index := 0; index < len(hashes) && err == nil; index++ {
		if actual[index] != hashes[index] || deliveryCounts[index] != 1 {
			err = fmt.Errorf("block %s was delivered %d times, with hash %s", hashes[index], deliveryCounts[index], actual[index])
		}
	}
	return err
}
