package hydration

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// recentHashCount is the size of the table that suppresses repeated hashes.
	recentHashCount = 1 << 14
	// maxBatchVisitCount ends a batch of mostly repeated hashes, so that progress is recorded.
	maxBatchVisitCount = 1 << 20
)

var errWalkChanged = errors.New("the walk differs from that of the previous attempt, and starts again")

// walk passes the hashes of a deterministic walk to a pipeline. It skips as many hashes
// as an earlier attempt has stored, and checks by their digest that they are the same.
type walk struct {
	*job
	pipeline *pipeline
	cancel   context.CancelCauseFunc
	resumed  registry.Progress
	priority gateway.Priority

	visitCount uint64
	digest     *xxhash.Digest
	recent     []block.Hash
	// batch holds the distinct hashes of the last batchVisitCount visits.
	batch           []block.Hash
	batchVisitCount uint64
}

// storeRoots stores the live state of the move's root, and then everything that roots retain.
func (j *job) storeRoots(ctx context.Context, roots []block.Hash) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := runPipeline(ctx, func(p *pipeline) error {
		w := &walk{job: j, pipeline: p, cancel: cancel, digest: xxhash.New(), recent: make([]block.Hash, recentHashCount)}
		w.resumed = j.updateProgress(func(*registry.Progress) {})
		return w.visitRoots(p.ctx, roots)
	})
	if err = cmp.Or(context.Cause(ctx), err); errors.Is(err, errWalkChanged) {
		j.updateProgress(func(progress *registry.Progress) { progress.VisitCount, progress.HydratedBlockCount = 0, 0 })
	}
	return err
}

func (w *walk) visitRoots(ctx context.Context, roots []block.Hash) error {
	visitPage := func(hash block.Hash) {
		if w.priority != gateway.PriorityLive { // The first walk has visited the live pages.
			w.visitHash(hash)
		}
	}
	reader := w.openReader(gateway.PriorityIndex)
	walker := w.Index.NewWalker(reader, visitPage, w.visitHash)
	var base block.Hash
	if w.move.HasLocalRoot {
		base = w.move.Root
	} else {
		w.startPhase(gateway.PriorityIndex)
		if err := w.Index.NewWalker(reader, visitPage, nil).WalkLive(ctx, w.move.Root); err != nil {
			return err
		}
		w.startPhase(gateway.PriorityLive)
		if err := walker.WalkLive(ctx, w.move.Root); err != nil {
			return err
		}
	}
	w.startPhase(gateway.PriorityHistory)
	for _, root := range roots {
		if root == w.move.HeatRoot && w.move.HasLocalRoot { // It shares nothing, so a comparison would read the whole volume's index.
			walker, base = w.Index.NewWalker(reader, visitPage, w.visitHash), block.Hash{}
		}
		if err := walker.WalkSince(ctx, base, root); err != nil {
			return err
		}
	}
	w.flushBatch()
	if w.visitCount < w.resumed.VisitCount {
		w.cancel(errWalkChanged)
	}
	return nil
}

func (w *walk) startPhase(priority gateway.Priority) {
	w.flushBatch()
	w.priority = priority
	w.updateProgress(func(progress *registry.Progress) { progress.Phase = priority.String() })
}

func (w *walk) visitHash(hash block.Hash) {
	_, _ = w.digest.Write(hash[:]) // It never fails.
	if w.visitCount++; w.visitCount <= w.resumed.VisitCount {
		if w.visitCount == w.resumed.VisitCount && w.digest.Sum64() != w.resumed.VisitDigest {
			w.cancel(errWalkChanged)
		}
		return
	}
	if slot := &w.recent[binary.LittleEndian.Uint32(hash[:])%recentHashCount]; *slot != hash {
		*slot, w.batch = hash, append(w.batch, hash)
	}
	if w.batchVisitCount++; len(w.batch) == w.batchSize || w.batchVisitCount == maxBatchVisitCount {
		w.flushBatch()
	}
}

func (w *walk) flushBatch() {
	hashes, hydratedCount, priority, visitCount, digest := w.batch, w.batchVisitCount, w.priority, w.visitCount, w.digest.Sum64()
	w.batch, w.batchVisitCount = nil, 0
	if hydratedCount == 0 || w.pipeline.ctx.Err() != nil {
		return
	}
	w.pipeline.startBatch(func(ctx context.Context) error {
		result, err := w.storeBlocks(ctx, priority, hashes)
		if priority == gateway.PriorityHistory {
			hydratedCount = uint64(len(hashes)) - result.SkippedCount // The history repeats the live image.
		}
		return err
	}, func() {
		w.updateProgress(func(progress *registry.Progress) {
			progress.VisitCount, progress.VisitDigest = visitCount, digest
			progress.HydratedBlockCount += hydratedCount
		})
	})
}
