package blockstore

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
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

	// buffer has the bytes of the pack from bufferOffset. payloads has those of the records of a run.
	buffer, payloads []byte
	bufferOffset     uint32
	records          []scannedRecord
}

func newPackScanner(p *pack, offset uint32) *packScanner {
	return &packScanner{pack: p, offset: max(offset, fileHeaderSize), end: p.size.Load()}
}

func (s *packScanner) isDone() bool { return s.offset >= s.end }

// readChunk returns the next records, which are valid until the next call. A run is a chunk of its own.
func (s *packScanner) readChunk() ([]scannedRecord, error) {
	end := min(s.offset+scanChunkSize, s.end)
	data, err := s.readRange(s.offset, end)
	if err != nil {
		return nil, err
	}
	s.records = s.records[:0]
	for {
		parsed, result := parseRecord(data, s.pack.salt, s.offset)
		step := 1
		switch result {
		case recordTruncated:
			if end == s.end {
				s.offset = s.end
			}
			return s.records, nil
		case recordHeaderCorrupt:
			if run, isFound := findRun(data, s.pack.salt, s.offset); isFound {
				if len(s.records) == 0 { // They alias the buffer.
					err = s.readRun(run)
				}
				return s.records, err
			}
			s.skippedBytes++
		case recordParsed:
			s.records = append(s.records, scannedRecord{parsed, location{pack: s.pack.id, offset: s.offset}})
			step = parsed.getSize()
		}
		data = data[step:]
		s.offset += uint32(step)
	}
}

func (s *packScanner) readRun(run pageRun) error {
	end := min(run.getEnd(), s.end)
	data, err := s.readRange(run.start, end)
	if err != nil {
		return err
	}
	s.offset, s.payloads = end, slices.Grow(s.payloads[:0], int(run.count)*rawPayloadSize)
	s.skippedBytes += run.parseRecords(data, s.pack.salt, func(parsed record, page []byte, pageOffset uint32) {
		s.payloads = block.AppendRaw(s.payloads, page)
		parsed.payload = s.payloads[len(s.payloads)-rawPayloadSize:]
		s.records = append(s.records, scannedRecord{parsed, location{pack: s.pack.id, offset: pageOffset, isPage: true}})
	})
	return nil
}

// readRange reads only the bytes that the previous range lacks. It prefers direct I/O, which allocates no page cache.
func (s *packScanner) readRange(start, end uint32) ([]byte, error) {
	var kept []byte
	if start >= s.bufferOffset {
		kept = s.buffer[min(int(start-s.bufferOffset), len(s.buffer)):]
	}
	s.buffer, s.bufferOffset = append(s.buffer[:0], kept...), start
	for offset := start + uint32(len(kept)); offset < end; offset += scanChunkSize {
		err := s.appendBytes(offset, int(min(scanChunkSize, end-offset)))
		if err != nil && isDiskFault(err) {
			return nil, s.pack.disk.markUnreadable(err)
		} else if err != nil {
			return nil, err
		}
	}
	return s.buffer[:end-start], nil
}

func (s *packScanner) appendBytes(offset uint32, length int) error {
	reads := []fileio.Read{{Reader: s.pack.reader, Offset: int64(offset), Length: length}}
	endRead := s.pack.disk.trackOperation()
	defer fileio.ReadAll(reads, fileio.BypassCache).Release()
	endRead()
	if reads[0].Err == nil {
		s.buffer = append(s.buffer, reads[0].Bytes...)
		return nil
	}
	s.buffer = append(s.buffer, make([]byte, length)...)
	return s.readSectors(s.buffer[len(s.buffer)-length:], offset)
}

// readSectors fills data from offset. Unreadable sectors read as zeros, for as long as the disk passes a probe.
func (s *packScanner) readSectors(data []byte, offset uint32) error {
	if s.pack.readAt(data, offset) == nil {
		return nil
	}
	if err := s.pack.probeDisk(); err != nil {
		return err
	}
	badSectorCount := 0
	for len(data) > 0 {
		sector := data[:min(len(data), int(sectorSize-offset%sectorSize))]
		clear(sector)
		if err := s.pack.readAt(sector, offset); err != nil && !errors.Is(err, io.EOF) {
			if !isDiskFault(err) {
				return err
			}
			if badSectorCount++; badSectorCount%badSectorsPerProbe == 0 {
				if err := s.pack.probeDisk(); err != nil {
					return err
				}
			}
			s.unreadableOffset = cmp.Or(s.unreadableOffset, offset)
		}
		data = data[len(sector):]
		offset += uint32(len(sector))
	}
	return nil
}
