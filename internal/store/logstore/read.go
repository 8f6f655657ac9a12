package logstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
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
	return s.ReadParts(segmentID, from, end, maxBytes, nil)
}

// Part is some records of a stored batch. The bytes [Start, End) of the stored body follow Batch.Body.
type Part struct {
	Batch
	Start, End int
}

// PartSelector chooses the part to read of a batch, from its result of Config.Summarize. whole has no Body.
type PartSelector func(whole Part, summary string) Part

// ReadParts is ReadBatches, but reads only the sectors of the part that selectPart, if not nil, returns for each batch.
func (s *Store) ReadParts(segmentID id.Segment, from, end id.Sequence, maxBytes int, selectPart PartSelector) ([]Batch, error) {
	return s.reader.readSelection(segmentID, selectPart, func(source *segment) []location {
		return source.selectRun(from, end, maxBytes, func(stored *location) int { return int(stored.size) })
	})
}

// ReadSummaries is ReadBatches without a disk read. It returns at most one batch, whose
// body joins the results of Config.Summarize for the stored batches that it spans.
func (s *Store) ReadSummaries(segmentID id.Segment, from, end id.Sequence, maxBytes int) ([]Batch, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkUsableLocked(); err != nil {
		return nil, err
	}
	source := s.index.segments[segmentID]
	if source == nil {
		return nil, nil
	}
	selected := source.selectRun(from, end, maxBytes, func(stored *location) int { return len(stored.summary) })
	if len(selected) == 0 {
		return nil, nil
	}
	joined := Batch{First: selected[0].first, Count: uint32(selected[len(selected)-1].end - selected[0].first)}
	for index := range selected {
		joined.Body = append(joined.Body, selected[index].summary...)
	}
	return []Batch{joined}, nil
}

// reader reads batches, and reports the damage that it finds.
type reader struct{ *fileTable }

// bodyRange is the part of a batch to read. Its file is not reused meanwhile.
type bodyRange struct {
	location
	record fileRecord
	part   Part
}

// getFileRange returns the bytes that are needed to verify the range.
func (b *bodyRange) getFileRange() (start, end int) {
	offset := int(b.offset)
	if b.record.IsLegacy {
		return offset - legacyHeaderSize, offset + b.getBodySize()
	}
	if b.part.Start == 0 { // A relocation or scrub then covers the header too.
		return convertToFileRange(offset-entryHeaderSize, offset+b.part.End)
	}
	return convertToFileRange(offset+b.part.Start, offset+b.part.End)
}

// decode returns the body of the part, from the bytes that getFileRange names.
func (b *bodyRange) decode(data []byte) (body []byte, isValid bool) {
	if b.record.IsLegacy {
		decoded, _, isValid := decodeLegacyEntry(data, b.record.Generation)
		if !isValid || decoded.batch.First != b.first || len(decoded.batch.Body) != b.getBodySize() {
			return nil, false
		}
		return slices.Concat(b.part.Body, decoded.batch.Body[b.part.Start:b.part.End]), true
	}
	fileStart, _ := b.getFileRange()
	for offset := 0; offset < len(data); offset += sectorSize {
		if decodeSector(data[offset:], (fileStart+offset)/sectorSize, b.record.Key, b.record.Generation).class != sectorCurrent {
			return nil, false
		}
	}
	body = make([]byte, len(b.part.Body)+b.part.End-b.part.Start)
	readStream(data, int(b.offset)+b.part.Start-convertToStreamOffset(fileStart), body[copy(body, b.part.Body):])
	return body, true
}

// readSelection reads the batches that selectLocked chooses from a segment. It returns those before the first unreadable one, or an error if there is none.
func (r *reader) readSelection(segmentID id.Segment, selectPart PartSelector, selectLocked func(*segment) []location) ([]Batch, error) {
	r.mutex.Lock()
	if err := r.checkUsableLocked(); err != nil {
		r.mutex.Unlock()
		return nil, err
	}
	var ranges []bodyRange
	source := r.index.segments[segmentID]
	if source != nil {
		for _, stored := range selectLocked(source) {
			stored.file.readerCount++
			whole := Part{Batch: Batch{First: stored.first, Count: uint32(stored.end - stored.first), Continued: stored.isContinued}, End: stored.getBodySize()}
			ranges = append(ranges, bodyRange{stored, stored.file.record, whole})
		}
	}
	r.workers.Add(1)
	r.mutex.Unlock()
	defer r.workers.Done()
	defer r.releaseRanges(ranges)
	defer r.stalls.TrackOperation(r.config.Directory)()

	for index := 0; index < len(ranges) && selectPart != nil; index++ {
		ranges[index].part = selectPart(ranges[index].part, ranges[index].summary)
	}
	var batches []Batch
	var window readWindow
	defer window.releaseMemory()
	for index := range ranges {
		stored := &ranges[index]
		body, err := window.readBody(ranges[index:])
		if err != nil {
			if err = r.recordReadError(source, stored.location, err); index > 0 {
				break
			}
			start, _ := stored.getFileRange()
			return nil, fmt.Errorf("read %s at offset %d: %w", stored.file.path, start, err)
		}
		stored.part.Body = body
		batches = append(batches, stored.part.Batch)
	}
	return batches, nil
}

func (r *reader) releaseRanges(ranges []bodyRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range ranges {
		ranges[index].file.readerCount--
		r.index.reportIfUnusedLocked(ranges[index].file)
	}
}

// recordReadError returns the error to report for a failed read of stored.
func (r *reader) recordReadError(source *segment, stored location, err error) error {
	if errors.Is(err, ErrCorrupt) || errors.Is(err, io.EOF) { // Unlike an I/O error, a truncation is final.
		r.discardCorruptEntry(source, stored)
		return ErrCorrupt
	}
	if fileio.IsMediaError(err) && time.Since(r.markFileLost(stored.file, err)) >= mediaErrorTimeout {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// discardCorruptEntry writes nothing. The next start finds the damage, or the superblock that no longer lists its file has HasDiscardedRecords.
func (r *reader) discardCorruptEntry(source *segment, corrupt location) {
	r.mutex.Lock()
	source.damagedEnd = max(source.damagedEnd, corrupt.end)
	source.isDamaged = source.damagedEnd-1 > source.published
	r.markDamagedLocked(corrupt.file)
	if index := slices.Index(source.locations, corrupt); index >= 0 {
		r.index.releaseLocationLocked(corrupt)
		source.locations = slices.Delete(source.locations, index, index+1)
	}
	r.mutex.Unlock()
	r.config.Logger.Error("discarded a log entry", "file", corrupt.file.path, "sequence", corrupt.first, "error", ErrCorrupt)
}

// readWindow holds the last page-aligned range that was read.
type readWindow struct {
	file   *logFile
	offset int
	buffer []byte
	memory fileio.DirectBuffer
	// hasFailed restricts each further read to one entry, because a bad sector fails all of a read.
	hasFailed bool
}

func (w *readWindow) releaseMemory() {
	if w.memory.Bytes != nil {
		w.memory.Release()
	}
}

// readBody returns the verified bytes of ranges[0]. A disk read also covers the nearby ranges that follow.
func (w *readWindow) readBody(ranges []bodyRange) ([]byte, error) {
	target := &ranges[0]
	start, end := target.getFileRange()
	if w.file != target.file || start < w.offset || end > w.offset+len(w.buffer) {
		windowEnd := end
		for index := 1; index < len(ranges) && !w.hasFailed && ranges[index].file == target.file; index++ {
			nextStart, nextEnd := ranges[index].getFileRange()
			if nextEnd < windowEnd || nextStart-windowEnd > maxReadGap || nextEnd-start > readWindowSize {
				break
			}
			windowEnd = nextEnd
		}
		w.file, w.offset = target.file, alignDown(start)
		size := alignUp(windowEnd) - w.offset
		if size > len(w.memory.Bytes) {
			w.releaseMemory()
			w.memory = fileio.GetDirectBuffer(size)
		}
		count, err := w.file.handle.ReadAt(w.memory.Bytes[:size], int64(w.offset))
		if w.buffer = w.memory.Bytes[:count]; w.offset+count < end {
			if windowEnd > end {
				w.hasFailed = true
				return w.readBody(ranges)
			}
			return nil, err
		}
	}
	if body, isValid := target.decode(w.buffer[start-w.offset : end-w.offset]); isValid {
		return body, nil
	}
	return nil, ErrCorrupt
}
