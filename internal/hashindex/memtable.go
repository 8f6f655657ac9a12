package hashindex

import (
	"cmp"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/block"
)

const (
	chainBits       = 12
	chainShift      = 64 - chainBits
	entriesPerChunk = 256
)

// entryNumber counts the entries of a memtable from 1. Zero ends a chain.
type entryNumber uint32

type memtableEntry struct {
	Entry
	previous entryNumber
}

// memtable is an append-only log of changes, so a count of entries is a snapshot.
// An insert does no ordering work: it links the entry into the chain of its top
// hash bits, and an iterator sorts one chain at a time.
type memtable struct {
	mutex      sync.RWMutex
	count      entryNumber
	chunks     []*[entriesPerChunk]memtableEntry
	latest     map[block.Hash]entryNumber
	chainHeads [1 << chainBits]entryNumber
}

func newMemtable() *memtable { return &memtable{latest: map[block.Hash]entryNumber{}} }

func (m *memtable) getEntry(number entryNumber) *memtableEntry {
	return &m.chunks[(number-1)/entriesPerChunk][(number-1)%entriesPerChunk]
}

func (m *memtable) getCount() entryNumber {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.count
}

func (m *memtable) appendChanges(changes []Change) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := range changes {
		if m.count%entriesPerChunk == 0 {
			m.chunks = append(m.chunks, new([entriesPerChunk]memtableEntry))
		}
		m.count++
		entry := &changes[i].Entry
		head := &m.chainHeads[getPrefix(&entry.Hash)>>chainShift]
		*m.getEntry(m.count) = memtableEntry{*entry, *head}
		*head, m.latest[entry.Hash] = m.count, m.count
	}
}

// findEntries sets entries[i] for each i of pending whose hash it has, and returns the other indexes.
func (m *memtable) findEntries(hashes []block.Hash, entries []Entry, pending []int) []int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.DeleteFunc(pending, func(i int) bool {
		number, found := m.latest[hashes[i]]
		if found {
			entries[i] = m.getEntry(number).Entry
		}
		return found
	})
}

type sortKey struct {
	prefix uint64
	number entryNumber
	entry  *Entry
}

type memtableIterator struct {
	table     *memtable
	snapshot  entryNumber
	bounds    Range
	nextChain uint64
	// sorted has the rest of the current chain in descending order.
	sorted []sortKey
}

func (m *memtable) newIterator(bounds Range) *memtableIterator {
	return &memtableIterator{table: m, snapshot: m.getCount(), bounds: bounds, nextChain: bounds.First >> chainShift}
}

func (it *memtableIterator) readNext(entry *Entry) (bool, error) {
	if len(it.sorted) == 0 {
		if it.loadChain(); len(it.sorted) == 0 {
			return false, nil
		}
	}
	last := len(it.sorted) - 1
	*entry, it.sorted = *it.sorted[last].entry, it.sorted[:last]
	return true, nil
}

// loadChain sorts the next chain that has visible entries, and keeps the newest entry of each hash.
func (it *memtableIterator) loadChain() {
	it.table.mutex.RLock()
	for ; len(it.sorted) == 0 && it.nextChain <= it.bounds.Last>>chainShift; it.nextChain++ {
		for number := it.table.chainHeads[it.nextChain]; number != 0; {
			entry := it.table.getEntry(number)
			if prefix := getPrefix(&entry.Hash); number <= it.snapshot && it.bounds.contains(prefix) {
				it.sorted = append(it.sorted, sortKey{prefix, number, &entry.Entry})
			}
			number = entry.previous
		}
	}
	it.table.mutex.RUnlock()
	slices.SortFunc(it.sorted, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(b.prefix, a.prefix)
		}
		return cmp.Or(b.entry.Hash.Compare(a.entry.Hash), cmp.Compare(b.number, a.number))
	})
	it.sorted = slices.CompactFunc(it.sorted, func(a, b sortKey) bool { return a.prefix == b.prefix && a.entry.Hash == b.entry.Hash })
}

func (it *memtableIterator) close() { it.sorted = nil }
