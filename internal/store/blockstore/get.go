package blockstore

import (
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/defect"
)

// Verify checks a copy against its hash, and discards it if it is corrupt.
func (s *Store) Verify(hash block.Hash) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	if err = e.verifyBlock(hash); err == nil || errors.Is(err, ErrNotFound) {
		e.unreadable.removeCopy(hash)
	}
	return err
}

// GetEntry reads only the index.
func (s *Store) GetEntry(hash block.Hash) (Entry, error) {
	e, err := s.acquireEngine()
	if err != nil {
		return Entry{}, err
	}
	defer e.release()
	entry, err := e.findEntry(hash)
	return entry.Entry, err
}

func (e *engine) verifyBlock(hash block.Hash) error {
	return e.readBlock(hash, func(payload block.Encoded) error { return verifyPayload(hash, payload) })
}

func verifyPayload(hash block.Hash, payload block.Encoded) error {
	buffer := bufferpool.Get(block.MaxPageSize)
	defer buffer.Release()
	_, err := block.Block{Hash: hash, Encoded: payload}.AppendVerifiedContent(buffer.Bytes[:0])
	return err
}

// readBlock passes the block's payload to use. It takes no hash lock unless it discards a corrupt copy.
func (e *engine) readBlock(hash block.Hash, use func(block.Encoded) error) error {
	for {
		entry, err := e.findEntry(hash)
		if err != nil {
			return err
		}
		readError := e.readPayload(&entry, use)
		if errors.Is(readError, errPackRemoved) && !defect.IsEnabled(defect.SkipRelocatedRead) {
			continue // Compaction moved the block after findEntry.
		}
		if !errors.Is(readError, block.ErrCorrupt) {
			return readError
		}
		isReplaced := false
		err = e.updateEntries([]block.Hash{hash}, func(current []indexEntry) error {
			if isReplaced = current[0].location != entry.location; !isReplaced {
				e.discardEntries(current)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if !isReplaced {
			return fmt.Errorf("%w: %w", ErrNotFound, readError)
		}
	}
}

// readPayload reads the record of entry with one read, and passes its payload to
// use. It returns block.ErrCorrupt for a bad record on a disk that still works.
func (e *engine) readPayload(entry *indexEntry, use func(block.Encoded) error) error {
	if !e.isPresent(entry) {
		return fmt.Errorf("%w: pack %08x is missing or truncated", block.ErrCorrupt, entry.location.pack)
	}
	p, offset := e.getPack(entry.location.pack), entry.location.offset
	if p == nil {
		return errPackRemoved
	}
	buffer := bufferpool.Get(int(entry.getRecordEnd() - offset))
	defer buffer.Release()
	data := buffer.Bytes
	err := p.readAt(data, offset)
	if err != nil && !errors.Is(err, errPackRemoved) {
		if err := e.probeDisk(p.disk); err != nil {
			return err
		}
		if err = p.readAt(data, offset); err != nil && !errors.Is(err, errPackRemoved) && isDiskFault(err) {
			return e.recordFailedRead(p, entry, err)
		}
	}
	if err != nil {
		return err
	}
	payload := p.extractPayload(entry, data, nil)
	if payload == nil {
		return fmt.Errorf("%w: checksum mismatch in %s at offset %d", block.ErrCorrupt, p.getPath(), offset)
	}
	return use(payload)
}

// extractPayload returns nil unless data is the intact record of entry. A page has no
// checksum beside it, so only its hash can verify it. It is encoded into scratch.
func (p *pack) extractPayload(entry *indexEntry, data, scratch []byte) block.Encoded {
	if entry.location.isPage {
		return block.AppendRaw(scratch[:0], data)
	}
	parsed, result := parseRecord(data, p.salt, entry.location.offset)
	if result != recordParsed || parsed.hash != entry.Hash || parsed.getSize() != len(data) || !parsed.isPayloadIntact() {
		return nil
	}
	return parsed.payload
}

// discardEntries deletes the entries of lost copies and reports them. The caller holds the hash locks.
func (e *engine) discardEntries(entries []indexEntry) {
	if len(entries) == 0 {
		return
	}
	for _, entry := range entries {
		if p := e.getPack(entry.location.pack); p != nil && p.disk != nil {
			p.disk.corruptCount.Add(1)
		} else {
			e.metrics.missingCopyCount.Add(1)
		}
	}
	e.recordLoss()
	e.deleteEntries(entries)
	e.recordLoss() // The checkpoint of a concurrent WriteSerial may lack the deletion.
	e.discardLog.Do(func() {
		e.config.Logger.Warn("discarded corrupt or missing copies", "count", len(entries), "first_hash", entries[0].Hash, "pack", entries[0].location.pack)
	})
	// One range for all entries would make repair compare every partition between them.
	for _, entry := range entries {
		e.reportLoss(entry.Hash)
	}
}

func (e *engine) reportLoss(hash block.Hash) {
	e.config.OnLoss(HashRange{GetPrefix(hash), GetPrefix(hash)})
}
