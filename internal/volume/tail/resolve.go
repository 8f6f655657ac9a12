package tail

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/timeindex"
)

const (
	baseReadConcurrency = 32
	// yieldInterval is the number of blocks, about 0.1 ms of hashing, after which
	// Resolve lets foreground goroutines run.
	yieldInterval = 32
)

// blockContents holds the current content of the blocks that have partial writes.
type blockContents map[block.Index]*[block.Size]byte

// Resolve returns one index entry for each write of the batch, and the blocks that
// the entries name. base is the state before the batch; only partial writes read it.
//
// If base.View already has writes of the batch, the entries of those writes are
// arbitrary, and the later ones are exact.
func (b *Batch) Resolve(ctx context.Context, base Image) ([]timeindex.Entry, []block.Block, error) {
	contents, referenced, err := b.readBaseContents(ctx, base)
	if err != nil {
		return nil, nil, err
	}
	entries := make([]timeindex.Entry, len(b.writes))
	var blocks []block.Block
	for index, write := range b.writes {
		entry, payload := &entries[index], b.payloads[write.payloadIndex]
		*entry = timeindex.Entry{Sequence: b.first + id.Sequence(write.payloadIndex), Time: write.stamp, Block: write.Block, Count: write.Count}
		if write.IsReference() {
			entry.Hash, entry.StoredSize = write.GetReference(payload)
			if content := referenced[writeIndex(index+1)]; content != nil {
				contents[write.Block] = content
			}
			continue
		}
		resolved, err := applyWrite(contents[write.Block], write, payload)
		if err != nil {
			return nil, nil, err
		}
		contents.clearRange(write.Block+1, write.GetEndBlock())
		if entry.Hash, entry.StoredSize = resolved.Hash, uint32(len(resolved.Encoded)); !resolved.Hash.IsZero() {
			blocks = append(slices.Grow(blocks, len(b.writes)-index), resolved)
		}
		if index%yieldInterval == yieldInterval-1 {
			runtime.Gosched()
		}
	}
	return entries, blocks, nil
}

// applyWrite returns the block after write, which is the zero value for zeros. It updates
// content, which is nil unless the block has partial writes.
func applyWrite(content *[block.Size]byte, write write, payload []byte) (block.Block, error) {
	if write.IsPartial() {
		write.ApplyPartial(content[:], payload)
		if block.IsZeroContent(content[:]) {
			return block.Block{}, nil
		}
		return block.New(content[:]), nil
	}
	encoded := block.Encoded(write.GetData(payload))
	// decodeBlock also reports an invalid encoding.
	if length, _ := encoded.ContentLength(); content != nil || length != block.Size && !write.IsZero() {
		if content == nil {
			content = new([block.Size]byte)
		}
		if err := decodeBlock(content, encoded); err != nil {
			return block.Block{}, err
		}
	}
	if write.IsZero() {
		return block.Block{}, nil
	}
	hash, err := encoded.ComputeHash()
	return block.Block{Hash: hash, Encoded: encoded}, err
}

// readBaseContents allocates a buffer for each partly written block, and reads those that no earlier
// single-block write of the batch replaces. It also reads each reference that a partial write follows.
func (b *Batch) readBaseContents(ctx context.Context, base Image) (blockContents, map[writeIndex]*[block.Size]byte, error) {
	contents, referenced := blockContents{}, map[writeIndex]*[block.Size]byte{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(baseReadConcurrency)
	for _, write := range b.writes {
		if !write.IsPartial() {
			continue
		}
		if write.previous != noWrite && b.writes[write.previous-1].IsReference() {
			previous, content := b.writes[write.previous-1], new([block.Size]byte)
			referenced[write.previous] = content
			hash, _ := previous.GetReference(b.payloads[previous.payloadIndex])
			group.Go(func() error {
				return base.Reader.GetMany(ctx, []block.Hash{hash}, func(_ int, stored []byte) { copy(content[:], stored) })
			})
		}
		if target := write.Block; contents[target] == nil {
			content := new([block.Size]byte)
			contents[target] = content
			if write.previous == noWrite {
				group.Go(func() error { return NewRead(target.Offset(), content[:]).Finish(ctx, base) })
			}
		}
	}
	return contents, referenced, group.Wait()
}

// clearRange zeroes the blocks [first, end), iterating over the range or the map, whichever is smaller.
func (c blockContents) clearRange(first, end block.Index) {
	if uint64(end-first) <= uint64(len(c)) {
		for target := first; target < end; target++ {
			if content := c[target]; content != nil {
				clear(content[:])
			}
		}
		return
	}
	for target, content := range c {
		if first <= target && target < end {
			clear(content[:])
		}
	}
}
