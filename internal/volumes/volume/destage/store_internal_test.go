package destage

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// blockedLog has the payload of sequence n at index n-1. Its reads wait for resumed.
type blockedLog struct {
	payloads  [][]byte
	readCount atomic.Int64
	resumed   chan struct{}
}

func (l *blockedLog) ReadPayloads(_ context.Context, from, end id.Sequence, visit func(id.Sequence, []byte) error) (err error) {
	l.readCount.Add(1)
	<-l.resumed
	for ; from < end && err == nil; from++ {
		err = visit(from, l.payloads[from-1])
	}
	return err
}

func TestLogReadsForPartialWritesAreBoundedPerNode(t *testing.T) {
	const blockCount, sectorSize = 64, 512
	synctest.Test(t, func(t *testing.T) {
		log, blocks := &blockedLog{resumed: make(chan struct{})}, pooltest.NewMemory()
		writeSector := func(sectorIndex block.Offset) *tail.Batch {
			batch := new(tail.Batch)
			for target := range block.Index(blockCount) {
				payload := record.EncodeWrite(target.Offset()+sectorIndex*sectorSize, bytes.Repeat([]byte{1}, sectorSize))[0]
				log.payloads = append(log.payloads, payload)
				require.NoError(t, batch.Append(id.Sequence(len(log.payloads)), payload))
			}
			batch.Freeze()
			return batch
		}
		index, err := timeindex.NewStore(timeindex.Config{}).Open(t.Context(), blocks, block.Hash{})
		require.NoError(t, err)
		base := tail.Image{View: index.GetView(), Reader: blocks, Log: log, Batches: []*tail.Batch{writeSector(0)}}
		base.Batches[0].EvictPayloads()
		service, batch := NewService(Config{Pool: blocks}), writeSector(1)
		var stores sync.WaitGroup
		for range 2 * maxLogReadCount { // Each store needs one log read.
			stores.Go(func() {
				_, err := service.StoreBatch(t.Context(), batch, base, pool.PutOptions{})
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		assert.EqualValues(t, maxLogReadCount, log.readCount.Load())
		close(log.resumed)
		stores.Wait()
	})
}
