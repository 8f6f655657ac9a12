package blockstore

import (
	"errors"
	"fmt"
	"io"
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

// scannedRecord is a record with an intact header.
type scannedRecord struct {
	record
	location location
}

// packScanner reads the records of a pack in order, and skips corrupt bytes.
type packScanner struct {
	pack        *pack
	offset, end uint32
	// skippedBytes counts the bytes that belong to no intact header. A truncated last record is not counted.
	skippedBytes uint64

	buffer  []byte
	records []scannedRecord
}

func newPackScanner(p *pack, offset uint32) *packScanner {
	return &packScanner{pack: p, offset: max(offset, fileHeaderSize), end: p.size.Load()}
}

func (s *packScanner) isDone() bool { return s.offset >= s.end }

// readChunk returns the next records, which are valid until the next call.
func (s *packScanner) readChunk() ([]scannedRecord, error) {
	length := min(scanChunkSize, s.end-s.offset)
	isLastChunk := s.offset+length == s.end
	data, err := s.readBytes(length)
	if err != nil && isDiskFault(err) {
		return nil, s.pack.disk.markUnreadable(err)
	} else if err != nil {
		return nil, err
	}
	s.records = s.records[:0]
	for {
		parsed, result := parseRecord(data, s.pack.salt, s.offset)
		step := 1
		switch result {
		case recordTruncated:
			if isLastChunk {
				s.offset = s.end
			}
			return s.records, nil
		case recordHeaderCorrupt:
			s.skippedBytes++
		case recordParsed:
			s.records = append(s.records, scannedRecord{parsed, location{s.pack.id, s.offset}})
			step = parsed.getSize()
		}
		data = data[step:]
		s.offset += uint32(step)
	}
}

// readBytes returns length bytes from s.offset. It prefers direct I/O, which allocates no page cache.
func (s *packScanner) readBytes(length uint32) ([]byte, error) {
	if s.buffer == nil { // The first chunk is the longest.
		s.buffer = fileio.AllocateAligned(int(length) + 2*sectorSize)
	}
	span := newReadSpan(s.pack, s.offset, s.offset+length, nil)
	span.aligned.Buffer = s.buffer[:span.getAlignedLength()]
	done := make(chan struct{})
	s.pack.startDirectReads([]*fileio.DirectRead{&span.aligned}, func() { close(done) })
	<-done
	data := span.getBytes(span.start, span.end)
	if span.isRead() {
		return data, nil
	}
	return data, s.readSectors(data)
}

// readSectors fills data from s.offset. Isolated unreadable sectors read as zeros.
func (s *packScanner) readSectors(data []byte) error {
	if s.pack.readAt(data, s.offset) == nil {
		return nil
	}
	if _, err := s.pack.disk.readLabel(); err != nil {
		return err
	}
	badSectorCount := 0
	for offset := s.offset; len(data) > 0; {
		sector := data[:min(len(data), int(sectorSize-offset%sectorSize))]
		clear(sector)
		if err := s.pack.readAt(sector, offset); err != nil && !errors.Is(err, io.EOF) {
			if badSectorCount++; badSectorCount > maxBadSectorCount || !isDiskFault(err) {
				return err
			}
		}
		data = data[len(sector):]
		offset += uint32(len(sector))
	}
	return nil
}
