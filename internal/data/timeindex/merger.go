package timeindex

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	// The budget is the bytes of pages that one job may write. It shrinks when
	// output is lost and grows when output is published, so that jobs become
	// short enough to finish between two raises of the GC floor.
	minMergeBudget     = 128 << 10
	initialMergeBudget = 8 << 20
	maxMergeBudget     = 256 << 20
	// mergeTimeout ends a job that waits for an input page that GC has deleted.
	mergeTimeout = 2 * time.Minute
	// mergeSlotTimeout is the time after which a job stops delaying those of other indexes.
	mergeSlotTimeout = 20 * time.Second
)

// merger schedules the merge jobs of one index, and holds the result of the
// last job until a publish includes it.
type merger struct {
	index *Index
	jobs  sync.WaitGroup

	mutex sync.Mutex
	// onReady is nil unless background merging is enabled.
	onReady func()
	// cancelJob is nil unless a background job runs.
	cancelJob   context.CancelFunc
	result      *mergeResult
	budgetBytes int
	// wasRefused is true from a Discard to the next Commit. Merge output is then
	// withheld, so that it cannot cause a publish to be refused repeatedly.
	wasRefused bool
}

// StartMerging enables background merges until Close. onReady is called when
// merge output waits for a publish. It must not block or call into the index.
// Publish promptly, with the zero Change if there is nothing else, because the
// output is lost once the GC floor passes its generation.
func (x *Index) StartMerging(onReady func()) {
	x.merger.mutex.Lock()
	defer x.merger.mutex.Unlock()
	x.merger.onReady = onReady
	x.merger.scheduleLocked()
}

// Close stops background merges and waits for them. Views stay usable.
func (x *Index) Close() {
	x.merger.mutex.Lock()
	x.merger.onReady = nil
	if x.merger.cancelJob != nil {
		x.merger.cancelJob()
	}
	x.merger.mutex.Unlock()
	x.merger.jobs.Wait()
}

// NeedsMerge reports whether the committed root has work for Merge. It reads no page.
func (x *Index) NeedsMerge() bool { return x.store.geometry.needsMerge(&x.GetView().levels) }

// Merge runs one bounded merge job, whose output the next Prepare includes. It
// serves indexes without background merges, such as those of detached volumes.
// Its gets are in the background, whatever options.IsBackground is.
func (x *Index) Merge(ctx context.Context, reserve blockstore.Reserve, options pool.GetOptions) error {
	release, err := x.store.mergeSlots.AcquireSlot(ctx, mergeSlotTimeout)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, mergeTimeout)
	defer cancel()

	m := &x.merger
	m.mutex.Lock()
	budgetBytes := m.budgetBytes
	m.mutex.Unlock()
	options.IsBackground = true
	e := x.store.newEditor(x.blocks, options, pool.PutOptions{Flow: x.store.mergeFlow, Reserve: reserve}, x.store.mergedBytes)
	result, err := x.store.runMergeJob(ctx, e, x.state.Load(), budgetBytes)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil {
		m.result = result
	} else if !errors.Is(err, context.Canceled) {
		m.recordLossLocked()
	}
	return err
}

// getResult returns the merge output that the next root may include, or nil.
func (m *merger) getResult() *mergeResult {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.wasRefused {
		return nil
	}
	return m.result
}

func (m *merger) handleCommit(published *mergeResult) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.wasRefused = false; published != nil {
		m.budgetBytes = min(2*m.budgetBytes, maxMergeBudget)
	}
	m.scheduleLocked()
}

func (m *merger) handleDiscard(refused *mergeResult) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.wasRefused = true; refused != nil && refused == m.result {
		m.result = nil
		m.recordLossLocked()
	}
	m.scheduleLocked()
}

func (m *merger) recordLossLocked() {
	m.budgetBytes = max(m.budgetBytes/4, minMergeBudget)
	m.index.store.discardedMerges.Inc()
}

// dropStaleResultLocked drops a result that was published, or that a restore superseded.
func (m *merger) dropStaleResultLocked() {
	if m.result != nil && m.result.levelsVersion != m.index.state.Load().levelsVersion {
		m.result = nil
	}
}

// scheduleLocked announces a waiting result, or else starts a job if one is needed.
func (m *merger) scheduleLocked() {
	m.dropStaleResultLocked()
	switch {
	case m.onReady == nil || m.cancelJob != nil:
	case m.result != nil:
		m.onReady()
	case m.index.NeedsMerge():
		ctx, cancel := context.WithCancel(context.Background())
		m.cancelJob = cancel
		m.jobs.Go(func() {
			defer cancel()
			m.runBackgroundJob(ctx)
		})
	}
}

// runBackgroundJob leaves the retry of a failed job to the next Commit or Discard.
func (m *merger) runBackgroundJob(ctx context.Context) {
	err := m.index.Merge(ctx, blockstore.NoReserve, pool.GetOptions{})
	if err != nil && ctx.Err() == nil {
		m.index.store.logger.Warn("index merge failed and is retried after the next publish", "root", m.index.GetRoot(), "error", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cancelJob = nil; err == nil {
		m.scheduleLocked()
	}
}
