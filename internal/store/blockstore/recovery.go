package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// diskContents is what recovery finds on one disk.
type diskContents struct {
	packs              []*pack
	hasIndex, hasLabel bool
	// header is the maximum of label and the headers of packs.
	label, header fileHeader
}

// storeContents is what recovery finds on all readable disks.
type storeContents struct {
	packs      []*pack
	indexDisks []*disk
	labels     map[*disk]fileHeader
}

// recoverState brings the index up to date with the packs. It runs before any other use of the engine.
func (e *engine) recoverState(discardIndex bool) error {
	var metadata checkpointMetadata
	found, err := e.loadDisks()
	if err == nil {
		e.serial.loadOnce.Do(func() { e.serial.initial, e.serial.wasLeftOpen = readLowestSerial(e.disks) })
		e.limits = computeSpaceLimits(e.config, e.disks)
		metadata, err = e.openIndex(found.indexDisks, discardIndex)
	}
	if err == nil {
		err = e.matchPacks(found.packs, metadata.Packs)
	}
	if err != nil {
		return errors.Join(err, closePacks(found.packs))
	}
	// A removed or emptied disk may have had packs that are newer than the checkpoint.
	e.recoveredWithLoss = e.recoveredWithLoss || len(found.labels) < metadata.DiskCount
	for _, p := range e.listPacks() {
		if err := e.replayPack(p); err != nil {
			return err
		}
	}
	// Only a current index reveals a missing pack. A new store has neither a label nor a pack.
	e.recoveredWithLoss = e.recoveredWithLoss || len(found.labels)+len(found.packs) > 0 && e.isIndexOutdated(metadata)
	e.restoreStamps(metadata)
	e.isReplayed = true
	e.resumeSparePacks()
	err = e.retryWithReserveFiles(func() error { return e.writeCheckpoint(e.lifetime.Err) })
	notify.Send(e.reserveSignal)
	if err == nil {
		e.repairLabels(found.labels)
	} else if errors.Is(err, ErrFull) && e.minimumStamp == metadata.MinimumStamp {
		// The next recovery can repeat this one, so a full disk need not prevent reads.
		e.config.Logger.Warn("opened the block store without an index checkpoint", "error", err)
		return nil
	}
	return err
}

// verifyIndex reads every page of the index.
func (e *engine) verifyIndex() error {
	cursor, err := e.openCursor(AllHashes)
	if err != nil {
		return err
	}
	return e.consumeCursor(cursor, func(indexEntry) bool { return e.lifetime.Err() == nil })
}

// repairLabels writes the labels that are missing, corrupt or outdated. It follows the
// checkpoint, because a missing label is the only evidence of an emptied disk.
func (e *engine) repairLabels(found map[*disk]fileHeader) {
	for _, d := range e.disks {
		label, exists := found[d]
		d.hasLabel.Store(true)
		if exists && label == *e.label.Load() {
			continue
		}
		if err := d.writeLabel(*e.label.Load()); err != nil {
			d.hasLabel.Store(exists)
			e.config.Logger.Warn("disk label was not written", "error", e.recordWriteFailure(d, err))
		}
	}
}

// restoreStamps raises every stamp if a stamp record may be lost. Compaction discards
// stamp records, so packs with a new or outdated index give only lower bounds.
// A higher stamp is always safe: it postpones a deletion by one GC cycle.
func (e *engine) restoreStamps(metadata checkpointMetadata) {
	label := e.label.Load()
	label.merge(fileHeader{highestStamp: metadata.HighestStamp})
	e.checkpointNumber, e.minimumStamp = max(metadata.Number, label.checkpointNumber), metadata.MinimumStamp
	if (e.isIndexOutdated(metadata) || e.recoveredWithLoss) && !defect.IsEnabled(defect.RebuildLowersStamps) {
		e.minimumStamp = max(e.minimumStamp, label.highestStamp)
	}
}

func (e *engine) isIndexOutdated(metadata checkpointMetadata) bool {
	return metadata.Number < max(e.label.Load().checkpointNumber, 1)
}

func closePacks(packs []*pack) (err error) {
	for _, p := range packs {
		err = errors.Join(err, p.closeFile())
	}
	return err
}

// loadDisks opens all packs and reduces e.disks to the readable disks.
func (e *engine) loadDisks() (storeContents, error) {
	found := storeContents{labels: map[*disk]fileHeader{}}
	var readable []*disk
	var failures []error
	for _, d := range e.disks {
		var contents diskContents
		if err := contents.load(d); err != nil {
			err = errors.Join(err, closePacks(contents.packs))
			if !isDiskFault(err) {
				return found, fmt.Errorf("%s: %w", d.directory, err)
			}
			d.setReadFailure(err)
			e.config.Logger.Error("continuing without an unreadable disk", "directory", d.directory, "error", err)
			e.recoveredWithLoss = true
			failures = append(failures, fmt.Errorf("%s: %w", d.directory, err))
			continue
		}
		readable, found.packs = append(readable, d), append(found.packs, contents.packs...)
		if contents.hasLabel {
			found.labels[d] = contents.label
		}
		if contents.hasIndex {
			found.indexDisks = append(found.indexDisks, d)
		}
		e.label.Load().merge(contents.header)
	}
	if e.disks = readable; len(readable) == 0 {
		return found, fmt.Errorf("no disk is readable: %w", errors.Join(failures...))
	}
	return found, nil
}

func (c *diskContents) load(d *disk) error {
	if err := d.getReadFailure(); err != nil {
		return err
	}
	if err := d.lockDirectory(); err != nil {
		return err
	}
	var err error
	if c.label, err = d.readLabel(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	c.header, c.hasLabel = c.label, err == nil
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
	fileio.DisableReadahead(p.file)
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
func (e *engine) openIndex(indexDisks []*disk, discard bool) (checkpointMetadata, error) {
	if len(indexDisks) == 1 && !discard {
		e.indexDisk = indexDisks[0]
	} else {
		for _, d := range indexDisks {
			if err := errors.Join(d.fs.RemoveAll(d.getPath(indexName)), fileio.SyncDirectory(d.fs, d.directory)); err != nil {
				return checkpointMetadata{}, d.markUnreadable(err)
			}
		}
		e.indexDisk = e.rankDisks(0)[0]
	}
	path := e.indexDisk.getPath(indexName)
	index, metadata, err := hashindex.Open(hashindex.Config{
		FS: e.indexDisk.fs, Directory: path, OverflowDirectories: e.listOverflowDirectories(), SelectOverflow: e.selectOverflowDirectory,
	})
	switch {
	case err == nil:
		e.index = index
		return parseCheckpointMetadata(metadata)
	case errors.Is(err, hashindex.ErrUnknownVersion):
		err = fmt.Errorf("%w: %w", ErrUnknownVersion, err)
	case isDiskFault(err) && discard:
		err = e.indexDisk.markUnreadable(err)
	case isDiskFault(err) && !errors.Is(err, hashindex.ErrCorrupt):
		err = fmt.Errorf("%w: %w", errIndexFault, err)
	}
	return checkpointMetadata{}, fmt.Errorf("open %s: %w", path, err)
}

// matchPacks fills e.packs from the files that were found and the packs that the index references.
func (e *engine) matchPacks(found []*pack, indexed []indexedPack) error {
	var lastIndexedID packID
	for _, p := range indexed {
		e.addPack(&pack{id: p.ID, salt: p.Salt, state: packState{p.IndexedSize, p.ReferencedSize, Totals{p.BlockCount, p.ContentBytes, p.StoredBytes}}})
		lastIndexedID = max(lastIndexedID, p.ID)
	}
	lastID := lastIndexedID
	for _, p := range found {
		lastID = max(lastID, p.id)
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
			if err := errors.Join(p.disk.fs.Rename(oldPath, p.getPath()), fileio.SyncDirectory(p.disk.fs, p.disk.directory)); err != nil {
				return p.disk.markUnreadable(err)
			}
		}
		e.addPack(p)
	}
	e.appenders = newAppenderSet(e, lastID)
	e.findTruncatedPacks()
	return nil
}

// findTruncatedPacks fills e.truncatedSizes. If such a pack returns after some of
// its entries were discarded, it is replayed from its start.
func (e *engine) findTruncatedPacks() {
	for _, p := range e.packs {
		if size := p.size.Load(); p.disk == nil || size < max(p.state.indexedSize, p.state.referencedSize) {
			e.truncatedSizes[p.id] = size
			e.recoveredWithLoss = e.recoveredWithLoss || p.state.live.BlockCount > 0
			p.state.indexedSize = 0
		}
	}
}

// replayPack adds the records after the pack's checkpoint to the index.
func (e *engine) replayPack(p *pack) error {
	scanner := newPackScanner(p, p.state.indexedSize)
	if scanner.isDone() {
		return nil
	}
	// After a process crash the page cache holds unsynced records, and after a
	// failed sync it holds clean pages that never reached the disk.
	if err := errors.Join(p.file.Sync(), fileio.SyncDirectory(p.disk.fs, p.disk.directory)); err != nil {
		return p.disk.markUnreadable(err)
	}
	fileio.EvictRange(p.file, 0, 0)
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
	if scanner.unreadableOffset != 0 {
		e.skippedSectors[p], e.recoveredWithLoss = scanner.unreadableOffset, true
		return nil // The next recovery replays the same range.
	}
	p.state.indexedSize = p.size.Load() // An interrupted rebuild continues after this pack.
	return nil
}

// replayRecords is idempotent: it keeps the highest stamp and the last intact copy of each block.
func (e *engine) replayRecords(records []scannedRecord) error {
	entries, err := e.findEntries(collectHashes(records, func(r *scannedRecord) block.Hash { return r.hash }))
	if err != nil {
		return err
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
	e.applyChanges(changes)
	return e.limitUnflushedChanges()
}
