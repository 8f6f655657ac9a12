package blockstore

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/varve-storage/varve/internal/fileio"
)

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
	// unreadableOffset is that of the first sector that gave an I/O error, or zero.
	unreadableOffset uint32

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
	s.buffer = slices.Grow(s.buffer[:0], int(length))[:length]
	reads := []fileio.Read{{Reader: s.pack.reader, Offset: int64(s.offset), Length: int(length)}}
	defer fileio.ReadAll(reads, fileio.BypassCache).Release()
	if reads[0].Err != nil {
		return s.buffer, s.readSectors(s.buffer)
	}
	copy(s.buffer, reads[0].Bytes)
	return s.buffer, nil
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
			s.unreadableOffset = cmp.Or(s.unreadableOffset, offset)
		}
		data = data[len(sector):]
		offset += uint32(len(sector))
	}
	return nil
}
