package nbd

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// payloadStallTimeout is the time in which a payload that is too long to retain
// must advance by minProgressBytes, while other writes wait for memory.
const payloadStallTimeout = 2 * time.Second

// errStalled reports a connection that was closed to release its memory.
var errStalled = errors.New("client is stalled while other requests wait for memory")

// largeWrite is a write whose payload exceeds the receive buffer, so the Backend reserves its memory first.
type largeWrite struct {
	*request
	// retained is the start of the payload, while the client is stalled and nothing is reserved.
	retained []byte
}

// receiveLargeWrite returns an error only if the connection cannot continue.
func (c *connection) receiveLargeWrite(r *request) error {
	write := largeWrite{request: r}
	defer write.releaseRetainedBytes()
	for {
		if _, err := c.reader.Peek(1); err != nil {
			return err
		}
		release, err := c.backend.ReserveWrite(c.client, int(r.length))
		if err != nil {
			refusalTime := time.Now()
			if err := c.skipPayload(r, len(write.retained)); err != nil {
				return err
			}
			c.refusals.refuseChange(r, err, time.Since(refusalTime))
			return nil
		}
		isStarted, err := write.receivePayload()
		c.client.IsStalled = !isStarted
		release()
		if isStarted || err != nil {
			return err
		}
	}
}

func (w *largeWrite) releaseRetainedBytes() {
	w.connection.memory.releaseRetainedBytes(w.retained)
	w.retained = nil
}

// receivePayload starts the write, or moves the received part to w.retained if the client stalls.
func (w *largeWrite) receivePayload() (isStarted bool, err error) {
	c, buffer := w.connection, bufferpool.Get(int(w.length))
	defer buffer.Release()
	receivedLength := copy(buffer.Bytes, w.retained)
	w.releaseRetainedBytes()
	progressLength := receivedLength
	for stallDuration := time.Duration(0); stallDuration < payloadStallTimeout; {
		length, err := c.readForStallInterval(buffer.Bytes[receivedLength:])
		receivedLength += length
		switch {
		case err == nil:
			c.passToQueue(w.request, buffer.Bytes)
			return true, nil
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return false, err
		case receivedLength-progressLength >= minProgressBytes || !c.memory.budget.HasWaitingWrites():
			stallDuration, progressLength = 0, receivedLength
		default:
			retained, isRetained := c.memory.tryRetainBytes(buffer.Bytes[:receivedLength])
			if isRetained {
				w.retained = retained
				return false, nil
			}
			stallDuration += stallInterval
		}
	}
	return false, fmt.Errorf("%w: received %d of %d bytes of a write", errStalled, receivedLength, w.length)
}

func (c *connection) readForStallInterval(buffer []byte) (int, error) {
	// Setting a deadline fails only on a closed socket, which the read reports.
	_ = c.socket.SetReadDeadline(time.Now().Add(stallInterval))
	defer func() { _ = c.socket.SetReadDeadline(time.Time{}) }()
	return io.ReadFull(c.reader, buffer)
}
