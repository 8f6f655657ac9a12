package diskcache

import (
	"encoding/binary"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	// A set has wayCount slots, and on average blocksPerSet blocks in a full cache. It then lacks room for 2% of them.
	wayCount     = 16
	blocksPerSet = 12

	// A slot has, from its top bit: a tag that is never zero, a file number, a page index and a sizeCode.
	fileBits, pageBits, sizeBits = 16, 20, 5
	tagShift                     = fileBits + pageBits + sizeBits
)

// key is the part of a hash that the cache stores. Two blocks with one key displace each other.
type key uint64

// computeKey uses bytes that do not select the partition.
func computeKey(hash block.Hash) key { return key(binary.LittleEndian.Uint64(hash[16:])) }

func (k key) getTag() uint64 { return max(uint64(k)>>tagShift, 1) }

// location is the position of a block's pages.
type location struct {
	// file has the low bits of a fileNumber.
	file uint16
	page uint32
	size sizeCode
}

// index is a set-associative table. Each set is ordered from the newest slot, so those of evicted files are replaced first.
type index struct {
	setCount uint64
	sets     [][wayCount]uint64 // Allocated on first use.
}

func newIndex(blockCount int64) index { return index{setCount: uint64(blockCount/blocksPerSet) + 1} }

// findSlot returns a negative way if the set has no slot with the tag of k.
func (x *index) findSlot(k key) (set []uint64, way int) {
	if x.sets != nil {
		set = x.sets[uint64(k)%x.setCount][:]
	}
	return set, slices.IndexFunc(set, func(slot uint64) bool { return slot>>tagShift == k.getTag() })
}

func (x *index) findLocation(k key) (found location, exists bool) {
	set, way := x.findSlot(k)
	if way < 0 {
		return location{}, false
	}
	slot := set[way]
	return location{file: uint16(slot >> (pageBits + sizeBits)), page: uint32(slot>>sizeBits) % (1 << pageBits), size: sizeCode(slot % (1 << sizeBits))}, true
}

func (x *index) setLocation(k key, added location) {
	if x.sets == nil {
		x.sets = make([][wayCount]uint64, x.setCount)
	}
	x.removeKey(k)
	set := &x.sets[uint64(k)%x.setCount]
	copy(set[1:], set[:])
	set[0] = k.getTag()<<tagShift | uint64(added.file)<<(pageBits+sizeBits) | uint64(added.page)<<sizeBits | uint64(added.size)
}

func (x *index) removeKey(k key) {
	if set, way := x.findSlot(k); way >= 0 {
		copy(set[way:], set[way+1:])
		set[wayCount-1] = 0
	}
}

// missHistory is a direct-mapped table of the keys that were used recently. A slot has a fingerprint above a count of two bits.
type missHistory struct {
	slotCount    uint64
	fingerprints []uint16 // Allocated on first use.
}

// recordKey returns the number of recent uses of k, this one included, up to 3.
func (h *missHistory) recordKey(k key) (useCount int) {
	const countMask = 3
	if h.fingerprints == nil {
		h.fingerprints = make([]uint16, h.slotCount)
	}
	slot, fingerprint := &h.fingerprints[uint64(k)%h.slotCount], uint16(k>>48)&^countMask
	if *slot&^countMask != fingerprint {
		*slot = fingerprint
	}
	*slot = fingerprint | min(*slot&countMask+1, countMask)
	return int(*slot & countMask)
}
