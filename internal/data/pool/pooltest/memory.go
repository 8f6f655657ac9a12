// Package pooltest provides block pools for tests.
package pooltest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
)

// Memory is a pool.Reader and pool.Writer that keeps one copy of each block,
// with its GC stamp, in memory. It is safe for concurrent use.
type Memory struct {
	// IsHolderDown makes the get of an absent block wait, as that of a pool.Client does.
	IsHolderDown atomic.Bool

	mutex      sync.RWMutex
	blocks     map[block.Hash]stampedBlock
	generation id.Generation
	hooks      Hooks

	getCount, putCount, putBytes atomic.Int64
}

// Hooks run before the operations of a Memory, outside its lock. A hook may
// block, and its error fails the operation.
type Hooks struct {
	BeforeGet func(ctx context.Context, hash block.Hash, options pool.GetOptions) error
	BeforePut func(ctx context.Context, blocks []block.Block, options pool.PutOptions) error
}

// Counters are the totals of the operations of a Memory, in blocks and encoded bytes.
type Counters struct {
	GetCount, PutCount, PutBytes int64
}

type stampedBlock struct {
	encoded block.Encoded
	stamp   id.Generation
}

// NewMemory returns an empty pool at generation 0.
func NewMemory() *Memory { return &Memory{blocks: map[block.Hash]stampedBlock{}} }

// SetHooks replaces the hooks.
func (m *Memory) SetHooks(hooks Hooks) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hooks = hooks
}

// SetGeneration sets the GC stamp of later puts.
func (m *Memory) SetGeneration(generation id.Generation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.generation = generation
}

// RefreshGeneration does nothing: a Memory always has the generation of SetGeneration.
func (m *Memory) RefreshGeneration(context.Context) error { return nil }

// Prefetch does nothing: a Memory has no cache.
func (m *Memory) Prefetch([]block.Hash, time.Duration) {}

// SizePrefetchBatch returns a constant size.
func (m *Memory) SizePrefetchBatch(pool.PrefetchBatch) pool.PrefetchBatch {
	return pool.PrefetchBatch{BlockCount: 512}
}

func (m *Memory) getSettings() (Hooks, id.Generation) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.hooks, m.generation
}

// Put implements pool.Writer. Like a real client, it reads the generation
// before Hooks.BeforePut can delay it.
func (m *Memory) Put(ctx context.Context, blocks []block.Block, options pool.PutOptions) (id.Generation, error) {
	hooks, generation := m.getSettings()
	if hooks.BeforePut != nil {
		if err := hooks.BeforePut(ctx, blocks, options); err != nil {
			return 0, err
		}
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, added := range blocks {
		stored, exists := m.blocks[added.Hash]
		if !exists {
			stored.encoded = slices.Clone(added.Encoded)
		}
		stored.stamp = max(stored.stamp, generation)
		m.blocks[added.Hash] = stored
		m.putBytes.Add(int64(len(added.Encoded)))
	}
	m.putCount.Add(int64(len(blocks)))
	return generation, nil
}

// GetEncoded returns the stored form of a block.
func (m *Memory) GetEncoded(ctx context.Context, hash block.Hash, options pool.GetOptions) (block.Encoded, error) {
	if hooks, _ := m.getSettings(); hooks.BeforeGet != nil {
		if err := hooks.BeforeGet(ctx, hash, options); err != nil {
			return nil, err
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.getCount.Add(1)
	m.mutex.RLock()
	stored, exists := m.blocks[hash]
	m.mutex.RUnlock()
	if exists {
		return stored.encoded, nil
	}
	return nil, retry.UntilSuccess(ctx, func() error {
		if !m.IsHolderDown.Load() {
			return retry.Permanent(fmt.Errorf("%w: %s", pool.ErrNotFound, hash))
		}
		if options.CanEndWait(ctx) {
			return retry.Permanent(fmt.Errorf("%w: %s", pool.ErrProbablyAbsent, hash))
		}
		return fmt.Errorf("a holder of block %s is down", hash)
	})
}

// Get implements pool.Reader.
func (m *Memory) Get(ctx context.Context, hash block.Hash, options pool.GetOptions) ([]byte, error) {
	encoded, err := m.GetEncoded(ctx, hash, options)
	if err != nil {
		return nil, err
	}
	return block.Block{Hash: hash, Encoded: encoded}.AppendVerifiedContent(nil)
}

// GetMany implements pool.Reader. It delivers in reverse order and clears each
// content afterwards, to expose callers that assume an order or retain it.
func (m *Memory) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(index int, content []byte)) error {
	for index, hash := range slices.Backward(hashes) {
		content, err := m.Get(ctx, hash, options)
		if err != nil {
			return err
		}
		deliver(index, content)
		clear(content)
	}
	return nil
}

// GetStamp returns the GC stamp of a block and whether the block exists.
func (m *Memory) GetStamp(hash block.Hash) (id.Generation, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	stored, exists := m.blocks[hash]
	return stored.stamp, exists
}

// ListHashes returns the hashes of all blocks in ascending order.
func (m *Memory) ListHashes() []block.Hash {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.SortedFunc(maps.Keys(m.blocks), block.Hash.Compare)
}

// Delete removes a block.
func (m *Memory) Delete(hash block.Hash) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.blocks, hash)
}

// Sweep deletes the blocks that are unmarked and have a stamp less than below.
func (m *Memory) Sweep(below id.Generation, isMarked func(block.Hash) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.blocks, func(hash block.Hash, stored stampedBlock) bool {
		return stored.stamp < below && !isMarked(hash)
	})
}

// GetCounters returns the totals since NewMemory.
func (m *Memory) GetCounters() Counters {
	return Counters{GetCount: m.getCount.Load(), PutCount: m.putCount.Load(), PutBytes: m.putBytes.Load()}
}
