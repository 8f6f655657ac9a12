package logstore

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

// BenchmarkOpenLongLog measures a start with 2 GiB of unpublished 4 KiB batches.
func BenchmarkOpenLongLog(b *testing.B) {
	const batchCount, queueDepth, summarySize = 2 << 30 / pageSize, 4096, 30
	config := Config{Directory: b.TempDir(), Boot: firstBoot, Summarize: func(batch Batch) string { return string(batch.Body[:min(len(batch.Body), summarySize)]) }}
	store := openWithConfig(b, config, testSegment)
	var appends sync.WaitGroup
	for sequence := id.Sequence(1); sequence <= batchCount; sequence++ {
		appends.Add(1)
		require.NoError(b, store.startAppend(testSegment, newBatch(sequence, pageSize), 0, func(err error) {
			assert.NoError(b, err)
			appends.Done()
		}))
		if sequence%queueDepth == 0 {
			appends.Wait()
		}
	}
	require.NoError(b, store.Close())
	for b.Loop() {
		config.Boot++
		store = openWithConfig(b, config)
		require.EqualValues(b, batchCount*(entryHeaderSize+pageSize), store.GetUsage().LiveBytes)
		require.NoError(b, store.Close())
	}
}
