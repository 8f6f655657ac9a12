package timeindex

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// Offsets in the header of a run page.
const (
	runHeightOffset   = 2
	runKeyWidthOffset = 3
	runCountOffset    = 4
	runBaseOffset     = 6
	runHeaderSize     = 14
)

// Offsets in the value of an inner page's slot, which starts with the child's hash.
const (
	childEndOffset       = block.HashSize
	childExtentsOffset   = childEndOffset + 8
	childSlotCountOffset = childExtentsOffset + 8
	childLongZeroOffset  = childSlotCountOffset + 2
	childValueSize       = childLongZeroOffset + 1
)

// runRef names a B-tree of extents: a whole run, or a subtree of one. The zero value is the empty run.
type runRef struct {
	span
	hash        block.Hash
	extentCount uint64
	// slotCount is the number of extents or children in the page itself.
	slotCount uint16
	// height is 0 for a leaf.
	height uint8
	// hasLongZero is true if the tree has a zero extent of at least geometry.bypassLength blocks.
	hasLongZero bool
}

func (r *runRef) isEmpty() bool { return r.end == 0 }

// guessRadius is two standard deviations of the error of guessSlot, in a full leaf of uniformly random blocks.
const guessRadius = 16

// guessSlot interpolates the slot of target in the page that r names.
func (r *runRef) guessSlot(target block.Index) int {
	return int(float64(max(target, r.first)-r.first) / float64(r.getLength()) * float64(r.slotCount))
}

// runPage is a validated page of a run. It is searched in its stored form: a
// header, fixed-width keys, then fixed-width values.
type runPage []byte

func (p runPage) getHeight() uint8  { return p[runHeightOffset] }
func (p runPage) getKeyWidth() int  { return int(p[runKeyWidthOffset]) }
func (p runPage) getSlotCount() int { return int(binary.LittleEndian.Uint16(p[runCountOffset:])) }

func (p runPage) getBase() block.Index {
	return block.Index(binary.LittleEndian.Uint64(p[runBaseOffset:]))
}

// getKey returns twice the slot's distance from the base, plus 1 for a zero
// extent. Loading 8 bytes is in bounds because the values follow the keys.
func (p runPage) getKey(slot int) uint64 { return p.getKeyOfWidth(slot, p.getKeyWidth()) }

func (p runPage) getKeyOfWidth(slot, width int) uint64 {
	return binary.LittleEndian.Uint64(p[runHeaderSize+slot*width:]) & (1<<(8*width&63) - 1)
}

func (p runPage) getFirst(slot int) block.Index { return p.getBase() + block.Index(p.getKey(slot)>>1) }

func (p runPage) getValue(slot, size int) []byte {
	return p[runHeaderSize+p.getSlotCount()*p.getKeyWidth()+slot*size:][:size]
}

// getSlotSpan reads the value only if the key does not imply a length of one block.
func (p runPage) getSlotSpan(slot int) span {
	key := p.getKey(slot)
	first := p.getBase() + block.Index(key>>1)
	switch {
	case p.getHeight() > 0:
		return span{first, block.Index(binary.LittleEndian.Uint64(p.getValue(slot, childValueSize)[childEndOffset:]))}
	case key&1 == 1:
		return span{first, block.Index(binary.LittleEndian.Uint64(p.getValue(slot, block.HashSize)))}
	}
	return span{first, first + 1}
}

func (p runPage) getLeafHash(slot int) block.Hash {
	if p.getKey(slot)&1 == 1 {
		return block.Hash{}
	}
	return block.Hash(p.getValue(slot, block.HashSize))
}

func (p runPage) getChild(slot int) runRef {
	value := p.getValue(slot, childValueSize)
	return runRef{
		span:        p.getSlotSpan(slot),
		hash:        block.Hash(value),
		extentCount: binary.LittleEndian.Uint64(value[childExtentsOffset:]),
		slotCount:   binary.LittleEndian.Uint16(value[childSlotCountOffset:]),
		height:      p.getHeight() - 1,
		hasLongZero: value[childLongZeroOffset] != 0,
	}
}

// findSlot returns the last slot that starts at or before target, or 0 if there is
// none. It first tries the slots around guess, which costs fewer cache misses.
func (p runPage) findSlot(target block.Index, guess int) int {
	if target <= p.getBase() {
		return 0
	}
	targetKey, width := uint64(target-p.getBase())<<1|1, p.getKeyWidth()
	slot, end := 0, p.getSlotCount()
	for _, probe := range [...]int{guess - guessRadius, guess + guessRadius} {
		switch {
		case probe <= slot || probe >= end:
		case p.getKeyOfWidth(probe, width) <= targetKey:
			slot = probe
		default:
			end = probe
		}
	}
	for count := end - slot; count > 1; count -= count / 2 {
		// The sign of the difference replaces a branch that would be mispredicted half the time.
		slot += count / 2 &^ int(int64(targetKey-p.getKeyOfWidth(slot+count/2, width))>>63)
	}
	return slot
}

// appendExtents decodes a leaf. It is the inner loop of merges, so it reads the header once.
func (p runPage) appendExtents(output []extent) []extent {
	start, count, width, base := len(output), p.getSlotCount(), p.getKeyWidth(), p.getBase()
	output = slices.Grow(output, count)[:start+count]
	values := p[runHeaderSize+count*width:]
	for slot := range count {
		e, key, value := &output[start+slot], p.getKeyOfWidth(slot, width), values[slot*block.HashSize:][:block.HashSize]
		if e.first = base + block.Index(key>>1); key&1 == 0 {
			e.end, e.hash = e.first+1, block.Hash(value)
		} else {
			e.end, e.hash = block.Index(binary.LittleEndian.Uint64(value)), block.Hash{}
		}
	}
	return output
}

func (p runPage) appendChildren(output []runRef) []runRef {
	output = slices.Grow(output, p.getSlotCount())
	for slot := range p.getSlotCount() {
		output = append(output, p.getChild(slot))
	}
	return output
}

// checkRef returns ErrCorruptPage unless the page has the height and the span that ref states.
func (p runPage) checkRef(ref *runRef) error {
	actual := span{p.getFirst(0), p.getSlotSpan(p.getSlotCount() - 1).end}
	if p.getHeight() != ref.height || actual != ref.span {
		return fmt.Errorf("%w: page %s has height %d and blocks %v, its parent states %d and %v",
			ErrCorruptPage, ref.hash, p.getHeight(), actual, ref.height, ref.span)
	}
	return nil
}

// parseRunPage validates content. The result aliases it.
func parseRunPage(content []byte) (runPage, error) {
	d := newDecoder(content, pageKindRun)
	if d.readBytes(runHeaderSize - runHeightOffset); d.err != nil {
		return nil, d.err
	}
	page, valueSize := runPage(content), block.HashSize
	if page.getHeight() > 0 {
		valueSize = childValueSize
	}
	width, count := page.getKeyWidth(), page.getSlotCount()
	if width < 1 || width > 7 || count == 0 || page.getBase() >= maxBlockIndex {
		d.failf("run page has key width %d, slot count %d and base %d", width, count, page.getBase())
	}
	d.readBytes(uint64(count * (width + valueSize)))
	var previous span
	for slot := 0; slot < count && d.err == nil; slot++ {
		current := page.getSlotSpan(slot)
		if d.checkSpan(current); current.first < previous.end {
			d.failf("slot %d starts at block %d, before the previous end %d", slot, current.first, previous.end)
		}
		previous = current
	}
	return page, d.finish()
}

// newRunPage returns a page with count empty slots, whose last starts at block last, and its values.
func newRunPage(height uint8, count, valueSize int, base, last block.Index) (page runPage, values []byte) {
	width := (bits.Len64(uint64(last-base)<<1|1) + 7) / 8
	page = make(runPage, runHeaderSize+count*(width+valueSize))
	header := append(appendHeader(page[:0], pageKindRun), height, byte(width))
	binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(header, uint16(count)), uint64(base))
	return page, page[runHeaderSize+count*width:]
}

// putKey stores 8 bytes, so keys must be put in order and before the values.
func (p runPage) putKey(slot int, first block.Index, isZero bool) {
	binary.LittleEndian.PutUint64(p[runHeaderSize+slot*p.getKeyWidth():], uint64(first-p.getBase())<<1|encodeBool(isZero))
}

func encodeRunLeaf(extents []extent) runPage {
	page, values := newRunPage(0, len(extents), block.HashSize, extents[0].first, extents[len(extents)-1].first)
	for slot := range extents {
		page.putKey(slot, extents[slot].first, extents[slot].isZero())
	}
	for slot := range extents {
		if e, value := &extents[slot], values[slot*block.HashSize:]; e.isZero() {
			binary.LittleEndian.PutUint64(value, uint64(e.end))
		} else {
			copy(value, e.hash[:])
		}
	}
	return page
}

func encodeRunInner(children []runRef) runPage {
	page, values := newRunPage(children[0].height+1, len(children), childValueSize, children[0].first, children[len(children)-1].first)
	for slot := range children {
		page.putKey(slot, children[slot].first, false)
	}
	for slot := range children {
		child, value := &children[slot], values[slot*childValueSize:]
		copy(value, child.hash[:])
		binary.LittleEndian.PutUint64(value[childEndOffset:], uint64(child.end))
		binary.LittleEndian.PutUint64(value[childExtentsOffset:], child.extentCount)
		binary.LittleEndian.PutUint16(value[childSlotCountOffset:], child.slotCount)
		value[childLongZeroOffset] = byte(encodeBool(child.hasLongZero))
	}
	return page
}
