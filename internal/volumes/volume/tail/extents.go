package tail

import (
	"context"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// Extend returns the image followed by a snapshot of batch, which may grow after the call.
func (i Image) Extend(batch *Batch) Image {
	snapshot := &Batch{batchIndex: batch.batchIndex}
	snapshot.newest, snapshot.zeroRuns = maps.Clone(batch.newest), slices.Clone(batch.zeroRuns)
	snapshot.payloads.Store(new(batch.getPayloads()))
	i.Batches = append(slices.Clip(i.Batches), snapshot)
	return i
}

// OverlapsRange reports whether the batch writes any of the blocks [first, end).
func (b *Batch) OverlapsRange(first, end block.Index) bool {
	if !b.mayOverlap(first, end) {
		return false
	}
	for index := range b.writes {
		if write := &b.writes[index]; write.Block < end && first < write.GetEndBlock() {
			return true
		}
	}
	return false
}

// ListExtents visits consecutive allocated and unallocated ranges that cover the blocks
// [first, end), until visit returns false. Adjacent ranges may have the same state.
func (i Image) ListExtents(ctx context.Context, first, end block.Index, visit func(end block.Index, isAllocated bool) bool) error {
	i.Batches = slices.DeleteFunc(slices.Clone(i.Batches), func(batch *Batch) bool { return !batch.OverlapsRange(first, end) })
	shouldContinue := true
	for _, boundary := range i.listBoundaries(first, end) {
		if isAllocated, isWritten := i.getUnpublishedState(first); isWritten {
			shouldContinue = visit(boundary, isAllocated)
		} else {
			err := i.View.WithGetOptions(i.GetOptions).ListExtents(ctx, first, uint64(boundary-first), func(start block.Index, count uint64, isAllocated bool) bool {
				shouldContinue = visit(start+block.Index(count), isAllocated)
				return shouldContinue
			})
			if err != nil {
				return err
			}
		}
		if !shouldContinue {
			break
		}
		first = boundary
	}
	return nil
}

// listBoundaries returns, in ascending order, end and the blocks in (first, end) at
// which an unpublished write starts or ends.
func (i Image) listBoundaries(first, end block.Index) []block.Index {
	boundaries := []block.Index{end}
	for _, batch := range i.Batches {
		for _, write := range batch.writes {
			for _, boundary := range [...]block.Index{write.Block, write.GetEndBlock()} {
				if first < boundary && boundary < end {
					boundaries = append(boundaries, boundary)
				}
			}
		}
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries)
}

// getUnpublishedState counts a partly written block as allocated, because its content is not known.
func (i Image) getUnpublishedState(target block.Index) (isAllocated, isWritten bool) {
	for _, batch := range slices.Backward(i.Batches) {
		if !batch.mayOverlap(target, target+1) {
			continue
		}
		batch.visitWrites(target, func(visited *write) {
			isAllocated = isAllocated || visited.IsPartial() || !visited.IsZero()
			isWritten = true
		})
		if isWritten {
			break
		}
	}
	return isAllocated, isWritten
}
