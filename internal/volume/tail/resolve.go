package tail

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/timeindex"
)

const (
	baseReadConcurrency = 32
	// remoteReadConcurrency gets the remote blocks of a full batch in a few round trips.
	remoteReadConcurrency = 512
	// remoteReadTimeout is how long a batch waits for blocks of another cluster before it stores patches instead.
	remoteReadTimeout = 500 * time.Millisecond
	// yieldInterval is the number of blocks, about 0.1 ms of hashing, after which
	// Resolve lets foreground goroutines run.
	yieldInterval = 32
)

// blockState is the current state of a block that has partial writes. content is valid only while patch is nil.
type blockState struct {
	content *[block.Size]byte
	patch   *patch
}

type blockStates map[block.Index]*blockState

// Resolve returns one index entry for each write of a part from VisitParts, and the blocks that
// the entries name. base is the state before the part; only partial writes read it.
//
// If base.View already has writes of the batch, the entries of those writes are
// arbitrary, and the later ones are exact.
func (b *Batch) Resolve(ctx context.Context, base Image) ([]timeindex.Entry, []block.Block, error) {
	states, referenced, err := b.readBaseStates(ctx, base)
	if err != nil {
		return nil, nil, err
	}
	entries, payloads := make([]timeindex.Entry, len(b.writes)), b.getPayloads()
	var blocks []block.Block
	for index, write := range b.writes {
		entry, payload := &entries[index], payloads[write.recordIndex]
		*entry = timeindex.Entry{Sequence: b.getSequence(&write), Time: b.records[write.recordIndex].stamp, Block: write.Block, Count: write.Count}
		if write.IsReference() {
			entry.Hash, entry.StoredSize = write.GetReference(payload)
			if content := referenced[writeIndex(index+1)]; content != nil {
				states[write.Block] = &blockState{content: content}
			}
			continue
		}
		state := states[write.Block]
		resolved, err := state.applyWrite(write, payload)
		if err != nil {
			return nil, nil, err
		}
		if state != nil && state.patch != nil {
			entry.Block = timeindex.GetPatchIndex(write.Block)
		}
		states.clearRange(write.Block+1, write.GetEndBlock())
		if entry.Hash, entry.StoredSize = resolved.Hash, resolved.Encoded.ComputeTimelineSize(); !resolved.Hash.IsZero() {
			blocks = append(slices.Grow(blocks, len(b.writes)-index), resolved)
		}
		if index%yieldInterval == yieldInterval-1 {
			runtime.Gosched()
		}
	}
	return entries, blocks, nil
}

// applyWrite returns the block or the patch after write. s is nil unless the block has partial writes.
func (s *blockState) applyWrite(write write, payload []byte) (block.Block, error) {
	switch {
	case s == nil:
		return applyToContent(nil, write, payload)
	case s.patch != nil && write.IsPartial():
		if s.patch.addWrite(write.Extent, payload); !s.patch.coversBlock() {
			return block.New(s.patch[:]), nil
		}
		copy(s.content[:], s.patch[patchContentField:])
	}
	s.patch = nil
	return applyToContent(s.content, write, payload)
}

// applyToContent returns the block after write, which is the zero value for zeros. It updates content unless that is nil.
func applyToContent(content *[block.Size]byte, write write, payload []byte) (block.Block, error) {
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

// readBaseStates allocates a state for each partly written block, and reads those that no earlier
// single-block write of the batch replaces. It also reads each reference that a partial write follows.
func (b *Batch) readBaseStates(ctx context.Context, base Image) (blockStates, map[writeIndex]*[block.Size]byte, error) {
	states, referenced := blockStates{}, map[writeIndex]*[block.Size]byte{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(baseReadConcurrency)
	readContext := ctx
	if _, isRemote := base.Reader.(timeindex.RemoteReader); isRemote {
		var cancel context.CancelFunc
		readContext, cancel = context.WithTimeout(ctx, remoteReadTimeout)
		defer cancel()
		group.SetLimit(remoteReadConcurrency)
	}
	for _, write := range b.writes {
		if !write.IsPartial() {
			continue
		}
		if write.previous != noWrite && b.writes[write.previous-1].IsReference() {
			previous, content := b.writes[write.previous-1], new([block.Size]byte)
			referenced[write.previous] = content
			hash, _ := previous.GetReference(b.getPayloads()[previous.recordIndex])
			group.Go(func() error {
				return base.Reader.GetMany(ctx, []block.Hash{hash}, base.GetOptions, func(_ int, stored []byte) { copy(content[:], stored) })
			})
		}
		if states[write.Block] != nil {
			continue
		}
		state := &blockState{content: new([block.Size]byte)}
		if states[write.Block] = state; write.previous == noWrite {
			group.Go(func() (err error) {
				err = NewRead(write.Block.Offset(), state.content[:]).Finish(readContext, base)
				if err != nil && readContext.Err() != nil && ctx.Err() == nil {
					state.patch, err = base.collectPatch(ctx, write.Block)
				}
				return err
			})
		}
	}
	return states, referenced, group.Wait()
}

// clearRange zeroes the blocks [first, end), iterating over the range or the map, whichever is smaller.
func (s blockStates) clearRange(first, end block.Index) {
	if uint64(end-first) <= uint64(len(s)) {
		for target := first; target < end; target++ {
			if state := s[target]; state != nil {
				state.clearContent()
			}
		}
		return
	}
	for target, state := range s {
		if first <= target && target < end {
			state.clearContent()
		}
	}
}

func (s *blockState) clearContent() {
	clear(s.content[:])
	s.patch = nil
}
