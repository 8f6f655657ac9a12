package erasurelog

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/reedsolomon"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/experiments/internal/bulkload"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

// startLog returns a log whose writer is the first member, and the endpoints of all members.
func startLog(t testing.TB, newEndpoint func(id.Node) *transport.Endpoint, ringBytes int) (log *Log, endpoints []*transport.Endpoint) {
	var members []id.Node
	for index := range MemberCount {
		name := id.Node(fmt.Sprintf("n%d", index))
		file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		endpoint := newEndpoint(name)
		t.Cleanup(func() {
			endpoint.Close()
			require.NoError(t, file.Close())
		})
		require.NoError(t, ServeMember(endpoint, file, ringBytes))
		members, endpoints = append(members, name), append(endpoints, endpoint)
	}
	log, err := NewLog(endpoints[0], members)
	require.NoError(t, err)
	return log, endpoints
}

func TestRecordSurvivesTwoLostMembers(t *testing.T) {
	log, endpoints := startLog(t, transporttest.NewNetwork(t).AddEndpoint, 1<<20)
	expected := bulkload.NewData(4*block.Size, 1)
	position, err := log.AppendFragments(expected)
	require.NoError(t, err)
	endpoints[1].Close()
	endpoints[2].Close()
	actual, err := log.ReadFragments(t.Context(), position, len(expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	endpoints[3].Close()
	_, err = log.ReadFragments(t.Context(), position, len(expected))
	require.ErrorIs(t, err, reedsolomon.ErrTooFewShards)
}

// BenchmarkAppend compresses and appends a database page, a checkpoint, and deeply queued sequential writes.
func BenchmarkAppend(b *testing.B) {
	log, _ := startLog(b, pooltest.NewBenchmarkOptions(b).NewEndpoint, 128<<20)
	for _, compressionRatio := range bulkload.CompressionRatios {
		for _, shape := range []struct{ length, depth int }{{16 << 10, 1}, {320 << 10, 1}, {1 << 20, 8}} {
			runDesign := func(name string, appendRecord func([]byte) (Position, error)) {
				b.Run(fmt.Sprintf("ratio=%d/length=%d/%s", compressionRatio, shape.length, name), func(b *testing.B) {
					b.SetBytes(int64(shape.length))
					bulkload.RunLoad(b, shape.depth, func() func() error {
						return newAppendOperation(bulkload.NewData(shape.length, compressionRatio), appendRecord)
					})
				})
			}
			runDesign("copies", log.AppendCopies)
			runDesign("fragments", log.AppendFragments)
		}
	}
}

func newAppendOperation(data []byte, appendRecord func([]byte) (Position, error)) func() error {
	buffer := make([]byte, 0, 2*len(data))
	return func() error {
		bulkload.RenewData(data)
		record := buffer
		for content := range slices.Chunk(data, block.Size) {
			record = block.AppendEncoded(record, content)
		}
		_, err := appendRecord(record)
		return err
	}
}
