package tail

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const (
	baseReadConcurrency = 32
	// remoteReadConcurrency gets the remote blocks of a full batch in a few round trips.
	remoteReadConcurrency = 512
	// remoteReadTimeout is how long a batch waits for blocks of another cluster before it stores patches instead.
	remoteReadTimeout = 500 * time.Millisecond
	// maxSkippedBytes bounds each run of unneeded records inside one log read. It is the size of a log batch
	// of short writes, which a member returns whole, so the bases of a part need each such batch at most once.
	maxSkippedBytes = 128 << 10
)

// blockBase is what determines a block before its partial writes.
type blockBase struct {
	target block.Index
	// sources and isCovered are as in a Read of the block.
	sources   []source
	isCovered bool
	// state receives the result. readError is the pool.ErrNotFound that has prevented that.
	state     *blockState
	readError error
}

func newBlockState() *blockState { return &blockState{content: new([block.Size]byte)} }

// readBaseStates allocates a state for each partly written block, and reads those that no earlier
// single-block write of the batch replaces. It also reads each reference that a partial write follows.
func (b *Batch) readBaseStates(ctx context.Context, image Image) (blockStates, map[writeIndex]*blockState, error) {
	states, referenced := blockStates{}, map[writeIndex]*blockState{}
	var bases, referenceBases []blockBase
	for _, write := range b.writes {
		if !write.IsPartial() {
			continue
		}
		if write.previous != noWrite && b.writes[write.previous-1].IsReference() && referenced[write.previous] == nil {
			previous, state := b.writes[write.previous-1], newBlockState()
			reference := source{target: write.Block, extent: previous.Extent, payload: b.getPayloads()[previous.recordIndex]}
			referenced[write.previous] = state
			referenceBases = append(referenceBases, blockBase{target: write.Block, sources: []source{reference}, isCovered: true, state: state})
		}
		if states[write.Block] != nil {
			continue
		}
		if states[write.Block] = newBlockState(); write.previous == noWrite {
			bases = append(bases, blockBase{target: write.Block, state: states[write.Block]})
		}
	}
	if err := image.loadBaseSources(ctx, bases); err != nil {
		return nil, nil, err
	}
	bases, image.Batches = append(bases, referenceBases...), nil
	if err := image.readBases(ctx, bases); err != nil {
		return nil, nil, err
	}
	return states, referenced, image.patchLostBases(ctx, bases)
}

// loadBaseSources finds the unpublished writes of all bases, and reads the evicted ones in one pass over the log.
func (i Image) loadBaseSources(ctx context.Context, bases []blockBase) error {
	collector, ends := Read{isCovered: []bool{false}}, make([]int, len(bases))
	for index := range bases {
		collector.offset, collector.isCovered[0] = bases[index].target.Offset(), false
		clear(collector.partialWrites)
		collector.addBatches(i)
		bases[index].isCovered, ends[index] = collector.isCovered[0], len(collector.sources)
	}
	start := 0
	for index, end := range ends {
		bases[index].sources, start = collector.sources[start:end], end
	}
	return loadEvictedSources(ctx, i.Log, collector.sources, i.isShortGap)
}

// isShortGap reports whether the records of i.Batches between previous and next have at most maxSkippedBytes.
func (i Image) isShortGap(previous, next id.Sequence) bool {
	batches := i.Batches[sort.Search(len(i.Batches), func(index int) bool {
		return i.Batches[index].IsEmpty() || i.Batches[index].GetLastSequence() > previous
	}):]
	var byteCount int32
	for _, batch := range batches {
		for sequence := max(previous+1, batch.first); sequence < min(next, batch.first+id.Sequence(len(batch.records))); sequence++ {
			if byteCount += batch.records[sequence-batch.first].payloadSize; byteCount > maxSkippedBytes {
				return false
			}
		}
	}
	return true
}

// readBases gives each state its content, or a patch if that is in another cluster and late. i must have no batches.
func (i Image) readBases(ctx context.Context, bases []blockBase) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(baseReadConcurrency)
	readContext := ctx
	if _, isRemote := i.Reader.(timeindex.RemoteReader); isRemote {
		var cancel context.CancelFunc
		readContext, cancel = context.WithTimeout(ctx, remoteReadTimeout)
		defer cancel()
		group.SetLimit(remoteReadConcurrency)
	}
	for index := range bases {
		base := &bases[index]
		group.Go(func() error {
			read := NewRead(base.target.Offset(), base.state.content[:])
			read.sources, read.isCovered[0] = append(read.sources, base.sources...), base.isCovered
			err := read.Finish(readContext, i)
			if err != nil && readContext.Err() != nil && ctx.Err() == nil {
				base.state.patch, err = i.collectPatch(ctx, base)
			}
			if errors.Is(err, pool.ErrNotFound) && i.ConfirmView != nil {
				base.readError, err = err, nil
			}
			return err
		})
	}
	return group.Wait()
}

// ErrLostPatch reports a partial write that stays in the log because no node has the patch of its block.
var ErrLostPatch = errors.New("a partial write needs a lost patch (start its nodes with their disks, or accept the loss with `varve volume salvage`)")

type acceptedPatchLossKey struct{}

// WithAcceptedPatchLoss returns a context under which Resolve replaces a lost patch instead of returning ErrLostPatch.
func WithAcceptedPatchLoss(ctx context.Context) context.Context {
	return context.WithValue(ctx, acceptedPatchLossKey{}, true)
}

// patchLostBases lets the writes to lost blocks be published. Reads of such a block fail until all its bytes are written again.
func (i Image) patchLostBases(ctx context.Context, bases []blockBase) (err error) {
	var readError, patchError error
	for index := range bases {
		base := &bases[index]
		if base.readError == nil {
			continue
		}
		readError = base.readError
		if base.state.patch, err = i.collectPatch(ctx, base); errors.Is(err, pool.ErrNotFound) {
			base.state.patch, base.state.hasLostPatch, patchError = newPatch().addSources(base.sources), true, err
		} else if err != nil {
			return err
		}
	}
	if readError == nil {
		return nil
	}
	if err := i.ConfirmView(ctx); err != nil {
		return errors.Join(readError, err)
	}
	// The replacement of a patch is permanent, and a node that started without its disk can still return with it.
	if patchError != nil && ctx.Value(acceptedPatchLossKey{}) == nil {
		return fmt.Errorf("%w: %w", ErrLostPatch, patchError)
	}
	return nil
}
