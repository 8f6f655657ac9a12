package timeindex

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/varve-storage/varve/internal/block"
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
	// hasLongZero is true if the tree has a zero extent of at least geometry.longZeroLength blocks.
	hasLongZero bool
}

func (r *runRef) isEmpty() bool { return r.end == 0 }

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
func (p runPage) getKey(slot int) uint64 {
	width := p.getKeyWidth()
	return binary.LittleEndian.Uint64(p[runHeaderSize+slot*width:]) & (1<<(8*width&63) - 1)
}

func (p runPage) getFirst(slot int) block.Index { return p.getBase() + block.Index(p.getKey(slot)>>1) }

func (p runPage) getValue(slot, size int) []byte {
	return p[runHeaderSize+p.getSlotCount()*p.getKeyWidth()+slot*size:][:size]
}

// getSlotSpan reads the value only if the key does not imply a length of one block.
func (p runPage) getSlotSpan(slot int) span {
	first := p.getFirst(slot)
	switch {
	case p.getHeight() > 0:
		return span{first, block.Index(binary.LittleEndian.Uint64(p.getValue(slot, childValueSize)[childEndOffset:]))}
	case p.getKey(slot)&1 == 1:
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

// findSlot returns the last slot that starts at or before target, or 0 if there is none.
func (p runPage) findSlot(target block.Index) int {
	if target <= p.getBase() {
		return 0
	}
	targetKey := uint64(target-p.getBase())<<1 | 1
	slot := 0
	for count := p.getSlotCount(); count > 1; count -= count / 2 {
		// The sign of the difference replaces a branch that would be mispredicted half the time.
		slot += count / 2 &^ int(int64(targetKey-p.getKey(slot+count/2))>>63)
	}
	return slot
}

func (p runPage) appendExtents(output []extent) []extent {
	output = slices.Grow(output, p.getSlotCount())
	for slot := range p.getSlotCount() {
		output = append(output, extent{p.getSlotSpan(slot), p.getLeafHash(slot)})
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

// newRunPage returns a header, with capacity for count slots whose last starts at block last.
func newRunPage(height uint8, count, valueSize int, base, last block.Index) runPage {
	width := (bits.Len64(uint64(last-base)<<1|1) + 7) / 8
	page := appendHeader(make([]byte, 0, runHeaderSize+count*(width+valueSize)), pageKindRun)
	page = binary.LittleEndian.AppendUint16(append(page, height, byte(width)), uint16(count))
	return binary.LittleEndian.AppendUint64(page, uint64(base))
}

func (p runPage) appendKey(first block.Index, isZero bool) runPage {
	return binary.LittleEndian.AppendUint64(p, uint64(first-p.getBase())<<1|encodeBool(isZero))[:len(p)+p.getKeyWidth()]
}

func encodeRunLeaf(extents []extent) runPage {
	page := newRunPage(0, len(extents), block.HashSize, extents[0].first, extents[len(extents)-1].first)
	for i := range extents {
		page = page.appendKey(extents[i].first, extents[i].hash.IsZero())
	}
	for i := range extents {
		value := extents[i].hash
		if value.IsZero() {
			binary.LittleEndian.PutUint64(value[:], uint64(extents[i].end))
		}
		page = append(page, value[:]...)
	}
	return page
}

func encodeRunInner(children []runRef) runPage {
	page := newRunPage(children[0].height+1, len(children), childValueSize, children[0].first, children[len(children)-1].first)
	for i := range children {
		page = page.appendKey(children[i].first, false)
	}
	for i := range children {
		child := &children[i]
		page = append(page, child.hash[:]...)
		page = binary.LittleEndian.AppendUint64(page, uint64(child.end))
		page = binary.LittleEndian.AppendUint64(page, child.extentCount)
		page = binary.LittleEndian.AppendUint16(page, child.slotCount)
		page = append(page, byte(encodeBool(child.hasLongZero)))
	}
	return page
}
