package gc

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// mark is the top 63 bits of a hash, followed by a bit that is clear for live
// data and set for history. A collision of prefixes can only retain garbage.
type mark uint64

var errMarksUnordered = errors.New("marks are not in ascending order")

func newMark(hash block.Hash, isLive bool) mark {
	if isLive {
		return mark(blockstore.GetPrefix(hash) &^ 1)
	}
	return mark(blockstore.GetPrefix(hash) | 1)
}

func (m mark) isLive() bool { return m&1 == 0 }

// yieldSometimes calls yield at one in marksPerYield marks, which are uniformly distributed.
func (m mark) yieldSometimes(yield func()) {
	if m>>1%marksPerYield == 0 {
		yield()
	}
}

func isSameBlock(a, b mark) bool { return a>>1 == b>>1 }

// growMarks makes room for one more of at most maxCount marks, in fewer steps than append would.
func growMarks(marks []mark, maxCount int) []mark {
	const growthFactor = 8
	if len(marks) < cap(marks) {
		return marks
	}
	return slices.Grow(marks, max(min(growthFactor*len(marks), maxCount)-len(marks), 1))
}

// markSorter reuses its memory, because each collection of Go's heap delays commits.
type markSorter struct{ scratch []mark }

// sortMarks sorts in place and keeps one mark per block, the live one if there is one.
func (s *markSorter) sortMarks(marks []mark, yield func()) []mark {
	if len(marks) >= minRadixSortCount {
		s.sortByTopBits(marks, yield)
	} else {
		slices.Sort(marks)
	}
	return slices.CompactFunc(marks, isSameBlock)
}

const (
	minRadixSortCount = 1 << 12
	// These many marks take about 150 µs, in one pass of the sort and in the other loops.
	sortedMarksPerYield, marksPerYield = 1 << 14, 1 << 11
	// An even number of passes ends in the input.
	radixBits, radixPassCount = 8, 4
	radixSortedShift          = 64 - radixBits*radixPassCount
)

// sortByTopBits is a radix sort of the top 32 bits, in which few hashes agree, and a comparison sort of those that do.
func (s *markSorter) sortByTopBits(marks []mark, yield func()) {
	s.scratch = slices.Grow(s.scratch[:0], len(marks))
	source, target := marks, s.scratch[:len(marks)]
	for shift := radixSortedShift; shift < 64; shift += radixBits {
		var offsets [1 << radixBits]int
		for chunk := range slices.Chunk(source, sortedMarksPerYield) {
			for _, m := range chunk {
				offsets[uint8(m>>shift)]++
			}
			yield()
		}
		for digit, start := 0, 0; digit < len(offsets); digit++ {
			offsets[digit], start = start, start+offsets[digit]
		}
		for chunk := range slices.Chunk(source, sortedMarksPerYield) {
			for _, m := range chunk {
				digit := uint8(m >> shift)
				target[offsets[digit]] = m
				offsets[digit]++
			}
			yield()
		}
		source, target = target, source
	}
	for start, end := 0, 1; start < len(marks); start, end = end, end+1 {
		for end < len(marks) && marks[end]>>radixSortedShift == marks[start]>>radixSortedShift {
			end++
		}
		if marks[start].yieldSometimes(yield); end-start > 1 {
			slices.Sort(marks[start:end])
		}
	}
}

// markEncoder encodes ascending marks as varint differences, for messages and for spool files.
type markEncoder struct {
	previous mark
	encoded  []byte
}

func (e *markEncoder) addMark(m mark) {
	e.encoded = binary.AppendUvarint(e.encoded, uint64(m-e.previous))
	e.previous = m
}

// markSource returns ascending marks, and then io.EOF.
type markSource func() (mark, error)

func decodeMarks(reader io.ByteReader) markSource {
	var previous mark
	return func() (mark, error) {
		difference, err := binary.ReadUvarint(reader)
		if err != nil {
			return 0, err
		}
		if previous+mark(difference) < previous {
			return 0, errMarksUnordered
		}
		previous += mark(difference)
		return previous, nil
	}
}

func iterateMarks(sorted []mark) markSource {
	return func() (next mark, err error) {
		if len(sorted) == 0 {
			return 0, io.EOF
		}
		next, sorted = sorted[0], sorted[1:]
		return next, nil
	}
}

// mergeMarks merges one or more sources through a binary tree, and keeps one mark per block.
func mergeMarks(sources []markSource) markSource {
	if len(sources) == 1 {
		return sources[0]
	}
	left, right := newMarkCursor(mergeMarks(sources[:len(sources)/2])), newMarkCursor(mergeMarks(sources[len(sources)/2:]))
	return func() (mark, error) {
		if left.err != nil || right.err != nil {
			return 0, errors.Join(left.err, right.err)
		}
		lower, higher := left, right
		if left.isDone || (!right.isDone && right.head < left.head) {
			lower, higher = right, left
		}
		if lower.isDone {
			return 0, io.EOF
		}
		next := lower.head
		lower.advance()
		if !higher.isDone && isSameBlock(higher.head, next) {
			higher.advance()
		}
		return next, nil
	}
}

// markCursor has the next mark of a source.
type markCursor struct {
	source markSource
	head   mark
	isDone bool
	// err is the error, other than io.EOF, that ended the source.
	err error
}

func newMarkCursor(source markSource) *markCursor {
	cursor := &markCursor{source: source}
	cursor.advance()
	return cursor
}

func (c *markCursor) advance() {
	var err error
	if c.head, err = c.source(); err != nil {
		if c.isDone = true; !errors.Is(err, io.EOF) {
			c.err = err
		}
	}
}

// findMark must be called in hash order.
func (c *markCursor) findMark(hash block.Hash) (found mark, isMarked bool, err error) {
	target := newMark(hash, true)
	for !c.isDone && c.head < target {
		c.advance()
	}
	return c.head, !c.isDone && isSameBlock(c.head, target), c.err
}
