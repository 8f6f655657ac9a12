package blockstore

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/fileio"
)

// missHistoryLength is the number of page cache misses that a store remembers: 2 GiB of single blocks, in 2 MiB.
const missHistoryLength = 1 << 19

// readSpan is one read that covers neighboring records of a pack.
type readSpan struct {
	pack       *pack
	start, end uint32
	// indexes are those of the records' entries.
	indexes []int
	// aligned is the range extended to whole sectors, and holds its content.
	aligned fileio.DirectRead
}

func newReadSpan(p *pack, start, end uint32, indexes []int) readSpan {
	return readSpan{pack: p, start: start, end: end, indexes: indexes, aligned: fileio.DirectRead{Offset: int64(start - start%sectorSize)}}
}

func (s *readSpan) getAlignedLength() int {
	return int((s.end+sectorSize-1)/sectorSize-s.start/sectorSize) * sectorSize
}

// getBytes returns the content of a range of the pack within the span.
func (s *readSpan) getBytes(start, end uint32) []byte {
	return s.aligned.Buffer[int64(start)-s.aligned.Offset : int64(end)-s.aligned.Offset]
}

func (s *readSpan) isRead() bool { return s.aligned.Offset+int64(s.aligned.ReadLength) >= int64(s.end) }

func (s *readSpan) readBuffered(read func(buffer []byte, offset uint32) error) {
	if read(s.getBytes(s.start, s.end), s.start) == nil {
		s.aligned.ReadLength = len(s.aligned.Buffer)
	}
}

// missHistory is a direct-mapped table of the fingerprints of spans that missed the page cache.
type missHistory [missHistoryLength]atomic.Uint32

var missSeed = maphash.MakeSeed()

// isFirstMiss reports whether span misses the page cache and has not done so recently. It records the miss.
func (e *engine) isFirstMiss(span *readSpan) bool {
	if !span.pack.isUncached(span.start, span.end) {
		return false
	}
	hash := maphash.Comparable(missSeed, [3]uint32{uint32(span.pack.id), span.start, span.end})
	fingerprint := uint32(hash >> 32)
	return e.getMissHistory()[hash%missHistoryLength].Swap(fingerprint) != fingerprint
}

// readSpans reads spans, which are ordered by pack, into an aligned buffer. It ignores failures.
func (e *engine) readSpans(spans []readSpan, buffer []byte) {
	for i := range spans {
		length := spans[i].getAlignedLength()
		spans[i].aligned.Buffer, buffer = buffer[:length], buffer[length:]
	}
	e.readFirstMisses(spans)
	var remaining []*readSpan
	for i := range spans {
		if span := &spans[i]; !span.isRead() {
			if remaining = append(remaining, span); len(remaining) > 1 {
				span.pack.startRead(span.start, span.end)
			}
		}
	}
	for _, span := range remaining {
		span.readBuffered(span.pack.readAt)
	}
}

// readFirstMisses reads with direct I/O the spans that miss the page cache for the first time.
// Data that is read only once thus displaces no index page, and blocks no thread.
func (e *engine) readFirstMisses(spans []readSpan) {
	var done sync.WaitGroup
	var reads []*fileio.DirectRead
	for i := range spans {
		span := &spans[i]
		if e.isFirstMiss(span) {
			reads = append(reads, &span.aligned)
		}
		if len(reads) > 0 && (i+1 == len(spans) || spans[i+1].pack != span.pack) {
			done.Add(len(reads))
			span.pack.startDirectReads(reads, done.Done)
			reads = reads[:0]
		}
	}
	done.Wait()
}
