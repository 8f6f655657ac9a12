package fileio

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxReadGap is the distance up to which two ranges share a disk read. It spans two uncompressed blocks.
const maxReadGap = 3 * Alignment

// Read is a range of a file, at any alignment. A Read without a Length is skipped.
type Read struct {
	// Reader counts as closed if it is nil.
	Reader *AsyncReader
	Offset int64
	Length int
	// Bytes or Err is the result.
	Bytes []byte
	Err   error
}

// span is one disk read that covers neighboring ranges of a file.
type span struct {
	reader     *AsyncReader
	start, end int64
	reads      []*Read
	// buffer holds the range extended to the Alignment.
	buffer []byte
	isDone bool
}

func alignDown(offset int64) int64 { return offset &^ (Alignment - 1) }

func (s *span) getAlignedLength() int { return int(alignDown(s.end+Alignment-1) - alignDown(s.start)) }

func (s *span) getBytes(start, end int64) []byte {
	base := alignDown(s.start)
	return s.buffer[start-base : end-base : end-base]
}

func (s *span) setResult(err error) {
	s.isDone = true
	for _, read := range s.reads {
		if read.Err = err; err == nil {
			read.Bytes = s.getBytes(read.Offset, read.Offset+int64(read.Length))
		}
	}
}

// readBatch is one call of StartReads.
type readBatch struct {
	spans  []span
	buffer DirectBuffer
	done   func(DirectBuffer)
	// pendingCount is the number of direct reads in flight.
	pendingCount atomic.Int32
}

// StartReads sets the result of each read, and then calls done with the memory of the results, which done must release.
// done must not block. It runs during the call if the page cache has all ranges.
//
// The other ranges are read with one asynchronous submission, which can block on a stalled disk. A goroutine
// reads those that the kernel refuses, and those that policy moves into the page cache.
func StartReads(reads []Read, policy CachePolicy, done func(DirectBuffer)) {
	batch := &readBatch{done: done}
	batch.planSpans(reads)
	var operations []operation
	var submitted, prefetched []*span
	for index := range batch.spans {
		s := &batch.spans[index]
		if err := s.reader.acquireFiles(); err != nil {
			s.setResult(err)
			continue
		}
		method := policy.selectMethod(s)
		if method == readFromCache {
			if err := readWithoutWait(s.reader.buffered, s.getBytes(s.start, s.end), s.start); err == nil {
				s.setResult(nil)
			}
		}
		var direct vfs.File
		if !s.isDone && method != readBuffered {
			direct = s.reader.openDirectFile()
		}
		if direct == nil {
			s.reader.releaseFiles()
			continue
		}
		operations, submitted = append(operations, batch.newDirectRead(s)), append(submitted, s)
		if method == readDirectAndPrefetch {
			prefetched = append(prefetched, s)
		}
	}
	if len(operations) == 0 {
		batch.finishReads()
		return
	}
	batch.pendingCount.Store(int32(len(operations)))
	if queue, err := getReadQueue(); err == nil {
		operations = queue.submitOperations(operations)
	}
	for _, s := range submitted {
		s.reader.releaseFiles()
	}
	for _, refused := range operations {
		refused.finish(0)
	}
	for _, s := range prefetched {
		policy.prefetchSpan(s)
	}
}

// ReadAll is StartReads for a caller that waits. The caller releases the result.
func ReadAll(reads []Read, policy CachePolicy) DirectBuffer {
	result := make(chan DirectBuffer, 1)
	StartReads(reads, policy, func(buffer DirectBuffer) { result <- buffer })
	return <-result
}

func (b *readBatch) planSpans(reads []Read) {
	order := make([]*Read, 0, len(reads))
	for index := range reads {
		if reads[index].Length > 0 {
			order = append(order, &reads[index])
		}
	}
	slices.SortFunc(order, func(a, b *Read) int {
		return cmp.Or(cmp.Compare(a.Reader.getID(), b.Reader.getID()), cmp.Compare(a.Offset, b.Offset))
	})
	totalLength := 0
	for len(order) > 0 {
		s, count := span{reader: order[0].Reader, start: order[0].Offset, end: order[0].Offset}, 0
		for ; count < len(order) && order[count].Reader == s.reader && order[count].Offset <= s.end+maxReadGap; count++ {
			s.end = max(s.end, order[count].Offset+int64(order[count].Length))
		}
		s.reads, order = order[:count], order[count:]
		b.spans, totalLength = append(b.spans, s), totalLength+s.getAlignedLength()
	}
	b.buffer = GetDirectBuffer(totalLength)
	unused := b.buffer.Bytes
	for index := range b.spans {
		length := b.spans[index].getAlignedLength()
		b.spans[index].buffer, unused = unused[:length], unused[length:]
	}
}

func (b *readBatch) newDirectRead(s *span) operation {
	return operation{
		descriptor: s.reader.direct.Fd(), code: operationRead, flags: unix.RWF_NOWAIT, buffer: s.buffer, offset: alignDown(s.start),
		finish: func(result int64) {
			if alignDown(s.start)+result >= s.end {
				s.setResult(nil)
			}
			if b.pendingCount.Add(-1) == 0 {
				b.finishReads()
			}
		},
	}
}

// finishReads follows the direct reads. Those also fail while the file is locked, so only a buffered read reports an error.
func (b *readBatch) finishReads() {
	if !slices.ContainsFunc(b.spans, func(s span) bool { return !s.isDone }) {
		b.done(b.buffer)
		return
	}
	go func() {
		remaining := slices.DeleteFunc(slices.Clone(b.spans), func(s span) bool { return s.isDone })
		for _, s := range remaining[1:] {
			s.reader.prefetchRange(s.start, s.end-s.start)
		}
		for _, s := range remaining {
			s.setResult(s.reader.useBufferedFile(func(file vfs.File) error {
				_, err := file.ReadAt(s.getBytes(s.start, s.end), s.start)
				return err
			}))
		}
		b.done(b.buffer)
	}()
}
