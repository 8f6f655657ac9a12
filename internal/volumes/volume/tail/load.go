package tail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// loadConcurrency is the number of log reads that one Read has in flight.
const loadConcurrency = 8

// ErrWrongRecord reports that the log returned another record than the one that was indexed.
var ErrWrongRecord = errors.New("log record differs from its index entry")

// Log has the payloads of the batches that do not cache them.
type Log interface {
	// ReadPayloads visits the records [from, end) in order. visit may retain payload, but not change it.
	ReadPayloads(ctx context.Context, from, end id.Sequence, visit func(sequence id.Sequence, payload []byte) error) error
}

// checkPayload takes a payload that record.Decode has accepted.
func (i recordInfo) checkPayload(sequence id.Sequence, payload []byte) error {
	if actual := newRecordInfo(record.GetHeader(payload)); actual != i {
		return fmt.Errorf("%w: sequence %d has stamp %s and size %d, expected %s and %d", ErrWrongRecord, sequence, actual.timestamp, actual.byteCount, i.timestamp, i.byteCount)
	}
	return nil
}

// VisitParts visits consecutive parts of the batch that keep their payloads, each with the state before it. base is the state before
// the batch. A cached batch is one part. Any other is read from base.Log, in parts that end once they have getPartBytes.
func (b *Batch) VisitParts(ctx context.Context, base Image, getPartBytes func() int64, visit func(part *Batch, base Image) error) error {
	if payloads := b.getPayloads(); payloads != nil {
		part := &Batch{batchIndex: b.batchIndex}
		part.payloads.Store(&payloads)
		return visit(part, base)
	}
	for index := 0; index < len(b.records); {
		from := b.first + id.Sequence(index)
		for remainingBytes := max(getPartBytes(), 1); index < len(b.records) && remainingBytes > 0; index++ {
			remainingBytes -= int64(b.records[index].byteCount)
		}
		part := new(Batch)
		err := base.Log.ReadPayloads(ctx, from, b.first+id.Sequence(index), func(sequence id.Sequence, payload []byte) error {
			if err := part.Append(sequence, payload); err != nil {
				return err
			}
			return b.records[sequence-b.first].checkPayload(sequence, payload)
		})
		if err != nil {
			return err
		}
		partBase := base
		if slices.ContainsFunc(part.writes, write.IsPartial) { // Nothing else reads the state before the part.
			if base.GetLatest != nil {
				partBase = base.GetLatest()
			}
			partBase.Batches = append(slices.Clip(partBase.Batches), b.copyRange(b.first, from))
		}
		if err := visit(part, partBase); err != nil {
			return err
		}
	}
	return nil
}

// HasReferences reports whether ListReferences of a part of the batch may return a hash.
func (b *Batch) HasReferences() bool { return slices.ContainsFunc(b.writes, write.IsReference) }

// ListReferences returns the hashes of the blocks that are in the pool rather than in the log. b is a part from VisitParts.
func (b *Batch) ListReferences() (hashes []block.Hash) {
	payloads := b.getPayloads()
	for _, write := range b.writes {
		if write.IsReference() {
			hash, _ := write.GetReference(payloads[write.recordIndex])
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

func (s source) isEvicted() bool { return s.payload == nil && !s.extent.IsZero() }

func (r *Read) needsLog() bool { return slices.ContainsFunc(r.sources, source.isEvicted) }

func (r *Read) loadSources(ctx context.Context, log Log) error {
	if !r.needsLog() {
		return nil
	}
	return loadEvictedSources(ctx, log, r.sources, func(previous, next id.Sequence) bool { return next <= previous+1 })
}

// loadEvictedSources reads the payloads of the evicted sources. Two of them share a log read if canJoin accepts their sequences.
func loadEvictedSources(ctx context.Context, log Log, sources []source, canJoin func(previous, next id.Sequence) bool) error {
	var evicted []*source
	for index := range sources {
		if sources[index].isEvicted() {
			evicted = append(evicted, &sources[index])
		}
	}
	slices.SortFunc(evicted, func(a, b *source) int { return cmp.Compare(a.sequence, b.sequence) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for len(evicted) > 0 {
		count := 1
		for count < len(evicted) && canJoin(evicted[count-1].sequence, evicted[count].sequence) {
			count++
		}
		run := evicted[:count]
		group.Go(func() error { return loadRun(ctx, log, run) })
		evicted = evicted[count:]
	}
	return group.Wait()
}

// loadRun gives each source a copy of its data, so that a read retains no more than its own length.
func loadRun(ctx context.Context, log Log, run []*source) error {
	var extents []record.Extent
	return log.ReadPayloads(ctx, run[0].sequence, run[len(run)-1].sequence+1, func(sequence id.Sequence, payload []byte) (err error) {
		if sequence != run[0].sequence {
			return nil
		}
		if _, extents, err = record.Decode(payload, extents); err != nil {
			return fmt.Errorf("sequence %d: %w", sequence, err)
		}
		if err := run[0].info.checkPayload(sequence, payload); err != nil {
			return err
		}
		for ; len(run) > 0 && run[0].sequence == sequence; run = run[1:] {
			target := run[0].target
			index := slices.IndexFunc(extents, func(extent record.Extent) bool { return extent.Block <= target && target < extent.GetEndBlock() })
			if index < 0 {
				return fmt.Errorf("%w: sequence %d does not write block %d", ErrWrongRecord, sequence, target)
			}
			run[0].extent, run[0].payload = extents[index].CopyData(payload)
		}
		return nil
	})
}
