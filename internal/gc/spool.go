package gc

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// spoolBufferCount marks take 8 MiB. A node with fewer marks writes no file.
	spoolBufferCount = 1 << 20
	// mergeFanIn runs of one level are merged into one, which removes their duplicates.
	mergeFanIn = 16
)

var errSpoolClosed = fmt.Errorf("%w: the marks were deleted", errInterrupted)

// spool is a set of marks in bounded memory: an external merge sort.
type spool struct {
	fs          vfs.FS
	directory   string
	bufferCount int

	mutex  sync.Mutex
	buffer []mark
	// runs is ordered by descending level.
	runs      []spoolRun
	fileCount int
	// failure is permanent, because a spool that has lost a mark must never be swept with.
	failure error
}

func newSpool(fs vfs.FS, directory string) *spool {
	return &spool{fs: fs, directory: directory, bufferCount: spoolBufferCount}
}

// addEncoded adds the output of a markEncoder.
func (s *spool) addEncoded(encoded []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cursor := newMarkCursor(decodeMarks(bytes.NewReader(encoded)))
	for ; !cursor.isDone && s.failure == nil; cursor.advance() {
		if s.buffer = append(s.buffer, cursor.head); len(s.buffer) >= s.bufferCount {
			s.failure = s.spillBuffer()
		}
	}
	if s.failure == nil && cursor.err != nil {
		s.failure = fmt.Errorf("decode marks: %w", cursor.err)
	}
	return s.failure
}

// spillBuffer writes the buffer as a run, together with the runs of each level that it fills.
func (s *spool) spillBuffer() error {
	if s.buffer = sortMarks(s.buffer); len(s.buffer) < s.bufferCount/2 {
		return nil
	}
	level, keptCount := 0, len(s.runs)
	for keptCount >= mergeFanIn-1 && s.runs[keptCount-(mergeFanIn-1)].level == level {
		level, keptCount = level+1, keptCount-(mergeFanIn-1)
	}
	s.fileCount++
	output := spoolRun{path: s.fs.PathJoin(s.directory, fmt.Sprintf("%06d.marks", s.fileCount)), level: level}
	err := s.readMerged(s.runs[keptCount:], func(cursor *markCursor) error { return output.writeFile(s.fs, cursor) })
	for _, input := range s.runs[keptCount:] {
		err = errors.Join(err, s.fs.Remove(input.path))
	}
	s.runs, s.buffer = append(s.runs[:keptCount], output), s.buffer[:0]
	return err
}

// readAll passes all marks to use. The cursor returns only marks whose checksum was verified.
func (s *spool) readAll(use func(*markCursor) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	s.buffer = sortMarks(s.buffer)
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
	hasFiles := len(s.runs) > 0
	if s.failure, s.buffer, s.runs = errSpoolClosed, nil, nil; !hasFiles {
		return nil
	}
	return s.fs.RemoveAll(s.directory)
}
