package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/defect"
)

// diskContents is what recovery finds on one disk.
type diskContents struct {
	packs    []*pack
	hasIndex bool
	header   fileHeader
}

// recoverState brings the index up to date with the packs. It runs before any other use of the engine.
func (e *engine) recoverState(discardIndex bool) error {
	found, indexDisks, err := e.loadDisks()
	if err == nil {
		e.limits = computeSpaceLimits(e.config, e.disks)
		err = e.openIndex(indexDisks, discardIndex)
	}
	if err == nil {
		err = e.matchPacks(found)
	}
	if err != nil {
		return errors.Join(err, closePacks(found))
	}
	for _, p := range e.listPacks() {
		if err := e.replayPack(p); err != nil {
			return err
		}
	}
	if err := e.restoreStamps(); err != nil {
		return err
	}
	err = e.writeCheckpoint(e.lifetime)
	e.isRecovered = err == nil
	return err
}

// restoreStamps raises every stamp if a stamp record may be lost. Compaction discards
// stamp records, so packs with a new or outdated index give only lower bounds.
// A higher stamp is always safe: it postpones a deletion by one GC cycle.
func (e *engine) restoreStamps() error {
	header, err := e.index.readHeader()
	if err != nil {
		return err
	}
	label := e.label.Load()
	isOutdated := header.checkpointNumber < max(label.checkpointNumber, 1)
	e.checkpointNumber, e.minimumStamp = max(header.checkpointNumber, label.checkpointNumber), header.minimumStamp
	if (isOutdated || e.recoveredWithLoss) && !defect.IsEnabled(defect.RebuildLowersStamps) {
		e.minimumStamp = max(e.minimumStamp, label.highestStamp)
	}
	e.index.setMinimumStamp(e.minimumStamp)
	return nil
}

func closePacks(packs []*pack) (err error) {
	for _, p := range packs {
		err = errors.Join(err, p.closeFile())
	}
	return err
}

// loadDisks opens all packs and reduces e.disks to the readable disks.
func (e *engine) loadDisks() (packs []*pack, indexDisks []*disk, err error) {
	var readable []*disk
	var failures []error
	for _, d := range e.disks {
		var contents diskContents
		if err := contents.load(d); err != nil {
			err = errors.Join(err, closePacks(contents.packs))
			if !isDiskFault(err) {
				return packs, nil, fmt.Errorf("%s: %w", d.directory, err)
			}
			d.setReadFailure(err)
			e.config.Logger.Error("continuing without an unreadable disk", "directory", d.directory, "error", err)
			e.recoveredWithLoss = true
			failures = append(failures, fmt.Errorf("%s: %w", d.directory, err))
			continue
		}
		readable, packs = append(readable, d), append(packs, contents.packs...)
		if contents.hasIndex {
			indexDisks = append(indexDisks, d)
		}
		e.label.Load().merge(contents.header)
	}
	if e.disks = readable; len(readable) == 0 {
		return nil, nil, fmt.Errorf("no disk is readable: %w", errors.Join(failures...))
	}
	return packs, indexDisks, nil
}

func (c *diskContents) load(d *disk) error {
	if err := d.getReadFailure(); err != nil {
		return err
	}
	if err := d.lockDirectory(); err != nil {
		return err
	}
	var err error
	if c.header, err = d.readLabel(); errors.Is(err, fs.ErrNotExist) {
		err = d.writeLabel(fileHeader{})
	}
	if err != nil {
		return err
	}
	names, err := d.fs.List(d.directory)
	if err != nil {
		return err
	}
	c.hasIndex = slices.Contains(names, indexName)
	for _, name := range names {
		if identifier, salt, ok := parsePackName(name); ok {
			if err := c.openPack(&pack{id: identifier, salt: salt, disk: d}); err != nil {
				return fmt.Errorf("pack %s: %w", name, err)
			}
		}
	}
	return nil
}

func (c *diskContents) openPack(p *pack) (err error) {
	if p.file, err = p.disk.fs.Open(p.getPath()); err != nil {
		return err
	}
	c.packs = append(c.packs, p)
	disableReadahead(p.file)
	information, err := p.file.Stat()
	if err != nil {
		return err
	}
	p.size.Store(uint32(information.Size()))
	// An unreadable first sector loses only the records in it.
	header, err := readFileHeader(p.file)
	if errors.Is(err, ErrUnknownVersion) {
		return err
	}
	c.header.merge(header)
	return nil
}

// openIndex opens the existing index, or creates one. Two indexes mean that a
// failed disk has returned; neither is then known to be the newer one.
func (e *engine) openIndex(indexDisks []*disk, discard bool) error {
	if len(indexDisks) == 1 && !discard {
		e.indexDisk = indexDisks[0]
	} else {
		for _, d := range indexDisks {
			if err := errors.Join(d.fs.RemoveAll(d.getPath(indexName)), syncDirectory(d.fs, d.directory)); err != nil {
				return d.markUnreadable(err)
			}
		}
		e.indexDisk = e.rankDisks()[0]
	}
	index, err := openPebbleIndex(e.indexDisk, e.limits.indexCacheBytes, e.config.Logger, e.failIndex)
	if err != nil && discard && isDiskFault(err) {
		return fmt.Errorf("create hash index: %w", e.indexDisk.markUnreadable(err))
	} else if err != nil {
		return fmt.Errorf("open %s: %w", e.indexDisk.getPath(indexName), err)
	}
	e.index = index
	return nil
}

// matchPacks fills e.packs from the files that were found and the packs that the index references.
func (e *engine) matchPacks(found []*pack) error {
	indexed, err := e.index.listPacks()
	if err != nil {
		return e.checkIndexError(err)
	}
	var lastIndexedID packID
	for _, p := range indexed {
		e.addPack(&pack{id: p.id, salt: p.salt, state: p.state})
		lastIndexedID = max(lastIndexedID, p.id)
	}
	lastID := lastIndexedID
	for _, p := range found {
		lastID, p.disk.lastPackID = max(lastID, p.id), max(p.disk.lastPackID, p.id)
	}
	for _, p := range found {
		known := e.getPack(p.id)
		if known != nil && known.salt == p.salt && known.disk == nil {
			p.state = known.state
			e.addPack(p)
			continue
		}
		if p.id <= lastIndexedID {
			// The pack was on a disk that was missing, and the index has forgotten its stamps.
			e.recoveredWithLoss = true
		}
		if known != nil {
			oldPath := p.getPath()
			lastID++
			p.id = lastID
			if err := errors.Join(p.disk.fs.Rename(oldPath, p.getPath()), syncDirectory(p.disk.fs, p.disk.directory)); err != nil {
				return p.disk.markUnreadable(err)
			}
		}
		e.addPack(p)
	}
	e.appender.lastPackID = lastID
	return e.findTruncatedPacks()
}

// findTruncatedPacks fills e.truncatedSizes. If such a pack returns after some of
// its entries were discarded, it is replayed from its start.
func (e *engine) findTruncatedPacks() error {
	var batch indexBatch
	for _, p := range e.packs {
		if size := p.size.Load(); p.disk == nil || size < max(p.state.indexedSize, p.state.referencedSize) {
			e.truncatedSizes[p.id] = size
			e.recoveredWithLoss = e.recoveredWithLoss || p.state.live.BlockCount > 0
			p.state.indexedSize = 0
			batch.packs = append(batch.packs, indexedPack{p.id, p.salt, p.state})
		}
	}
	return e.checkIndexError(e.index.apply(batch))
}

// countLostBlocks returns an upper bound on the entries that lie outside their packs.
func (e *engine) countLostBlocks() (count uint64) {
	for identifier := range e.truncatedSizes {
		count += e.getPack(identifier).state.live.BlockCount
	}
	return count
}

// replayPack adds the records after the pack's checkpoint to the index.
func (e *engine) replayPack(p *pack) error {
	scanner := newPackScanner(p, p.state.indexedSize)
	if scanner.isDone() {
		return nil
	}
	// After a process crash the page cache holds unsynced records, and after a
	// failed sync it holds clean pages that never reached the disk.
	if err := errors.Join(p.file.Sync(), syncDirectory(p.disk.fs, p.disk.directory)); err != nil {
		return p.disk.markUnreadable(err)
	}
	evictPages(p.file)
	for !scanner.isDone() {
		records, err := scanner.readChunk()
		if err == nil {
			err = e.replayRecords(records)
		}
		if err := errors.Join(err, context.Cause(e.lifetime)); err != nil {
			return err
		}
	}
	if scanner.skippedBytes > 0 {
		e.config.Logger.Warn("skipped torn or corrupt records", "pack", p.getPath(), "bytes", scanner.skippedBytes)
		e.recoveredWithLoss = true
	}
	return nil
}

// replayRecords is idempotent: it keeps the highest stamp and the last intact copy of each block.
func (e *engine) replayRecords(records []scannedRecord) error {
	entries, err := e.index.getMany(collectHashes(records, func(r *scannedRecord) block.Hash { return r.hash }))
	if err != nil {
		return e.checkIndexError(err)
	}
	latest := make(map[block.Hash]indexEntry, len(records))
	changes := make([]indexChange, 0, len(records))
	for i, r := range records {
		before, isRepeated := latest[r.hash]
		if !isRepeated {
			before = entries[i]
		}
		after := before
		if len(r.payload) > 0 {
			if described, err := describeBlock(r.hash, r.payload); err == nil && r.isPayloadIntact() {
				after = indexEntry{Entry: described, location: r.location}
			} else {
				e.recoveredWithLoss = true
			}
		}
		e.label.Load().merge(fileHeader{highestStamp: r.stamp})
		if after.Stamp = max(before.Stamp, r.stamp); after.exists() && after != before {
			latest[r.hash] = after
			changes = append(changes, indexChange{before, after})
		}
	}
	return e.applyChanges(changes)
}
