package destage

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// discardingPool accepts puts and stores nothing.
type discardingPool struct{ Pool }

func (discardingPool) Put(context.Context, []block.Block, pool.PutOptions) (id.Generation, error) {
	return 0, nil
}

// BenchmarkDestage measures the writer's work for one unique 4 KiB write to a random
// block: encoding, indexing in a batch, hashing and publishing. It omits the log and the data puts.
func BenchmarkDestage(b *testing.B) {
	const blockCount, batchBytes = 1 << 25, 8 << 20
	ctx, random := b.Context(), rand.NewChaCha8([32]byte{})
	config := Config{Catalog: catalogtest.New(b), Pool: pooltest.NewMemory(), Index: timeindex.NewStore(timeindex.Config{}), Logger: slog.Default()}
	volume, err := config.Catalog.CreateVolume(ctx, catalog.Volume{Name: "data", SizeBytes: blockCount * block.Size})
	require.NoError(b, err)
	publisher, err := NewService(config).OpenPublisher(ctx, volume, PublisherOptions{OnMergeReady: func() {}})
	require.NoError(b, err)
	defer publisher.Close()
	config.Pool = discardingPool{config.Pool}
	dataService, batch, data := NewService(config), new(tail.Batch), make([]byte, block.Size)
	_, _ = random.Read(data)

	b.ReportAllocs()
	for sequence := id.Sequence(1); b.Loop(); sequence++ {
		binary.LittleEndian.PutUint64(data, uint64(sequence))
		payload := record.EncodeWrite(block.Index(random.Uint64()%blockCount).Offset(), data)[0]
		record.SetTime(payload, clock.Timestamp(sequence))
		if err := batch.Append(sequence, payload); err != nil {
			b.Fatal(err)
		}
		if batch.GetCost().Bytes >= batchBytes {
			stored, err := dataService.StoreBatch(ctx, batch, publisher.GetImage(), pool.PutOptions{})
			require.NoError(b, err)
			require.NoError(b, publisher.Publish(ctx, []*StoredBatch{stored}, Change{}))
			batch = new(tail.Batch)
		}
	}
}
