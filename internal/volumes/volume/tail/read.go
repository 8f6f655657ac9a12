package tail

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// Image is an immutable state of a volume: a published view and the writes after it.
type Image struct {
	View   *timeindex.View
	Reader pool.Reader
	// GetOptions applies to the gets of index pages, patches and data blocks.
	GetOptions pool.GetOptions
	// Batches is ordered oldest first.
	Batches []*Batch
	// Log is required if a batch may lack its payloads.
	Log Log
	// ConfirmView returns nil only if View is still the published one, which proves that a missing block is lost
	// rather than collected. Without it, Resolve fails on a missing block.
	ConfirmView func(context.Context) error
	// GetLatest, if set, returns the same state with the newest view. The log frees the records of published batches.
	GetLatest func() Image
}

// Read is one read in progress. It collects the writes that determine its range,
// newest first, and takes the remaining blocks from an Image.
type Read struct {
	offset block.Offset
	buffer []byte
	// isCovered marks the blocks for which sources has a whole-block write.
	isCovered []bool
	sources   []source
	hashes    []block.Hash
	targets   []block.Index
	// partialWrites has the bytes that the partial sources of each block write.
	partialWrites map[block.Index]*coverage
	// patches has the published patch, or nil, of each block. It is empty if the view has none.
	patches []*patch
	done    func(error)
	content [block.Size]byte
	// hasForgedBlock is set by the concurrent deliveries of pool blocks.
	hasForgedBlock atomic.Bool
	// These methods are bound once, so that a read does not allocate them.
	copyPoolBlockFunc func(int, []byte)
	completeReadFunc  func(error)
}

// source is an unpublished write that contributes to the block target.
type source struct {
	target   block.Index
	extent   record.Extent
	sequence id.Sequence
	info     recordInfo
	// payload is nil while it is only in the log.
	payload []byte
}

var (
	reads       sync.Pool
	zeroContent [block.Size]byte
)

// NewRead starts a read into a non-empty buffer. Start or Finish must follow, once.
func NewRead(offset block.Offset, buffer []byte) *Read {
	r, isReused := reads.Get().(*Read)
	if !isReused {
		r = new(Read)
		r.copyPoolBlockFunc, r.completeReadFunc = r.copyPoolBlock, r.completeRead
	}
	blockCount := int((offset+block.Offset(len(buffer))-1).Index()-offset.Index()) + 1
	r.offset, r.buffer = offset, buffer
	r.isCovered = append(r.isCovered[:0], make([]bool, blockCount)...)
	r.hashes = append(r.hashes[:0], make([]block.Hash, blockCount)...)
	return r
}

// AddBatch collects the writes of a batch that is older than those added before. It
// copies no data and keeps no reference to batch, which may grow after the call.
func (r *Read) AddBatch(batch *Batch) {
	if !batch.mayOverlap(r.offset.Index(), r.offset.Index()+block.Index(len(r.isCovered))) {
		return
	}
	payloads := batch.getPayloads()
	for index, isCovered := range r.isCovered {
		if isCovered {
			continue
		}
		target := r.offset.Index() + block.Index(index)
		r.isCovered[index] = batch.visitWrites(target, func(visited *write) {
			added := source{target: target, extent: visited.Extent, sequence: batch.getSequence(visited), info: batch.records[visited.recordIndex]}
			if payloads != nil {
				added.payload = payloads[visited.recordIndex]
			}
			r.addSource(added)
		})
	}
}

// addSource omits a write that newer ones have replaced, so the rewrites of a sector cost no memory and no log reads.
func (r *Read) addSource(added source) {
	written := r.partialWrites[added.target]
	if written == nil && added.extent.IsPartial() {
		if r.partialWrites == nil {
			r.partialWrites = map[block.Index]*coverage{}
		}
		written = new(coverage)
		r.partialWrites[added.target] = written
	}
	isVisible := written == nil || written.addExtent(added.extent)
	if isVisible {
		r.sources = append(r.sources, added)
	}
}

// Start fills the buffer from the collected writes and image, which precedes them. It never blocks. done
// runs once, during the call if memory has all data, and must not block.
func (r *Read) Start(ctx context.Context, image Image, done func(error)) {
	r.done = done
	r.addBatches(image)
	isLocated := !r.needsLog() && !image.View.MayHavePatches() && (!r.needsLookup() || image.View.TryLookup(r.offset.Index(), r.hashes))
	if isLocated {
		r.startPoolReads(ctx, image)
		return
	}
	go func() {
		if err := r.locateBlocks(ctx, image); err != nil {
			r.completeRead(err)
			return
		}
		r.startPoolReads(ctx, image)
	}()
}

// Finish is Start for a caller that waits.
func (r *Read) Finish(ctx context.Context, image Image) error {
	result := make(chan error, 1)
	r.Start(ctx, image, func(err error) { result <- err })
	return <-result
}

// locateBlocks waits for the payloads, patches and index pages that are not in memory.
func (r *Read) locateBlocks(ctx context.Context, image Image) (err error) {
	if err := r.loadSources(ctx, image.Log); err != nil {
		return err
	}
	if image.View.MayHavePatches() {
		if r.patches, err = image.readPatches(ctx, r.offset.Index(), r.isCovered); err != nil {
			return err
		}
	}
	if !r.needsLookup() {
		return nil
	}
	return image.View.WithGetOptions(image.GetOptions).Lookup(ctx, r.offset.Index(), r.hashes)
}

// startPoolReads reads the blocks that the view or a reference names.
func (r *Read) startPoolReads(ctx context.Context, image Image) {
	pool.StartGetMany(ctx, image.Reader, r.selectPoolBlocks(), image.GetOptions, r.copyPoolBlockFunc, r.completeReadFunc)
}

func (r *Read) completeRead(err error) {
	if r.hasForgedBlock.Load() {
		r.hasForgedBlock.Store(false)
		err = fmt.Errorf("%w: a data block in the %d bytes at offset %d is not %d bytes long", pool.ErrNotFound, len(r.buffer), r.offset, block.Size)
	}
	if err == nil {
		r.applyPatches()
		err = r.applySources()
	}
	done := r.done
	r.release()
	done(err)
}

func (r *Read) addBatches(image Image) {
	for _, batch := range slices.Backward(image.Batches) {
		r.AddBatch(batch)
	}
}

func (r *Read) applySources() error {
	for _, source := range slices.Backward(r.sources) {
		if err := r.applySource(source); err != nil {
			return err
		}
	}
	return nil
}

func (r *Read) release() {
	clear(r.sources)
	r.buffer, r.sources, r.partialWrites, r.patches, r.done = nil, r.sources[:0], nil, nil, nil
	reads.Put(r)
}

func (r *Read) needsLookup() bool { return slices.Contains(r.isCovered, false) }

// selectPoolBlocks follows the lookup. It fills the blocks of zeros, and returns the hashes to get.
func (r *Read) selectPoolBlocks() []block.Hash {
	for _, source := range r.sources {
		if index := source.target - r.offset.Index(); source.extent.IsReference() {
			r.hashes[index], _ = source.extent.GetReference(source.payload)
			r.isCovered[index] = false
		}
	}
	r.targets = r.targets[:0]
	for index, hash := range r.hashes {
		switch target := r.offset.Index() + block.Index(index); {
		case r.isCovered[index]:
		case hash.IsZero():
			r.copyOverlap(target.Offset(), zeroContent[:])
		default:
			r.hashes[len(r.targets)] = hash
			r.targets = append(r.targets, target)
		}
	}
	return r.hashes[:len(r.targets)]
}

// copyPoolBlock takes an index into the result of selectPoolBlocks. An index from another cluster can name a block
// of any length, and a short one would leave the earlier content of the buffer in the reply.
func (r *Read) copyPoolBlock(index int, content []byte) {
	if len(content) != block.Size {
		r.hasForgedBlock.Store(true)
	}
	r.copyOverlap(r.targets[index].Offset(), content)
}

func (r *Read) applySource(source source) error {
	var data []byte
	switch {
	case source.extent.IsReference():
		return nil
	case source.extent.IsZero():
		data = zeroContent[source.extent.Start:source.extent.End]
	case source.extent.IsPartial():
		data = source.extent.GetData(source.payload)
	default:
		if err := decodeBlock(&r.content, source.extent.GetData(source.payload)); err != nil {
			return err
		}
		data = r.content[:]
	}
	r.copyOverlap(source.target.Offset()+block.Offset(source.extent.Start), data)
	return nil
}

// copyOverlap copies the part of data, which is at offset in the volume, that the read covers.
func (r *Read) copyOverlap(offset block.Offset, data []byte) {
	start := max(offset, r.offset)
	if end := min(offset+block.Offset(len(data)), r.offset+block.Offset(len(r.buffer))); start < end {
		copy(r.buffer[start-r.offset:], data[start-offset:end-offset])
	}
}

// decodeBlock decodes the data of a whole-block extent into content.
func decodeBlock(content *[block.Size]byte, encoded block.Encoded) error {
	if len(encoded) == 0 {
		clear(content[:])
		return nil
	}
	decoded, err := encoded.AppendContent(content[:0])
	if err == nil && len(decoded) != block.Size {
		return fmt.Errorf("%w: block of length %d, expected %d", record.ErrMalformed, len(decoded), block.Size)
	}
	return err
}
