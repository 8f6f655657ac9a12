package blockstore

import (
	"time"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// minFreeInodeCount inodes stay free for the files of the index, of a compaction and of the node's other stores.
	minFreeInodeCount = 32
	// spaceRefusalLifetime spans several calls of ResizeSparePacks, each of which renews or ends a refusal.
	spaceRefusalLifetime = 5 * time.Second
)

// refusesSpace reports whether d takes no new files although it has free bytes, as without inodes or beyond a quota.
func (d *disk) refusesSpace() bool {
	if count, isKnown := fileio.CountFreeInodes(d.fs, d.directory); isKnown && count < minFreeInodeCount {
		return true
	}
	return d.hasRecentRefusal()
}

func (d *disk) hasRecentRefusal() bool {
	refusalTime := d.refusalTime.Load()
	return refusalTime != nil && time.Since(*refusalTime) < spaceRefusalLifetime
}

// recordSpaceRefusal records err if it is a lack of space that the free bytes do not explain.
func (d *disk) recordSpaceRefusal(err error) {
	if isOutOfSpace(err) && d.getUsage().AvailBytes > 2*(maxGroupSize+sparePackBytes) {
		d.refusalTime.Store(new(time.Now()))
	}
}

// probeSpaceRefusal ends a refusal if a file of the size of a spare pack can be created, and renews it otherwise.
func (d *disk) probeSpaceRefusal() {
	if !d.hasRecentRefusal() {
		return
	}
	d.spares.resizeMutex.Lock()
	defer d.spares.resizeMutex.Unlock()
	if d.allocateTemporaryFile() == nil && d.fs.Remove(d.getPath(sparePackTemporary)) == nil {
		d.refusalTime.Store(nil)
	}
}
