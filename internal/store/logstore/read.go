package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// Entries of one file share a read of up to readWindowSize bytes if at most maxReadGap bytes separate them.
	readWindowSize = 1 << 20
	maxReadGap     = 16 << 10
)

// ReadBatches returns consecutive batches, starting with the one that contains from.
// It stops at a gap, at the exclusive sequence end, or once it has maxBytes.
// The result is empty if the store does not hold from.
func (s *Store) ReadBatches(segmentID id.Segment, from, end id.Sequence, maxBytes int) ([]Batch, error) {
	return s.readSelection(segmentID, func(source *segment) []location {
		return slices.Clone(source.selectRun(from, end, maxBytes, func(stored *location) int { return int(stored.size) }))
	})
}

// readSelection reads the batches that selectLocked chooses from a segment.
func (s *Store) readSelection(segmentID id.Segment, selectLocked func(*segment) []location) ([]Batch, error) {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return nil, ErrClosed
	}
	var selected []location
	source := s.segments[segmentID]
	if source != nil {
		selected = selectLocked(source)
	}
	for _, stored := range selected {
		stored.file.readerCount++
	}
	s.workers.Add(1)
	s.mutex.Unlock()
	defer s.workers.Done()
	defer s.releaseReaders(selected)
	defer s.stalls.TrackOperation(s.config.Directory)()
	return s.readLocations(source, selected)
}

func (s *Store) releaseReaders(locations []location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range locations {
		if stored.file.readerCount--; stored.file.readerCount == 0 && stored.file.liveBytes == 0 {
			notify.Send(s.wakeAllocator)
		}
	}
}

// readLocations returns the batches before the first unreadable one, or an error if there is none.
func (s *Store) readLocations(source *segment, locations []location) ([]Batch, error) {
	var batches []Batch
	var window readWindow
	for index, stored := range locations {
		encoded, err := window.readEntry(locations[index:])
		if err == nil {
			decoded, isValid := decodeEntry(encoded, stored.file.salt)
			if isValid && decoded.segment == source.id && decoded.batch.First == stored.first {
				decoded.batch.Body = bytes.Clone(decoded.batch.Body)
				batches = append(batches, decoded.batch)
				continue
			}
		}
		if err == nil || errors.Is(err, io.EOF) { // Unlike an I/O error, a truncation is final.
			err = ErrCorrupt
			s.discardCorruptEntry(source, stored)
		} else if fileio.IsMediaError(err) {
			err = s.recordReadError(stored.file, err)
		}
		if index == 0 {
			return nil, fmt.Errorf("read %s at offset %d: %w", stored.file.path, stored.offset, err)
		}
		break
	}
	return batches, nil
}

func (s *Store) discardCorruptEntry(source *segment, corrupt location) {
	s.mutex.Lock()
	source.damagedEnd = max(source.damagedEnd, corrupt.end)
	source.isDamaged = source.damagedEnd-1 > source.published
	corrupt.file.isDamaged = true
	if index := slices.Index(source.locations, corrupt); index >= 0 {
		s.releaseLocationLocked(corrupt)
		source.locations = slices.Delete(source.locations, index, index+1)
	}
	s.mutex.Unlock()
	err := errors.Join(ErrCorrupt, s.eraseHistory())
	s.config.Logger.Error("discarded a log entry", "file", corrupt.file.path, "offset", corrupt.offset, "error", err)
}

// readWindow holds the last page-aligned range that was read.
type readWindow struct {
	file   *logFile
	offset int
	buffer []byte
	// hasFailed restricts each further read to one entry, because a bad sector fails all of a read.
	hasFailed bool
}

// readEntry returns the bytes of locations[0]. A disk read also covers the nearby locations that follow.
func (w *readWindow) readEntry(locations []location) ([]byte, error) {
	target := locations[0]
	start, end := int(target.offset), int(target.offset+target.size)
	if w.file != target.file || start < w.offset || end > w.offset+len(w.buffer) {
		windowEnd := end
		for _, next := range locations[1:] {
			gap, nextEnd := int(next.offset)-windowEnd, int(next.offset+next.size)
			if w.hasFailed || next.file != target.file || gap < 0 || gap > maxReadGap || nextEnd-start > readWindowSize {
				break
			}
			windowEnd = nextEnd
		}
		w.file, w.offset = target.file, alignDown(start)
		size := alignUp(windowEnd) - w.offset
		if size > cap(w.buffer) {
			w.buffer = fileio.AllocateAligned(size)
		}
		count, err := w.file.handle.ReadAt(w.buffer[:size], int64(w.offset))
		if w.buffer = w.buffer[:count]; w.offset+count < end {
			if windowEnd > end {
				w.hasFailed = true
				return w.readEntry(locations)
			}
			return nil, err
		}
	}
	return w.buffer[start-w.offset : end-w.offset], nil
}
