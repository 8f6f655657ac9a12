package tail

import (
	"bytes"
	"context"
	"runtime"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// LostBlockHash stands for a content that is unknown because its patch is lost. No block has this hash.
var LostBlockHash = block.Hash(bytes.Repeat([]byte{0xff}, len(block.Hash{})))

// blockState is the current state of a block that has partial writes. content is valid only while patch is nil.
type blockState struct {
	content *[block.Size]byte
	patch   *patch
	// hasLostPatch means that patch lacks earlier writes, so it must not be applied to the published content.
	hasLostPatch bool
}

type blockStates map[block.Index]*blockState

// Resolve returns the index entries for the writes of a part from VisitParts, and the blocks that
// the entries name. base is the state before the part; only partial writes read it.
//
// If base.View already has writes of the batch, the entries of those writes are
// arbitrary, and the later ones are exact.
func (b *Batch) Resolve(ctx context.Context, base Image) ([]timeindex.Entry, []block.Block, error) {
	states, referenced, err := b.readBaseStates(ctx, base)
	if err != nil {
		return nil, nil, err
	}
	entries, payloads := make([]timeindex.Entry, 0, len(b.writes)), b.getPayloads()
	var blocks []block.Block
	for index, write := range b.writes {
		payload := payloads[write.recordIndex]
		entry := timeindex.Entry{Sequence: b.getSequence(&write), Time: b.records[write.recordIndex].timestamp, Block: write.Block, Count: write.Count}
		if write.IsReference() {
			entry.Hash, entry.StoredSize = write.GetReference(payload)
			if state := referenced[writeIndex(index+1)]; state != nil {
				states[write.Block] = state
			}
			entries = append(entries, entry)
			continue
		}
		state := states[write.Block]
		resolved, err := state.applyWrite(write, payload)
		if err != nil {
			return nil, nil, err
		}
		if state != nil && state.patch != nil {
			if state.hasLostPatch {
				entry.Hash, entry.StoredSize, state.hasLostPatch = LostBlockHash, 1, false
				entries = append(entries, entry)
			}
			entry.Block = timeindex.GetPatchIndex(write.Block)
		}
		states.clearRange(write.Block+1, write.GetEndBlock())
		if entry.Hash, entry.StoredSize = resolved.Hash, resolved.Encoded.ComputeTimelineSize(); !resolved.Hash.IsZero() {
			blocks = append(slices.Grow(blocks, len(b.writes)-index), resolved)
		}
		// Otherwise the first sectors of an encryption would count as ordinary writes, and precede its finding.
		if write.IsPartial() && entry.StoredSize < block.Size && block.IsRandomPart(write.GetData(payload)) {
			entry.StoredSize = block.Size
		}
		entries = append(entries, entry)
		if index%scheduling.YieldBlockCount == scheduling.YieldBlockCount-1 {
			runtime.Gosched()
			scheduling.YieldCore()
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
