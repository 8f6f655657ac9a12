package blockstore

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	packNameFormat = "%08x-%08x.pack"
	// maxPackBytes leaves room for the last commit group below the 32-bit offset limit.
	maxPackBytes = 2 << 30

	// scanChunkSize bounds each read of a sequential scan. It exceeds the largest record.
	scanChunkSize = 256 << 10
	sectorSize    = 4096
	// badSectorsPerProbe is the number of unreadable sectors after which a scan tests whether the whole disk has failed.
	badSectorsPerProbe = 16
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
	// erasedGarbageBytes is the garbage of the pack when all of it was last overwritten. A new engine reads the pack again.
	erasedGarbageBytes atomic.Uint64
	// relocatedBytes is the pack's part of spaceMeter.relocatedBytes.
	relocatedBytes atomic.Int64
	// isObsolete is set before the store removes the file.
	isObsolete atomic.Bool

	// state is guarded by blockIndex.stateMutex.
	state packState

	fileMutex notify.RWMutex
	file      vfs.File
	// reader is constant once the pack is in the engine, and nil without a disk.
	reader *fileio.AsyncReader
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
	defer p.disk.trackOperation()()
	_, err := p.file.ReadAt(buffer, int64(offset))
	return err
}

// closeFile waits for running calls of readAt.
func (p *pack) closeFile() error {
	p.fileMutex.Lock()
	defer p.fileMutex.Unlock()
	if p.reader != nil {
		p.reader.Close()
	}
	file := p.file
	if p.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
