package main

import (
	"bufio"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/tools/bench"
)

// The client is not nbd.Client, whose goroutines would add two wake-ups to each request.
const (
	requestHeaderSize = 28
	requestSize       = requestHeaderSize + block.Size
	replySize         = 16
	requestMagic      = 0x25609513
	replyMagic        = 0x67446698
	commandWriteFUA   = 1<<16 | 1
	greetingSize      = 18
	// exportNameOption has the client flags FIXED_NEWSTYLE and NO_ZEROES, and the start of NBD_OPT_EXPORT_NAME.
	exportNameOption = "\x00\x00\x00\x03IHAVEOPT\x00\x00\x00\x01"
	// maxSpan bounds the offsets of the writes.
	maxSpan = 256 << 20
)

var wire = binary.BigEndian

func fillRandom(data []byte) { _, _ = cryptorand.Read(data) } // It never fails.

// convertToBlockingFile closes conn, and returns its socket outside Go's poller.
func convertToBlockingFile(conn net.Conn) (*os.File, error) {
	polled, err := conn.(interface{ File() (*os.File, error) }).File()
	if err = errors.Join(err, conn.Close()); err != nil {
		return nil, err
	}
	descriptor, err := unix.FcntlInt(polled.Fd(), unix.F_DUPFD_CLOEXEC, 0) // Fd selects blocking mode.
	if err = errors.Join(err, polled.Close()); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "socket"), nil
}

func (t *target) connectExport(uri string) error {
	socketPath, exportName, err := nbd.ParseURI(uri)
	if err != nil {
		return err
	}
	conn, err := net.Dial("unix", socketPath)
	if err != nil {
		return err
	}
	socket, err := convertToBlockingFile(conn)
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, socket.Close)
	var export [10]byte
	if _, err = io.ReadFull(socket, make([]byte, greetingSize)); err == nil {
		_, err = socket.Write(append(wire.AppendUint32([]byte(exportNameOption), uint32(len(exportName))), exportName...))
	}
	if err == nil {
		_, err = io.ReadFull(socket, export[:])
	}
	if err != nil {
		return fmt.Errorf("open export %q: %w", exportName, err)
	}
	size := wire.Uint64(export[:])
	if size < block.Size {
		return fmt.Errorf("export %q has %d bytes; expected at least %d", exportName, size, block.Size)
	}
	t.runLoad = newWriteLoop(socket, min(size, maxSpan)).runLoad
	return nil
}

// writeLoop sends writes of one new, incompressible block to random offsets.
type writeLoop struct {
	socket     *os.File
	replies    *bufio.Reader
	blockCount uint64
	request    [requestSize]byte
	startTimes [maxQueueDepth]time.Time
}

func newWriteLoop(socket *os.File, span uint64) *writeLoop {
	w := &writeLoop{socket: socket, replies: bufio.NewReaderSize(socket, maxQueueDepth*replySize), blockCount: span / block.Size}
	fillRandom(w.request[:])
	return w
}

func (w *writeLoop) sendWrite(slot uint64) error {
	header := wire.AppendUint32(wire.AppendUint32(w.request[:0], requestMagic), commandWriteFUA)
	header = wire.AppendUint64(wire.AppendUint64(header, slot), rand.Uint64N(w.blockCount)*block.Size)
	wire.AppendUint64(wire.AppendUint32(header, block.Size), rand.Uint64())
	w.startTimes[slot] = time.Now()
	_, err := w.socket.Write(w.request[:])
	return err
}

func (w *writeLoop) runLoad(l load, latencies *bench.Histogram) (err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	endTime := time.Now().Add(l.duration)
	for slot := 0; slot < l.depth && err == nil; slot++ {
		err = w.sendWrite(uint64(slot))
	}
	var reply [replySize]byte
	for pendingCount := l.depth; pendingCount > 0 && err == nil; {
		if _, err := io.ReadFull(w.replies, reply[:]); err != nil {
			return err
		}
		now, slot := time.Now(), wire.Uint64(reply[8:])
		if wire.Uint64(reply[:]) != replyMagic<<32 || slot >= uint64(l.depth) {
			return fmt.Errorf("a write failed with the reply %x", reply)
		}
		latencies.RecordLatency(now.Sub(w.startTimes[slot]))
		if now.Before(endTime) {
			l.waitForPause()
			err = w.sendWrite(slot)
		} else {
			pendingCount--
		}
	}
	return err
}
