// Package hydration pulls the blocks of an incoming move that no read has asked for:
// the hot set, the index pages, the live image and the history, in that order.
//
// Invariant: Hydrate succeeds only after every block that the imported roots retain has had
// three synced copies, stamped with a GC generation that was read after the import. A cycle
// that listed its roots before the import deletes only older stamps, and a later one marks them.
// It omits what move.Root retains if a standby has pinned that.
package hydration

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// A move keeps batchCount batches in flight, which together take windowDuration on the link.
	// A batch is divided among all shards, and each part among all holders, so small batches multiply the messages.
	batchCount     = 16
	windowDuration = 1600 * time.Millisecond
	minBatchSize   = 64
	maxBatchSize   = 32768
)

// Config holds what all hydrations of a node share.
type Config struct {
	Catalog  *catalog.Catalog
	Registry *registry.Registry
	Gateway  *gateway.Gateway
	Index    *timeindex.Store
	// OnProgress, if set, is called after each stored batch.
	OnProgress func(id.Move)
}

// job is one attempt to warm or hydrate one move.
type job struct {
	Config
	move       registry.Move
	generation id.Generation
	batchSize  int

	mutex    sync.Mutex
	progress registry.Progress
	// storedAt is the end of the last batch, or the start of the job.
	storedAt time.Time
}

// Warm stores the upper index pages and the hot set of move.WarmRoot.
func Warm(ctx context.Context, config Config, move registry.Move) error {
	return runJob(ctx, config, move, func(ctx context.Context, j *job) error {
		view, err := j.openView(ctx, move.WarmRoot)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return view.ReadInnerPages(ctx) })
		group.Go(func() error { return view.ReadPublishPages(ctx) })
		group.Go(func() error { return j.storeHotSet(ctx, view) })
		if err = group.Wait(); err == nil {
			j.updateProgress(func(progress *registry.Progress) { progress.IsWarm = true })
		}
		return err
	})
}

// Hydrate stores everything that move.Root, move.HeatRoot and snapshotRoots retain. It continues where an earlier attempt stopped.
func Hydrate(ctx context.Context, config Config, move registry.Move, snapshotRoots []block.Hash) error {
	return runJob(ctx, config, move, func(ctx context.Context, j *job) error {
		if move.HasLocalRoot {
			return j.storeRoots(ctx, listRoots(move, snapshotRoots)[1:])
		}
		view, err := j.openView(ctx, move.Root)
		if err != nil {
			return err
		}
		// These pulls only change the order of arrival. The walk covers their blocks and reports their errors.
		var prefetches sync.WaitGroup
		defer prefetches.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		prefetches.Go(func() { _ = view.ReadInnerPages(ctx) })
		prefetches.Go(func() { _ = view.ReadPublishPages(ctx) })
		prefetches.Go(func() { _ = j.storeRecentWrites(ctx, view) })
		_ = j.storeHotSet(ctx, view)

		if defect.IsEnabled(defect.ReleaseWithoutHistory) {
			return j.storeRoots(ctx, nil)
		}
		return j.storeRoots(ctx, listRoots(move, snapshotRoots))
	})
}

// RepeatWalk follows Hydrate, and stores the blocks that were lost since. It neither uses nor changes the saved progress.
func RepeatWalk(ctx context.Context, config Config, move registry.Move, snapshotRoots []block.Hash) error {
	move.HasLocalRoot = false
	j, err := newJob(ctx, config, move)
	if err != nil {
		return err
	}
	return j.storeRoots(ctx, listRoots(move, snapshotRoots))
}

func listRoots(move registry.Move, snapshotRoots []block.Hash) []block.Hash {
	return append(append([]block.Hash{move.Root}, snapshotRoots...), move.HeatRoot)
}

func newJob(ctx context.Context, config Config, move registry.Move) (*job, error) {
	peer, err := config.Registry.GetPeer(ctx, move.Peer)
	if err != nil {
		return nil, err
	}
	state, err := config.Catalog.GetGCState(ctx)
	if err != nil {
		return nil, err
	}
	windowBlockCount := int(float64(peer.BitsPerSecond/8/block.Size) * windowDuration.Seconds())
	config.Index = config.Index.WithGetOptions(pool.GetOptions{IsBackground: true})
	j := &job{Config: config, move: move, generation: state.Generation, batchSize: min(max(windowBlockCount/batchCount, minBatchSize), maxBatchSize)}
	j.storedAt = time.Now()
	return j, nil
}

func runJob(ctx context.Context, config Config, move registry.Move, work func(context.Context, *job) error) error {
	j, err := newJob(ctx, config, move)
	if err != nil {
		return err
	}
	if j.progress, err = config.Registry.GetProgress(ctx, move.ID); err != nil {
		return err
	}
	return j.runWithProgress(ctx, func() error { return work(ctx, j) })
}

func (j *job) openReader(priority gateway.Priority) gateway.Reader {
	return j.Gateway.OpenReader([]id.Move{j.move.ID}, priority)
}

func (j *job) openView(ctx context.Context, root block.Hash) (*timeindex.View, error) {
	return j.Index.OpenView(ctx, j.openReader(gateway.PriorityHot), root)
}

func (j *job) storeBlocks(ctx context.Context, priority gateway.Priority, hashes []block.Hash) (gateway.StoreResult, error) {
	result, err := j.Gateway.StoreBlocks(ctx, j.move.ID, priority, j.generation, hashes)
	j.updateProgress(func(progress *registry.Progress) {
		if progress.PulledBytes += result.PulledBytes; err == nil {
			j.storedAt = time.Now()
		}
	})
	if err == nil && j.OnProgress != nil {
		j.OnProgress(j.move.ID)
	}
	return result, err
}
