package gc

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// spoolBufferCount marks take 8 MiB. A node with fewer marks writes no file.
	spoolBufferCount = 1 << 20
	// mergeFanIn runs of one level are merged into one, which removes their duplicates. Two levels hold 4 billion marks.
	mergeFanIn = 64
	markBytes  = 8
)

var errSpoolClosed = fmt.Errorf("%w: the marks were deleted", errInterrupted)

// spool is a set of marks in bounded memory: an external merge sort.
type spool struct {
	fs                 vfs.FS
	directory          string
	bufferCount, fanIn int
	// mayNarrow lets the spool shorten hashRange if it cannot write a run.
	mayNarrow bool
	// startTask returns the function that the loops of one call yield to.
	startTask func() (yield func())

	mutex sync.Mutex
	// hashRange has the hashes whose marks are complete. Its first prefix is even, and its last one odd.
	hashRange blockstore.HashRange
	buffer    []mark
	yield     func()
	sorter    markSorter
	// runs is ordered by descending level.
	runs      []spoolRun
	fileCount int
	// failure is permanent, because a spool that has lost a mark must never be swept with.
	failure error
}

func newSpool(fs vfs.FS, directory string) *spool {
	return &spool{fs: fs, directory: directory, bufferCount: spoolBufferCount, fanIn: mergeFanIn, hashRange: blockstore.AllHashes,
		startTask: func() func() { return scheduling.YieldCore },
	}
}

// addEncoded adds the output of a markEncoder.
func (s *spool) addEncoded(encoded []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.yield = s.startTask()
	cursor := newMarkCursor(decodeMarks(bytes.NewReader(encoded)))
	for ; !cursor.isDone && s.failure == nil; cursor.advance() {
		cursor.head.yieldSometimes(s.yield)
		if prefix := uint64(cursor.head); prefix < s.hashRange.First || prefix > s.hashRange.Last {
			continue
		}
		if s.buffer = append(growMarks(s.buffer, s.bufferCount), cursor.head); len(s.buffer) < s.bufferCount {
			continue
		}
		if s.failure = s.spillBuffer(); s.failure != nil && s.mayNarrow {
			s.failure = nil
			s.narrowRange()
		}
	}
	if s.failure == nil && cursor.err != nil {
		s.failure = fmt.Errorf("decode marks: %w", cursor.err)
	}
	return s.failure
}

// narrowRange gives up the hashes above the median of the sorted buffer.
func (s *spool) narrowRange() {
	s.buffer = s.buffer[:(len(s.buffer)+1)/2]
	s.hashRange.Last = uint64(s.buffer[len(s.buffer)-1]) | 1
}

// spillBuffer writes the buffer as a run, together with the runs of each level that it fills. After an error, the buffer and the runs still have every mark.
func (s *spool) spillBuffer() error {
	if s.buffer = s.sorter.sortMarks(s.buffer, s.yield); len(s.buffer) < s.bufferCount/2 {
		return nil
	}
	level, keptCount := 0, len(s.runs)
	for keptCount >= s.fanIn-1 && s.runs[keptCount-(s.fanIn-1)].level == level {
		level, keptCount = level+1, keptCount-(s.fanIn-1)
	}
	s.fileCount++
	output := spoolRun{path: s.fs.PathJoin(s.directory, fmt.Sprintf("%06d.marks", s.fileCount)), level: level}
	err := s.checkSpace(s.runs[keptCount:])
	if err == nil {
		err = s.readMerged(s.runs[keptCount:], func(cursor *markCursor) error { return output.writeFile(s.fs, cursor, s.yield) })
	}
	if err != nil {
		_ = s.fs.Remove(output.path) // close removes what remains.
		return err
	}
	for _, input := range s.runs[keptCount:] {
		_ = s.fs.Remove(input.path)
	}
	s.runs, s.buffer = append(s.runs[:keptCount], output), s.buffer[:0]
	return nil
}

// checkSpace keeps as much space free as the runs take, for the index checkpoints of the sweep and for the node's other files.
func (s *spool) checkSpace(inputs []spoolRun) error {
	usage, err := s.fs.GetDiskUsage(s.fs.PathDir(s.fs.PathDir(s.directory)))
	if err != nil {
		return nil //nolint:nilerr // The write reports a disk that has failed.
	}
	outputBytes := uint64(len(s.buffer)) * markBytes
	requiredBytes := sumRunBytes(s.runs) + 2*outputBytes + sumRunBytes(inputs)
	if s.mayNarrow && usage.AvailBytes < requiredBytes {
		return fmt.Errorf("the marks need %d free bytes in %s, and %d are free", requiredBytes, s.directory, usage.AvailBytes)
	}
	return nil
}

func sumRunBytes(runs []spoolRun) (size uint64) {
	for _, run := range runs {
		size += uint64(run.encodedSize)
	}
	return size
}

// readAll passes all marks of hashRange, and possibly others, to use. The cursor returns only marks whose checksum was verified.
func (s *spool) readAll(use func(*markCursor) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	s.buffer = s.sorter.sortMarks(s.buffer, s.startTask())
	return s.readMerged(s.runs, use)
}

// readMerged passes the union of runs and the sorted buffer to use.
func (s *spool) readMerged(runs []spoolRun, use func(*markCursor) error) (err error) {
	sources := []markSource{iterateMarks(s.buffer)}
	for _, run := range runs {
		file, openError := s.fs.Open(run.path)
		if openError != nil {
			return openError
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		sources = append(sources, run.decodeFile(file))
	}
	return use(newMarkCursor(mergeMarks(sources)))
}

func (s *spool) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasFiles := s.fileCount > 0
	if s.failure, s.buffer, s.sorter, s.runs = errSpoolClosed, nil, (markSorter{}), nil; !hasFiles {
		return nil
	}
	return s.fs.RemoveAll(s.directory)
}
