package blockstore

import (
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/defect"
)

// copyReader reads and verifies stored copies, and discards the corrupt ones.
type copyReader struct {
	*lifecycle
	disks      *diskSet
	packs      *packSet
	index      *blockIndex
	updater    *entryUpdater
	unreadable *unreadableCopies
}

// Verify checks a copy against its hash, and discards it if it is corrupt.
func (s *Store) Verify(hash block.Hash) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	if err = e.reader.verifyBlock(hash); err == nil || errors.Is(err, ErrNotFound) {
		e.reader.unreadable.removeCopy(hash)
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
	entry, err := e.index.findEntry(hash)
	return entry.Entry, err
}

func (r *copyReader) verifyBlock(hash block.Hash) error {
	return r.readBlock(hash, func(payload block.Encoded) error { return verifyPayload(hash, payload) })
}

func verifyPayload(hash block.Hash, payload block.Encoded) error {
	buffer := bufferpool.Get(block.MaxPageSize)
	defer buffer.Release()
	_, err := block.Block{Hash: hash, Encoded: payload}.AppendVerifiedContent(buffer.Bytes[:0])
	return err
}

// readBlock passes the block's payload to use. It takes no hash lock unless it discards a corrupt copy.
func (r *copyReader) readBlock(hash block.Hash, use func(block.Encoded) error) error {
	for {
		entry, err := r.index.findEntry(hash)
		if err != nil {
			return err
		}
		readError := r.readPayload(&entry, use)
		if errors.Is(readError, errPackRemoved) && !defect.IsEnabled(defect.SkipRelocatedRead) {
			continue // Compaction moved the block after findEntry.
		}
		if !errors.Is(readError, block.ErrCorrupt) {
			return readError
		}
		isReplaced := false
		err = r.updater.updateEntries([]block.Hash{hash}, func(current []indexEntry) error {
			if isReplaced = current[0].location != entry.location; !isReplaced {
				r.updater.discardEntries(current)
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
func (r *copyReader) readPayload(entry *indexEntry, use func(block.Encoded) error) error {
	if !r.packs.isPresent(entry) {
		return fmt.Errorf("%w: pack %08x is missing or truncated", block.ErrCorrupt, entry.location.pack)
	}
	p, offset := r.packs.getPack(entry.location.pack), entry.location.offset
	if p == nil {
		return errPackRemoved
	}
	buffer := bufferpool.Get(int(entry.getRecordEnd() - offset))
	defer buffer.Release()
	data := buffer.Bytes
	err := p.readAt(data, offset)
	if err != nil && !errors.Is(err, errPackRemoved) {
		if err := r.disks.probeDisk(p.disk); err != nil {
			return err
		}
		if err = p.readAt(data, offset); err != nil && !errors.Is(err, errPackRemoved) && isDiskFault(err) {
			return r.recordFailedRead(p, entry, err)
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
