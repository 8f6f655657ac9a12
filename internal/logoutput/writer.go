package logoutput

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	writerStallTimeout   = 250 * time.Millisecond
	maxDeferredLineCount = 4096
)

// Writer passes lines to an output in order, through a Runner.
type Writer struct {
	output       io.Writer
	reportDrops  func(lineCount int64)
	runner       Runner
	droppedCount atomic.Int64

	mutex sync.Mutex
	// lastWriteDone is closed when the last admitted line has been written.
	lastWriteDone chan struct{}
}

// NewWriter returns a writer to output. After a stall that dropped lines, it calls reportDrops, which may write to output.
func NewWriter(output io.Writer, reportDrops func(lineCount int64)) *Writer {
	return &Writer{output: output, reportDrops: reportDrops, runner: Runner{StallTimeout: writerStallTimeout, MaxDeferredCount: maxDeferredLineCount}}
}

// Write takes one whole line.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	line = bytes.Clone(line)
	previousDone, done := w.lastWriteDone, make(chan struct{})
	err := w.runner.RunWrite(func() error {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		_, err := w.output.Write(line)
		if lineCount := w.droppedCount.Swap(0); lineCount > 0 {
			w.reportDrops(lineCount)
		}
		return err
	})
	if errors.Is(err, ErrDropped) {
		w.droppedCount.Add(1)
		return 0, err
	}
	w.lastWriteDone = done
	return len(line), err
}

// IsStalled reports whether the output has stopped accepting lines.
func (w *Writer) IsStalled() bool { return w.runner.IsStalled() }
