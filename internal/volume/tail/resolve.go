package tail

import (
	"context"
	"runtime"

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
	contents, err := b.readBaseContents(ctx, base)
	if err != nil {
		return nil, nil, err
	}
	entries := make([]timeindex.Entry, len(b.writes))
	blocks := make([]block.Block, 0, len(b.writes))
	var scratch [block.Size]byte
	for index, write := range b.writes {
		content := contents[write.Block]
		if content == nil {
			content = &scratch
		}
		resolved, err := applyWrite(content, write, b.payloads[write.payloadIndex])
		if err != nil {
			return nil, nil, err
		}
		contents.clearRange(write.Block+1, write.GetEndBlock())
		entries[index] = timeindex.Entry{
			Sequence: b.first + id.Sequence(write.payloadIndex), Time: write.stamp, Block: write.Block,
			Count: write.Count, Hash: resolved.Hash, StoredSize: uint32(len(resolved.Encoded)),
		}
		if !resolved.Hash.IsZero() {
			blocks = append(blocks, resolved)
		}
		if index%yieldInterval == yieldInterval-1 {
			runtime.Gosched()
		}
	}
	return entries, blocks, nil
}

// applyWrite updates content and returns it as a block, which is the zero value for zeros.
func applyWrite(content *[block.Size]byte, write write, payload []byte) (block.Block, error) {
	if write.IsPartial() {
		write.ApplyPartial(content[:], payload)
		if block.IsZeroContent(content[:]) {
			return block.Block{}, nil
		}
		return block.New(content[:]), nil
	}
	encoded := write.GetData(payload)
	if err := decodeBlock(content, encoded); err != nil || write.IsZero() {
		return block.Block{}, err
	}
	return block.Block{Hash: block.ComputeHash(content[:]), Encoded: encoded}, nil
}

// readBaseContents allocates a buffer for each partly written block, and reads those
// that no earlier single-block write of the batch replaces.
func (b *Batch) readBaseContents(ctx context.Context, base Image) (blockContents, error) {
	contents := blockContents{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(baseReadConcurrency)
	for _, write := range b.writes {
		target := write.Block
		if !write.IsPartial() || contents[target] != nil {
			continue
		}
		content := new([block.Size]byte)
		contents[target] = content
		if write.previous == noWrite {
			group.Go(func() error { return NewRead(target.Offset(), content[:]).Finish(ctx, base) })
		}
	}
	return contents, group.Wait()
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
