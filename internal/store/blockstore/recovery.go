package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// maxConcurrentPackOpens applies to each disk. One of 5 TB has 20,000 packs, and each open reads an inode and a header.
const maxConcurrentPackOpens = 32

// recovery builds the state of a new engine from its disks.
type recovery struct {
	*engine
	serial *serialState
}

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
func (r *recovery) recoverState(discardIndex bool) error {
	var metadata checkpointMetadata
	found, err := r.loadDisks()
	if err == nil {
		r.serial.loadOnce.Do(func() { r.serial.initial, r.serial.wasLeftOpen = readLowestSerial(r.disks.readable) })
		r.space.limits = computeSpaceLimits(r.config, r.disks.readable)
		metadata, err = r.openIndex(found.indexDisks, discardIndex)
	}
	if err == nil {
		err = r.matchPacks(found.packs, metadata.Packs)
	}
	if err != nil {
		return errors.Join(err, closePacks(found.packs))
	}
	// A removed or emptied disk may have had packs that are newer than the checkpoint.
	r.checkpoints.recoveredWithLoss = r.checkpoints.recoveredWithLoss || len(found.labels) < metadata.DiskCount
	if r.index.minimumStamp = metadata.MinimumStamp; len(r.packs.truncatedSizes) == 0 {
		if err := r.index.loadSummaries(metadata.summaries); err != nil {
			return err
		}
	}
	for _, p := range r.packs.listPacks() {
		if err := r.replayPack(p); err != nil {
			return err
		}
	}
	// Only a current index reveals a missing pack. A new store has neither a label nor a pack.
	r.checkpoints.recoveredWithLoss = r.checkpoints.recoveredWithLoss || len(found.labels)+len(found.packs) > 0 && r.isIndexOutdated(metadata)
	r.restoreStamps(metadata)
	r.checkpoints.isReplayed = true
	r.resumeSparePacks()
	err = r.reserves.retryWithReserveFiles(func() error { return r.checkpoints.writeCheckpoint(r.lifetime.Err) })
	notify.Send(r.reserves.resizeSignal)
	if err == nil {
		r.disks.repairLabels(found.labels)
	} else if errors.Is(err, ErrFull) && r.index.minimumStamp == metadata.MinimumStamp {
		// The next recovery can repeat this one, so a full disk need not prevent reads.
		r.config.Logger.Warn("opened the block store without an index checkpoint", "error", err)
		return nil
	}
	return err
}

// restoreStamps raises every stamp if a stamp record may be lost. Compaction discards
// stamp records, so packs with a new or outdated index give only lower bounds.
// A higher stamp is always safe: it postpones a deletion by one GC cycle.
func (r *recovery) restoreStamps(metadata checkpointMetadata) {
	label := r.disks.label.Load()
	label.merge(fileHeader{highestStamp: metadata.HighestStamp})
	r.checkpoints.number = max(metadata.Number, label.checkpointNumber)
	if (r.isIndexOutdated(metadata) || r.checkpoints.recoveredWithLoss) && !defect.IsEnabled(defect.RebuildLowersStamps) {
		r.index.minimumStamp = max(r.index.minimumStamp, label.highestStamp)
	}
	if r.index.minimumStamp != metadata.MinimumStamp { // The summaries cover the stamps.
		clear(r.index.summaries.groups[:])
		clear(r.index.recent[:])
	}
}

func (r *recovery) isIndexOutdated(metadata checkpointMetadata) bool {
	return metadata.Number < max(r.disks.label.Load().checkpointNumber, 1)
}

func closePacks(packs []*pack) (err error) {
	for _, p := range packs {
		err = errors.Join(err, p.closeFile())
	}
	return err
}

// loadDisks opens all packs and removes the unreadable disks from r.disks.
func (r *recovery) loadDisks() (storeContents, error) {
	found := storeContents{labels: map[*disk]fileHeader{}}
	var readable []*disk
	var failures []error
	for _, d := range r.disks.readable {
		var contents diskContents
		if err := contents.load(d); err != nil {
			err = errors.Join(err, closePacks(contents.packs))
			if !isDiskFault(err) {
				return found, fmt.Errorf("%s: %w", d.directory, err)
			}
			d.setReadFailure(err)
			r.config.Logger.Error("continuing without an unreadable disk", "directory", d.directory, "error", err)
			r.checkpoints.recoveredWithLoss = true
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
		r.disks.label.Load().merge(contents.header)
	}
	if r.disks.readable = readable; len(readable) == 0 {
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
	var opens errgroup.Group
	var headerMutex sync.Mutex
	opens.SetLimit(maxConcurrentPackOpens)
	for _, name := range names {
		identifier, salt, isPack := parsePackName(name)
		if !isPack {
			continue
		}
		p := &pack{id: identifier, salt: salt, disk: d}
		c.packs = append(c.packs, p)
		opens.Go(func() error {
			header, err := p.openFile()
			if err != nil {
				return fmt.Errorf("pack %s: %w", name, err)
			}
			headerMutex.Lock()
			defer headerMutex.Unlock()
			c.header.merge(header)
			return nil
		})
	}
	return opens.Wait()
}

// openFile opens an existing pack. The caller closes it after an error too.
func (p *pack) openFile() (fileHeader, error) {
	file, err := p.disk.fs.Open(p.getPath())
	if err != nil {
		return fileHeader{}, err
	}
	p.file = file
	fileio.DisableReadahead(file)
	information, err := file.Stat()
	if err != nil {
		return fileHeader{}, err
	}
	p.size.Store(uint32(information.Size()))
	// An unreadable first sector loses only the records in it.
	header, err := readFileHeader(file)
	if errors.Is(err, ErrUnknownVersion) {
		return header, err
	}
	return header, nil
}

// openIndex opens the existing index, or creates one. Two indexes mean that a
// failed disk has returned; neither is then known to be the newer one.
func (r *recovery) openIndex(indexDisks []*disk, discard bool) (checkpointMetadata, error) {
	if len(indexDisks) == 1 && !discard {
		r.index.disk = indexDisks[0]
	} else {
		for _, d := range indexDisks {
			if err := errors.Join(d.fs.RemoveAll(d.getPath(indexName)), fileio.SyncDirectory(d.fs, d.directory)); err != nil {
				return checkpointMetadata{}, d.markUnreadable(err)
			}
		}
		r.index.disk = r.disks.rankDisks(0)[0]
	}
	path := r.index.disk.getPath(indexName)
	index, metadata, err := hashindex.Open(hashindex.Config{
		FS: r.index.disk.fs, Directory: path, OverflowDirectories: r.index.listOverflowDirectories(), SelectOverflow: r.index.selectOverflowDirectory,
	})
	switch {
	case err == nil:
		r.index.table = index
		return parseCheckpointMetadata(metadata)
	case errors.Is(err, hashindex.ErrUnknownVersion):
		err = fmt.Errorf("%w: %w", ErrUnknownVersion, err)
	case isDiskFault(err) && discard:
		err = r.index.disk.markUnreadable(err)
	case isDiskFault(err) && !errors.Is(err, hashindex.ErrCorrupt):
		err = fmt.Errorf("%w: %w", errIndexFault, err)
	}
	return checkpointMetadata{}, fmt.Errorf("open %s: %w", path, err)
}

// matchPacks fills r.packs.byID from the files that were found and the packs that the index references.
func (r *recovery) matchPacks(found []*pack, indexed []indexedPack) error {
	var lastIndexedID packID
	for _, p := range indexed {
		r.packs.addPack(&pack{id: p.ID, salt: p.Salt, state: packState{p.IndexedSize, p.ReferencedSize, Totals{p.BlockCount, p.ContentBytes, p.StoredBytes}}})
		lastIndexedID = max(lastIndexedID, p.ID)
	}
	lastID := lastIndexedID
	for _, p := range found {
		lastID = max(lastID, p.id)
	}
	for _, p := range found {
		known := r.packs.getPack(p.id)
		if known != nil && known.salt == p.salt && known.disk == nil {
			p.state = known.state
			r.packs.addPack(p)
			continue
		}
		if p.id <= lastIndexedID {
			// The pack was on a disk that was missing, and the index has forgotten its stamps.
			r.checkpoints.recoveredWithLoss = true
		}
		if known != nil {
			oldPath := p.getPath()
			lastID++
			p.id = lastID
			if err := errors.Join(p.disk.fs.Rename(oldPath, p.getPath()), fileio.SyncDirectory(p.disk.fs, p.disk.directory)); err != nil {
				return p.disk.markUnreadable(err)
			}
		}
		r.packs.addPack(p)
	}
	r.appenders.createAppenders(lastID)
	r.findTruncatedPacks()
	return nil
}

// findTruncatedPacks fills r.packs.truncatedSizes. If such a pack returns after some of
// its entries were discarded, it is replayed from its start.
func (r *recovery) findTruncatedPacks() {
	for _, p := range r.packs.byID {
		if size := p.size.Load(); p.disk == nil || size < max(p.state.indexedSize, p.state.referencedSize) {
			r.packs.truncatedSizes[p.id] = size
			r.checkpoints.recoveredWithLoss = r.checkpoints.recoveredWithLoss || p.state.live.BlockCount > 0
			p.state.indexedSize = 0
		}
	}
}

// replayPack adds the records after the pack's checkpoint to the index.
func (r *recovery) replayPack(p *pack) error {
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
			err = r.replayRecords(records)
		}
		if err := errors.Join(err, context.Cause(r.lifetime)); err != nil {
			return err
		}
	}
	if scanner.skippedBytes > 0 {
		r.config.Logger.Warn("skipped torn or corrupt records", "pack", p.getPath(), "bytes", scanner.skippedBytes)
		r.checkpoints.recoveredWithLoss = true
	}
	if scanner.unreadableOffset != 0 {
		r.packs.skippedSectors[p], r.checkpoints.recoveredWithLoss = scanner.unreadableOffset, true
		return nil // The next recovery replays the same range.
	}
	p.state.indexedSize = p.size.Load() // An interrupted rebuild continues after this pack.
	return nil
}

// replayRecords is idempotent: it keeps the highest stamp and the last intact copy of each block.
func (r *recovery) replayRecords(records []scannedRecord) error {
	entries, err := r.index.findEntries(collectHashes(records, func(scanned *scannedRecord) block.Hash { return scanned.hash }))
	if err != nil {
		return err
	}
	latest := make(map[block.Hash]indexEntry, len(records))
	changes := make([]indexChange, 0, len(records))
	for i, scanned := range records {
		before, isRepeated := latest[scanned.hash]
		if !isRepeated {
			before = entries[i]
		}
		after := before
		if len(scanned.payload) > 0 {
			if described, err := describeBlock(scanned.hash, scanned.payload); err == nil && scanned.isPayloadIntact() {
				after = indexEntry{Entry: described, location: scanned.location}
			} else {
				r.checkpoints.recoveredWithLoss = true
			}
		}
		r.disks.label.Load().merge(fileHeader{highestStamp: scanned.stamp})
		if after.Stamp = max(before.Stamp, scanned.stamp, r.index.minimumStamp); after.exists() && after != before {
			latest[scanned.hash] = after
			changes = append(changes, indexChange{before: before, after: after})
		}
	}
	r.index.applyChanges(changes)
	return r.checkpoints.limitUnflushedChanges()
}
