package blockstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/fileio"
)

const (
	packNameFormat = "%08x-%08x.pack"
	// maxPackBytes leaves room for the last commit group below the 32-bit offset limit.
	maxPackBytes = 2 << 30

	// scanChunkSize bounds each read of a sequential scan. It exceeds the largest record.
	scanChunkSize = 256 << 10
	sectorSize    = 4096
	// maxBadSectorCount is the number of unreadable sectors in one chunk above which the disk counts as failed.
	maxBadSectorCount = 64
)

var errPackRemoved = errors.New("pack was removed")

// packID numbers the packs of all disks in order of creation.
type packID uint32

// pack is one pack file.
type pack struct {
	id   packID
	salt uint32
	disk *disk // nil if the index references the pack but no disk has it
	size atomic.Uint32
	// allocatedBytes is the size up to which a former spare pack grows without free space.
	allocatedBytes atomic.Uint64

	// state is guarded by engine.stateMutex.
	state packState

	fileMutex sync.RWMutex
	file      vfs.File
	// directFile is opened for the first direct read. It stays nil if that fails.
	directFile vfs.File
	directOnce sync.Once
}

// packState is what the index stores about a pack.
type packState struct {
	// indexedSize is the offset at which replay starts.
	indexedSize uint32
	// referencedSize is the end of the last record that an index entry has referenced.
	referencedSize uint32
	// live counts the index entries that reference the pack.
	live Totals
}

func parsePackName(name string) (identifier packID, salt uint32, ok bool) {
	_, err := fmt.Sscanf(name, packNameFormat, &identifier, &salt)
	return identifier, salt, err == nil && name == fmt.Sprintf(packNameFormat, identifier, salt)
}

func (p *pack) getPath() string { return p.disk.getPath(fmt.Sprintf(packNameFormat, p.id, p.salt)) }

func (p *pack) readAt(buffer []byte, offset uint32) error {
	p.fileMutex.RLock()
	defer p.fileMutex.RUnlock()
	if p.file == nil {
		return errPackRemoved
	}
	_, err := p.file.ReadAt(buffer, int64(offset))
	return err
}

func (p *pack) readCached(buffer []byte, offset uint32) error {
	p.fileMutex.RLock()
	defer p.fileMutex.RUnlock()
	if p.file == nil {
		return errPackRemoved
	}
	return fileio.ReadCached(p.file, buffer, int64(offset))
}

// startRead starts to load a range into the page cache, and does not wait for it.
func (p *pack) startRead(start, end uint32) {
	p.fileMutex.RLock()
	defer p.fileMutex.RUnlock()
	if p.file != nil {
		_ = p.file.Prefetch(int64(start), int64(end-start)) // The read that follows reports a failure.
	}
}

func (p *pack) isUncached(start, end uint32) bool {
	p.fileMutex.RLock()
	defer p.fileMutex.RUnlock()
	return p.file != nil && fileio.IsUncached(p.file, int64(start), int64(end-start))
}

func (p *pack) startDirectReads(reads []*fileio.DirectRead, done func()) {
	p.fileMutex.RLock()
	defer p.fileMutex.RUnlock()
	if p.file != nil {
		p.directOnce.Do(p.openDirectFile)
	}
	if p.directFile != nil {
		fileio.StartDirectReads(p.directFile, reads, done)
		return
	}
	for range reads {
		done()
	}
}

func (p *pack) openDirectFile() {
	file, err := p.disk.fs.Open(p.getPath())
	if err != nil {
		return
	}
	if fileio.EnableDirectIO(file) != nil {
		_ = file.Close() // The file is read-only.
		return
	}
	p.directFile = file
}

// closeFile waits for running calls of readAt.
func (p *pack) closeFile() error {
	p.fileMutex.Lock()
	defer p.fileMutex.Unlock()
	if p.directFile != nil {
		_ = p.directFile.Close() // The file is read-only.
		p.directFile = nil
	}
	file := p.file
	if p.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
