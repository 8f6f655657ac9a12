package hashindex

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const segmentSuffix = ".segment"

// segmentDescriptor is what the manifest stores about a segment.
type segmentDescriptor struct {
	_ struct{} `cbor:",toarray"`
	// ID is random, so a file of another index never passes the checksums.
	ID                uint64
	Bounds            Range
	EntryCount        uint32
	DirectoryChecksum uint32
}

func (d *segmentDescriptor) getName() string { return fmt.Sprintf("%016x%s", d.ID, segmentSuffix) }

func (d *segmentDescriptor) getPageCount() int {
	return (int(d.EntryCount) + entriesPerPage - 1) / entriesPerPage
}

func (d *segmentDescriptor) getFileBytes() int64 {
	return int64(d.getPageCount()) * (pageSize + directoryBytesPerPage)
}

func (d *segmentDescriptor) getChecksumSeed(pageIndex int) uint32 {
	return uint32(d.ID) + uint32(pageIndex)
}

// segment is an immutable file of pages, followed by their directory.
type segment struct {
	segmentDescriptor
	directory pageDirectory
	file      vfs.File
	reader    *fileio.AsyncReader
	// referenceCount counts the versions that contain the segment.
	referenceCount atomic.Int32
}

// open reads the directory. The caller closes the segment after an error too.
func (s *segment) open(config Config) error {
	path := config.findSegmentPath(s.getName())
	file, err := config.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	s.file, s.reader = file, fileio.NewAsyncReader(config.FS, path, file)
	fileio.DisableReadahead(file)
	if information, err := file.Stat(); err != nil {
		return err
	} else if information.Size() != s.getFileBytes() {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorrupt, s.getName(), information.Size(), s.getFileBytes())
	}
	if s.directory, err = allocateDirectory(s.getPageCount(), s.Bounds); err != nil {
		return err
	}
	offset := int64(s.getPageCount()) * pageSize
	if err := s.readAt(s.directory.data, offset); err != nil {
		return err
	}
	fileio.EvictRange(file, offset, 0)
	if crc32.Checksum(s.directory.data, castagnoli) != s.DirectoryChecksum {
		return fmt.Errorf("%w: checksum mismatch in the directory of %s", ErrCorrupt, s.getName())
	}
	return nil
}

func (s *segment) close() {
	s.directory.freeMemory()
	if s.file != nil {
		s.reader.Close()
		_ = s.file.Close() // The file is read-only.
	}
}

// readFunc is segment.readAt, or a variant of it.
type readFunc func(s *segment, buffer []byte, offset int64) error

func (s *segment) readAt(buffer []byte, offset int64) error {
	_, err := s.file.ReadAt(buffer, offset)
	return s.convertReadError(err, offset+int64(len(buffer)))
}

func (s *segment) convertReadError(err error, end int64) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s ends before offset %d", ErrCorrupt, s.getName(), end)
	}
	return err
}

// readPages fills buffer with verified pages.
func (s *segment) readPages(buffer []byte, firstPage int, read readFunc) error {
	if err := read(s, buffer, int64(firstPage)*pageSize); err != nil {
		return err
	}
	for i := range len(buffer) / pageSize {
		if !(*page)(buffer[i*pageSize:]).isIntact(s.getChecksumSeed(firstPage + i)) {
			return fmt.Errorf("%w: checksum mismatch in page %d of %s", ErrCorrupt, firstPage+i, s.getName())
		}
	}
	return nil
}

// findAcceptingPage returns the first page from firstPage on whose filter accepts hash. It
// tests more than one only when the prefix of hash may continue in the next page.
func (s *segment) findAcceptingPage(hash *block.Hash, firstPage int) (pageIndex int, found bool) {
	for pageIndex = firstPage; pageIndex < s.directory.pageCount; pageIndex++ {
		if s.directory.getFilter(pageIndex).mayContain(computeFingerprint(hash)) {
			return pageIndex, true
		}
		if s.directory.getFence(pageIndex) != getPrefix(hash) {
			break
		}
	}
	return 0, false
}

// findEntry sets entry if the segment has hash. pageIndex is the first page that accepts it.
func (s *segment) findEntry(hash *block.Hash, pageIndex int, entry *Entry, read readFunc) (found bool, err error) {
	for isAccepted := true; isAccepted; pageIndex, isAccepted = s.findAcceptingPage(hash, pageIndex+1) {
		if found, err := s.searchPage(pageIndex, hash, entry, read); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

func (s *segment) searchPage(pageIndex int, hash *block.Hash, entry *Entry, read readFunc) (found bool, err error) {
	buffer := bufferpool.Get(pageSize)
	defer buffer.Release()
	if err := s.readPages(buffer.Bytes, pageIndex, read); err != nil {
		return false, err
	}
	p := (*page)(buffer.Bytes)
	index, found := p.searchHash(hash)
	if found {
		p.decodeEntry(index, entry)
	}
	return found, nil
}
