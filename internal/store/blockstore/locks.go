package blockstore

import (
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
)

// hashLocks locks sets of hashes. Batches that share no hash prefix run in
// parallel, and the others in order of arrival, so there is no deadlock or starvation.
type hashLocks struct {
	mutex sync.Mutex
	// lastHolders has, for each locked prefix, the channel that its last holder closes.
	lastHolders map[uint64]chan struct{}
}

func (l *hashLocks) lock(hashes []block.Hash) (unlock func()) {
	released := make(chan struct{})
	var predecessors []chan struct{}
	l.mutex.Lock()
	for _, hash := range hashes {
		prefix := GetPrefix(hash)
		if holder := l.lastHolders[prefix]; holder != nil && holder != released {
			predecessors = append(predecessors, holder)
		}
		l.lastHolders[prefix] = released
	}
	l.mutex.Unlock()
	for _, predecessor := range predecessors {
		<-predecessor
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, hash := range hashes {
			if prefix := GetPrefix(hash); l.lastHolders[prefix] == released {
				delete(l.lastHolders, prefix)
			}
		}
		close(released)
	}
}

func collectHashes[T any](items []T, getHash func(*T) block.Hash) []block.Hash {
	hashes := make([]block.Hash, len(items))
	for i := range items {
		hashes[i] = getHash(&items[i])
	}
	return hashes
}
