package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// firstPullTimeout is how long a read waits for the link after it has asked only one holder.
	firstPullTimeout = 300 * time.Millisecond
	// localRetryInterval is how often a read that waits for the link asks the pool again.
	// The first answer may have lacked a block only because its holders were slow.
	localRetryInterval = 2 * time.Second
	prefetchTimeout    = 10 * time.Second
	// absentRetryDelay separates the pulls of a block that only an unreachable node of the source can have.
	absentRetryDelay = 250 * time.Millisecond
)

// Reader is a pool.Reader that pulls the blocks that this cluster lacks. While the link is down, those reads wait.
type Reader struct {
	gateway      *Gateway
	imports      []id.Move
	usesAllMoves bool
	priority     Priority
	isForwarded  bool
	putDelay     time.Duration
}

// OpenReader returns the reader of a root with imports. In its gets,
// pool.GetOptions.IsBackground lowers PriorityDemand to PriorityIndex.
func (g *Gateway) OpenReader(imports []id.Move, priority Priority) Reader {
	return Reader{gateway: g, imports: imports, priority: priority}
}

// OpenClusterReader returns the reader of blocks of any root. It reads through all moves that are hydrating at the time.
func (g *Gateway) OpenClusterReader() Reader { return Reader{gateway: g, usesAllMoves: true} }

// WithPutDelay returns a reader whose pulled blocks wait up to putDelay to share the messages and syncs of their puts. That delays no get.
func (r Reader) WithPutDelay(putDelay time.Duration) Reader {
	r.putDelay = putDelay
	return r
}

func (r Reader) listImports(ctx context.Context) (imports []id.Move, err error) {
	if !r.usesAllMoves {
		return r.imports, nil
	}
	// A move that the registry's cache lacks would make its blocks count as absent.
	moves, err := r.gateway.config.Registry.ListMoves(ctx, false)
	for _, move := range moves {
		if move.Direction == registry.Incoming && move.State == registry.Hydrating {
			imports = append(imports, move.ID)
		}
	}
	return imports, err
}

// Get implements pool.Reader.
func (r Reader) Get(ctx context.Context, hash block.Hash, options pool.GetOptions) (result []byte, err error) {
	err = r.GetMany(ctx, []block.Hash{hash}, options, func(_ int, content []byte) { result = slices.Clone(content) })
	return result, err
}

// readCall tracks which hashes of one GetMany are delivered.
type readCall struct {
	hashes      []block.Hash
	isDelivered []bool
	deliver     func(index int, content []byte)
}

// selectRemaining returns the undelivered hashes, and a deliver function for their positions.
func (c *readCall) selectRemaining() ([]block.Hash, func(int, []byte)) {
	var indexes []int
	for index, isDelivered := range c.isDelivered {
		if !isDelivered {
			indexes = append(indexes, index)
		}
	}
	return selectElements(c.hashes, indexes), func(position int, content []byte) {
		c.isDelivered[indexes[position]] = true
		c.deliver(indexes[position], content)
	}
}

// GetMany implements pool.Reader.
func (r Reader) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(index int, content []byte)) error {
	local := r.gateway.config.Pool
	call := &readCall{hashes: hashes, isDelivered: make([]bool, len(hashes)), deliver: deliver}
	for readLocally, timeout := local.ProbeMany, firstPullTimeout; ; readLocally, timeout = local.TryGetMany, localRetryInterval {
		remaining, deliver := call.selectRemaining()
		if missing, err := readLocally(ctx, remaining, options, deliver); err != nil || len(missing) == 0 {
			return err
		}
		switch err := r.pullRemaining(ctx, call, options.IsBackground, timeout); {
		case err == nil:
			// No source has the remaining blocks, so only this cluster can have them.
			remaining, deliver = call.selectRemaining()
			return local.GetMany(ctx, remaining, options, deliver)
		case errors.Is(err, pool.ErrProbablyAbsent) && timeout == firstPullTimeout: // The probe has not asked every holder.
		case errors.Is(err, pool.ErrProbablyAbsent) && !options.CanEndWait(ctx):
			if cause := retry.Sleep(ctx, absentRetryDelay); cause != nil {
				return fmt.Errorf("%w: %s", cause, err.Error())
			}
		case ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded):
			return fmt.Errorf("pull %d blocks from other clusters: %w", len(remaining), err)
		}
		if timeout == localRetryInterval && pool.HasRemoteWaitLimit(ctx) {
			remaining, _ = call.selectRemaining()
			return &pool.RemoteWaitError{BlockCount: len(remaining), WaitForBlocks: func(ctx context.Context) error {
				return r.GetMany(ctx, remaining, options, func(int, []byte) {})
			}}
		}
	}
}

func (r Reader) pullRemaining(ctx context.Context, call *readCall, isBackground bool, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	imports, err := r.listImports(ctx)
	if err != nil {
		return err
	}
	var absence error
	for _, moveID := range imports {
		if hashes, deliver := call.selectRemaining(); len(hashes) > 0 {
			if err := r.pullBlocks(ctx, moveID, hashes, isBackground, deliver); errors.Is(err, pool.ErrProbablyAbsent) {
				absence = err // Another source may have the block.
			} else if err != nil && !errors.Is(err, ErrMoveClosed) {
				return fmt.Errorf("move %s: %w", moveID, err)
			}
		}
	}
	if !slices.Contains(call.isDelivered, false) {
		return nil
	}
	return absence
}

// pullBlocks delivers the blocks that the source of moveID has.
func (r Reader) pullBlocks(ctx context.Context, moveID id.Move, hashes []block.Hash, isBackground bool, deliver func(int, []byte)) error {
	g := r.gateway
	request := pullRequest{Move: moveID, Priority: r.priority, Hashes: hashes, IsForwarded: r.isForwarded, IsLocalMiss: true, PutDelay: r.putDelay}
	if isBackground && r.priority == PriorityDemand {
		request.Priority = PriorityIndex
	}
	return g.runOnShards(ctx, request, pool.MaxHashesPerGet, func(ctx context.Context, peer registry.Peer, part pullRequest, indexes []int) error {
		reply, err := callShard[[]block.Encoded](ctx, g, peer, part.Shard, part.Priority.getReadMethod(), part)
		for position, encoded := range reply {
			if len(encoded) == 0 || err != nil {
				continue
			}
			err = useContent(block.Block{Hash: part.Hashes[position], Encoded: encoded}, func(content []byte) {
				if !isBackground {
					g.config.Pool.AddToCache(part.Hashes[position], content)
				}
				deliver(indexes[position], content)
			})
		}
		return err
	})
}

// SizePrefetchBatch is that of the pool.
func (r Reader) SizePrefetchBatch(previous pool.PrefetchBatch) pool.PrefetchBatch {
	return r.gateway.config.Pool.SizePrefetchBatch(previous)
}

// Prefetch starts to load blocks into the cache, behind demand reads. It does not block, and may ignore the request.
func (r Reader) Prefetch(hashes []block.Hash, _ time.Duration) {
	g := r.gateway
	if g.config.Disabled.Prefetch || !g.prefetchSlots.TryAcquire(1) {
		return
	}
	r.priority = PriorityHot
	go func() {
		defer g.prefetchSlots.Release(1)
		ctx, cancel := context.WithTimeout(g.lifetime, prefetchTimeout)
		defer cancel()
		_ = r.GetMany(ctx, hashes, pool.GetOptions{}, func(int, []byte) {}) // A failure is left to the read that needs the blocks.
	}()
}
