// Package heat records which blocks of a volume are in use, and stores that record in the block pool.
//
// A database reads its hottest pages once and then serves them from its own cache, so
// heat does not decay with time. An entry leaves a Map only under memory pressure.
//
// Invariant: a Map is a hint. Losing it, or any update of it, affects only speed.
package heat

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	// chunkBlockCount is the number of consecutive blocks that one entry describes.
	chunkBlockCount = 16
	// wayCount entries, which fill one cache line, compete for the chunks of one set.
	wayCount  = 8
	entrySize = 8

	minSetCount = 64
	// maxSetCount sets take 16 MiB, and describe 16 GiB of scattered 8 KiB pages or 128 GiB of dense data.
	maxSetCount = 1 << 18
	maxHeat     = 255
	// bulkRequestSize is the length from which a request counts as part of a scan or a bulk load.
	bulkRequestSize = 256 << 10

	bulkWeight    = 1
	regularWeight = 2
)

// entry holds a chunk number in its top 40 bits, then a bit mask of the accessed blocks, then 8 bits of heat. Zero is an empty slot.
type entry uint64

func newEntry(chunk uint64, mask uint16, heat int) entry {
	return entry(chunk<<24 | uint64(mask)<<8 | uint64(min(heat, maxHeat)))
}

func (e entry) getChunk() uint64 { return uint64(e >> 24) }
func (e entry) getMask() uint16  { return uint16(e >> 8) }
func (e entry) getHeat() int     { return int(uint8(e)) }

type set [wayCount]atomic.Uint64

type table struct {
	sets       []set
	entryCount atomic.Int64
}

// Map is a set-associative table of chunks that grows on demand. It is safe for
// concurrent use and takes no lock, so concurrent updates of one set may overwrite each other.
type Map struct {
	table atomic.Pointer[table]
	// availableBytes is the memory that all maps of a node may still take.
	availableBytes *atomic.Int64
	// growthSlot is held while the table grows, and from Close on.
	growthSlot  chan struct{}
	changeCount atomic.Int64
}

func newMap(availableBytes *atomic.Int64) *Map {
	m := &Map{availableBytes: availableBytes, growthSlot: make(chan struct{}, 1)}
	m.table.Store(&table{sets: make([]set, minSetCount)})
	return m
}

// Close returns the memory of m to the node's budget. Later accesses are harmless.
func (m *Map) Close() {
	m.growthSlot <- struct{}{}
	m.availableBytes.Add(int64(len(m.table.Load().sets)-minSetCount) * wayCount * entrySize)
}

// RecordRead records a read of length bytes, which must be positive.
func (m *Map) RecordRead(offset block.Offset, length int) {
	weight := regularWeight
	if length >= bulkRequestSize {
		weight = bulkWeight
	}
	for first, end := offset.Index(), (offset+block.Offset(length)-1).Index()+1; first < end; {
		chunk := first / chunkBlockCount
		count := min(end, (chunk+1)*chunkBlockCount) - first
		m.recordEntry(newEntry(uint64(chunk), uint16((1<<count-1)<<(first%chunkBlockCount)), weight))
		first += count
	}
}

// RecordWrite is RecordRead, except that it ignores bulk writes, which predict no reads.
func (m *Map) RecordWrite(offset block.Offset, length int) {
	if length < bulkRequestSize {
		m.RecordRead(offset, length)
	}
}

func (m *Map) recordEntry(added entry) {
	current := m.table.Load()
	if !current.addEntry(added) {
		return
	}
	m.changeCount.Add(1)
	if setCount := len(current.sets); setCount < maxSetCount && int(current.entryCount.Load()) > getGrowthThreshold(setCount) && m.availableBytes.Load() > 0 {
		select {
		case m.growthSlot <- struct{}{}:
			go m.growTable(2 * setCount)
		default:
		}
	}
}

// getGrowthThreshold returns the entry count at which one set in a thousand has overflowed, if the chunks are random.
func getGrowthThreshold(setCount int) int { return setCount * wayCount * 5 / 16 }

// growTable releases growthSlot. The new table is visible before the copy, so that accesses during the copy are kept.
func (m *Map) growTable(setCount int) {
	defer func() { <-m.growthSlot }()
	previous := m.table.Load()
	if setCount <= len(previous.sets) {
		return
	}
	m.availableBytes.Add(int64(len(previous.sets)-setCount) * wayCount * entrySize)
	grown := &table{sets: make([]set, setCount)}
	m.table.Store(grown)
	for _, kept := range previous.listEntries() {
		grown.addEntry(kept)
	}
}

// addEntries merges stored entries into m. It must not run after Close.
func (m *Map) addEntries(entries []entry) {
	setCount := minSetCount
	for setCount < maxSetCount && len(entries) > getGrowthThreshold(setCount) && m.availableBytes.Load() > 0 {
		setCount *= 2
	}
	m.growthSlot <- struct{}{}
	m.growTable(setCount)
	for _, added := range entries {
		m.table.Load().addEntry(added)
	}
}

// addEntry reports whether the table has gained a block.
func (t *table) addEntry(added entry) bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	// Only the top bits of the product spread consecutive chunks evenly. Crowded sets would evict before the table grows.
	setIndex, _ := bits.Mul64(added.getChunk()*goldenRatio, uint64(len(t.sets)))
	ways := &t.sets[setIndex]
	victimWay, victim := 0, entry(ways[0].Load())
	for way := range ways {
		existing := entry(ways[way].Load())
		if existing != 0 && existing.getChunk() == added.getChunk() {
			// Only a repeated access adds heat, so a scan in small requests counts once.
			heat := max(existing.getHeat(), added.getHeat())
			if existing.getMask()&added.getMask() != 0 {
				heat = existing.getHeat() + added.getHeat()
			}
			if merged := newEntry(added.getChunk(), existing.getMask()|added.getMask(), heat); merged != existing {
				ways[way].Store(uint64(merged))
			}
			return added.getMask()&^existing.getMask() != 0
		}
		if existing.getHeat() < victim.getHeat() {
			victimWay, victim = way, existing
		}
	}
	if victim == 0 {
		t.entryCount.Add(1)
	} else if aged := &ways[rand.IntN(wayCount)]; added.getHeat() > bulkWeight {
		// Pressure from regular requests ages a set, so that a former working set leaves eventually.
		if value := aged.Load(); entry(value).getHeat() > bulkWeight {
			aged.CompareAndSwap(value, value-1)
		}
	}
	if victim.getHeat() > added.getHeat() {
		return false
	}
	ways[victimWay].Store(uint64(added))
	return true
}

func (t *table) listEntries() []entry {
	entries := make([]entry, 0, t.entryCount.Load())
	for index := range t.sets {
		for way := range wayCount {
			if value := t.sets[index][way].Load(); value != 0 {
				entries = append(entries, entry(value))
			}
		}
	}
	return entries
}
