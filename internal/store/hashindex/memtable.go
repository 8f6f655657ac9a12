package hashindex

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	chainBits       = 12
	chainShift      = 64 - chainBits
	entriesPerChunk = 256
	// bucketCount is about the number of entries at which the owner freezes a memtable.
	bucketCount = 1 << 17
)

// entryNumber counts the entries of a memtable from 1. Zero ends a chain.
type entryNumber uint32

type memtableEntry struct {
	Entry
	previous, previousInBucket entryNumber
}

// memtable is an append-only log of changes, so a count of entries is a snapshot.
// An insert does no ordering work: it links the entry into the chain of its top
// hash bits, and an iterator sorts one chain at a time.
type memtable struct {
	mutex      sync.RWMutex
	count      entryNumber
	chunks     []*[entriesPerChunk]memtableEntry
	chainHeads [1 << chainBits]entryNumber
	// bucketHeads starts the lists of a hash table, newest entry first. It is nil while count is zero.
	bucketHeads *[bucketCount]entryNumber
}

var bucketSeed = maphash.MakeSeed()

// getBucket is seeded, because the hashes of one node share prefixes, and a client can choose further bits.
func getBucket(hash *block.Hash) uint64 { return maphash.Bytes(bucketSeed, hash[:]) % bucketCount }

func newMemtable() *memtable { return &memtable{} }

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
	if m.bucketHeads == nil {
		m.bucketHeads = new([bucketCount]entryNumber)
	}
	for i := range changes {
		if m.count%entriesPerChunk == 0 {
			m.chunks = append(m.chunks, new([entriesPerChunk]memtableEntry))
		}
		m.count++
		entry := &changes[i].Entry
		head, bucketHead := &m.chainHeads[getPrefix(&entry.Hash)>>chainShift], &m.bucketHeads[getBucket(&entry.Hash)]
		*m.getEntry(m.count) = memtableEntry{*entry, *head, *bucketHead}
		*head, *bucketHead = m.count, m.count
	}
}

// findEntries sets entries[i] for each i of pending whose hash it has, and returns the other indexes.
func (m *memtable) findEntries(hashes []block.Hash, entries []Entry, pending []int) []int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.count == 0 {
		return pending
	}
	return slices.DeleteFunc(pending, func(i int) bool {
		for number := m.bucketHeads[getBucket(&hashes[i])]; number != 0; {
			entry := m.getEntry(number)
			if entry.Hash == hashes[i] {
				entries[i] = entry.Entry
				return true
			}
			number = entry.previousInBucket
		}
		return false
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
