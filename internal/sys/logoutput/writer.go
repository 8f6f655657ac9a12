package logoutput

import (
	"bytes"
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
	result := w.startLine(bytes.Clone(line))
	if result == nil {
		w.droppedCount.Add(1)
		return 0, ErrDropped
	}
	return len(line), w.runner.waitForWrite(result)
}

func (w *Writer) startLine(line []byte) <-chan error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previousDone, done := w.lastWriteDone, make(chan struct{})
	result := w.runner.startWrite(func() error {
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
	if result != nil {
		w.lastWriteDone = done
	}
	return result
}

// IsBlocked reports whether the output has stopped accepting lines.
func (w *Writer) IsBlocked() bool { return w.runner.IsBlocked() }
