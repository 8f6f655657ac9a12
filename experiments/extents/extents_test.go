package extents

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/experiments/internal/bulkload"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

const writeBytes = 1 << 20

func runForEachShape(b *testing.B, run func(b *testing.B, cluster *pooltest.Cluster, extentBytes, compressionRatio int)) {
	for _, compressionRatio := range bulkload.CompressionRatios {
		for _, extentBytes := range []int{block.Size, 16 << 10, block.MaxPageSize} {
			b.Run(fmt.Sprintf("ratio=%d/extent=%d", compressionRatio, extentBytes), func(b *testing.B) {
				run(b, pooltest.NewCluster(b, pooltest.NewBenchmarkOptions(b)), extentBytes, compressionRatio)
			})
		}
	}
}

// encodeExtents renews data, and replaces the content of extents with it.
func encodeExtents(extents []block.Block, data []byte) {
	bulkload.RenewData(data)
	length := len(data) / len(extents)
	for index, previous := range extents {
		content := data[index*length:][:length]
		extents[index] = block.Block{Hash: block.ComputeHash(content), Encoded: block.AppendEncoded(previous.Encoded[:0], content)}
	}
}

// BenchmarkPut hashes, compresses and puts 1 MiB per operation, at depth 8.
func BenchmarkPut(b *testing.B) {
	runForEachShape(b, func(b *testing.B, cluster *pooltest.Cluster, extentBytes, compressionRatio int) {
		client := cluster.GetNode("n0").Client
		b.SetBytes(writeBytes)
		bulkload.RunLoad(b, 8, func() func() error {
			data, extents := bulkload.NewData(writeBytes, compressionRatio), make([]block.Block, writeBytes/extentBytes)
			return func() error {
				encodeExtents(extents, data)
				_, err := client.Put(b.Context(), extents, pool.PutOptions{})
				return err
			}
		})
	})
}

// BenchmarkGet reads and verifies the extent of a random 4 KiB block per operation, at depth 32, from 2 GiB.
func BenchmarkGet(b *testing.B) {
	runForEachShape(b, func(b *testing.B, cluster *pooltest.Cluster, extentBytes, compressionRatio int) {
		client := cluster.GetNode("n0").Client
		data, extents := bulkload.NewData(4*writeBytes, compressionRatio), make([]block.Block, 4*writeBytes/extentBytes)
		var hashes []block.Hash
		for range min(b.N, 512) {
			encodeExtents(extents, data)
			_, err := client.Put(b.Context(), extents, pool.PutOptions{})
			require.NoError(b, err)
			hashes = append(hashes, pooltest.ListHashes(extents)...)
		}
		getExtent := func() error {
			return client.GetMany(b.Context(), hashes[rand.IntN(len(hashes)):][:1], pool.GetOptions{}, func(int, []byte) {})
		}
		bulkload.RunLoad(b, 32, func() func() error { return getExtent })
	})
}
