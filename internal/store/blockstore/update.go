package blockstore

import (
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/block"
)

// entryUpdater changes index entries under their hash locks, after it has made their records durable.
type entryUpdater struct {
	*lifecycle
	packs       *packSet
	index       *blockIndex
	checkpoints *checkpointer
	appenders   *appenderSet

	hashLocks hashLocks
	// discardLog limits the log lines of a failing disk. The metrics count every copy.
	discardLog rate.Sometimes
}

// updateEntries locks hashes and calls update with their current entries.
func (u *entryUpdater) updateEntries(hashes []block.Hash, update func(current []indexEntry) error) error {
	if err := u.checkpoints.limitUnflushedChanges(); err != nil {
		return err
	}
	defer u.hashLocks.lock(hashes)()
	current, err := u.index.findEntries(hashes)
	if err != nil {
		return err
	}
	return update(current)
}

// commitChanges makes records[i] durable and then applies changes[i], pointing
// it at the record if that has a payload. The caller holds the hash locks.
func (u *entryUpdater) commitChanges(records []record, changes []indexChange, access reserveAccess) error {
	if len(records) == 0 {
		return nil
	}
	u.checkpoints.barrier.RLock()
	defer u.checkpoints.barrier.RUnlock()
	request := &appendRequest{records: records, access: access, done: make(chan struct{})}
	for i := range records {
		request.size += uint64(records[i].getSize())
		request.minimumPack = max(request.minimumPack, changes[i].before.location.pack)
	}
	locations, err := u.appenders.appendRecords(request)
	if err != nil {
		return err
	}
	for i := range records {
		if len(records[i].payload) > 0 {
			changes[i].after.location = locations[i]
		}
	}
	u.index.replayBytes.Add(request.size)
	u.index.applyChanges(changes)
	return nil
}

// discardEntries deletes the entries of lost copies and reports them. The caller holds the hash locks.
func (u *entryUpdater) discardEntries(entries []indexEntry) {
	if len(entries) == 0 {
		return
	}
	for _, entry := range entries {
		if p := u.packs.getPack(entry.location.pack); p != nil && p.disk != nil {
			p.disk.corruptCount.Add(1)
		} else {
			u.metrics.missingCopyCount.Add(1)
		}
	}
	u.recordLoss()
	u.index.deleteEntries(entries)
	u.recordLoss() // The checkpoint of a concurrent WriteSerial may lack the deletion.
	u.discardLog.Do(func() {
		u.config.Logger.Warn("discarded corrupt or missing copies", "count", len(entries), "first_hash", entries[0].Hash, "pack", entries[0].location.pack)
	})
	// One range for all entries would make repair compare every partition between them.
	for _, entry := range entries {
		u.reportLoss(entry.Hash)
	}
}

func (u *entryUpdater) reportLoss(hash block.Hash) {
	u.config.OnLoss(HashRange{GetPrefix(hash), GetPrefix(hash)})
}
