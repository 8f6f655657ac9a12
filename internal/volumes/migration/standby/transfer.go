package standby

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const (
	// A transfer keeps batchCount batches of batchSize blocks in flight.
	batchCount = 16
	batchSize  = 1024
	// An attempt ends after this long without a stored batch. slowPathTimeout also ends the GC hold.
	fastPathTimeout = 20 * time.Second
	slowPathTimeout = 10 * time.Minute
)

// transfer is one attempt to copy a root.
type transfer struct {
	*follower
	ctx      context.Context
	cancel   context.CancelCauseFunc
	reader   gateway.Reader
	priority gateway.Priority
	timeout  time.Duration
	// mutex guards watchdog and follower.progressTime.
	mutex    sync.Mutex
	watchdog *time.Timer
}

// startTransfer ranks a first copy like the history of a move, and a following standby above any hydration.
func (f *follower) startTransfer(ctx context.Context, isFirstCopy bool) *transfer {
	t := &transfer{follower: f, reader: f.Gateway.OpenReader([]id.Move{f.standby.ID}, gateway.PriorityIndex).WithPutDelay(f.putDelay)}
	switch {
	case f.isFast:
		t.priority, t.timeout = gateway.PriorityIndex, fastPathTimeout
	case isFirstCopy:
		t.priority, t.timeout = gateway.PriorityHistory, slowPathTimeout
	default:
		t.priority, t.timeout = gateway.PriorityLive, slowPathTimeout
	}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	t.watchdog = time.AfterFunc(t.timeout, func() { t.cancel(fmt.Errorf("no block has arrived from cluster %q for %s", f.standby.Peer, t.timeout)) })
	return t
}

func (t *transfer) close() {
	t.watchdog.Stop()
	t.cancel(nil)
}

// storeRoot validates head.Root, and stores what it retains and base does not. The transaction that pins it must include requireStored.
func (t *transfer) storeRoot(base block.Hash, head volume.Head) (requireStored catalog.Option, _ error) {
	if err := t.checkSpace(); err != nil {
		return nil, err
	}
	generation, requireStored, err := t.selectGeneration()
	if err != nil {
		return nil, err
	}
	stores, ctx := errgroup.WithContext(t.ctx)
	stores.SetLimit(batchCount)
	// Pages go to the shards of their hashes, which may still have them from the walk's reads.
	var pages, data []block.Hash
	flushBatch := func(batch *[]block.Hash, isGrouped bool) {
		if hashes := *batch; len(hashes) > 0 && ctx.Err() == nil {
			stores.Go(func() error {
				return t.storeBatch(ctx, generation, gateway.Pacing{PutDelay: t.putDelay, IsGrouped: isGrouped}, hashes)
			})
		}
		*batch = nil
	}
	newVisitor := func(batch *[]block.Hash) func(block.Hash) {
		return func(hash block.Hash) {
			if count := len(*batch); count > 0 && (*batch)[count-1] == hash || hash == tail.LostBlockHash {
				return
			}
			if *batch = append(*batch, hash); len(*batch) == batchSize {
				flushBatch(batch, false)
			}
		}
	}
	if err = t.Index.NewWalker(t.reader, newVisitor(&pages), newVisitor(&data)).ValidateSince(ctx, base, head.Root, head.Watermark); err == nil {
		flushBatch(&pages, false)
		flushBatch(&data, t.isFast)
	} else {
		t.cancel(cmp.Or(context.Cause(ctx), err))
	}
	return requireStored, cmp.Or(stores.Wait(), err, t.ctx.Err())
}

func (t *transfer) storeBatch(ctx context.Context, generation id.Generation, pacing gateway.Pacing, hashes []block.Hash) error {
	if err := t.checkSpace(); err != nil {
		return err
	}
	if _, err := t.Gateway.StorePaced(ctx, t.standby.ID, t.priority, generation, pacing, hashes); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progressTime = time.Now()
	t.watchdog.Reset(t.timeout)
	return nil
}

// selectGeneration returns the least GC stamp of the stored blocks, and the condition under which no cycle has deleted one.
// The slow path continues under the hold of an earlier attempt, so what that has stored does not cross the link again.
func (t *transfer) selectGeneration() (id.Generation, catalog.Option, error) {
	state, err := t.gcStateReader.Read(t.ctx, t.Catalog.GetGCState)
	if err != nil || t.isFast {
		return state.Generation, catalog.RequireFloorAtMost(state.Generation), err
	}
	var held catalog.Pin
	_, err = t.Catalog.Transact(t.ctx, requireFeed(t.Records.standbys, t.standby), catalog.ReadPin(t.standby.HoldPin, &held), func(tx *catalog.Transaction) error {
		if held.GCHold != nil {
			return nil
		}
		held = t.newPin(t.standby.HoldPin, volume.Head{})
		held.GCHold = &catalog.GCHold{Generation: state.Generation}
		return cmp.Or(catalog.RequireFloorAtMost(state.Generation)(tx), catalog.SetPin(held)(tx))
	})
	if err != nil {
		return 0, nil, err
	}
	return held.GCHold.Generation, func(tx *catalog.Transaction) error {
		var current catalog.Pin
		if err := catalog.ReadPin(held.ID, &current)(tx); err != nil || current.GCHold != nil && *current.GCHold == *held.GCHold {
			return err
		}
		return fmt.Errorf("%w: the GC hold of standby %q", catalog.ErrPinMissing, t.standby.Name)
	}, nil
}
