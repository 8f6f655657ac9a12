package nbd

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// stallHandler lets a sender take the memory of replies from a client that does not read them.
type stallHandler interface {
	isMemoryNeeded() bool
	// setStalled brackets the time in which the sender refuses each repeatableReply.
	setStalled(isStalled bool)
}

// repeatableReply is a message whose payload can be released and produced again.
type repeatableReply interface {
	// repeatLater withdraws a message of which nothing was written. Its onSent does not run.
	repeatLater()
	// writeRemainder releases the payload, and then writes what is left of the message's parts.
	writeRemainder(write func(parts ...[]byte) error) error
}

// writeBatch writes s.vectors, which are the parts of s.batch. It may remove withdrawn messages from s.batch.
func (s *sender) writeBatch() error {
	if s.stalls == nil {
		return s.writeVectors(s.vectors...)
	}
	for {
		unsentBytes := bufferpool.SumLengths(s.vectors)
		// Setting a deadline fails only on a closed socket, which the write reports.
		_ = s.socket.SetWriteDeadline(time.Now().Add(stallInterval))
		err := s.writeVectors(s.vectors...)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if unsentBytes-bufferpool.SumLengths(s.vectors) < minProgressBytes && s.stalls.isMemoryNeeded() {
			_ = s.socket.SetWriteDeadline(time.Time{})
			return s.writeStalledBatch()
		}
	}
}

// writeStalledBatch releases all payloads, and completes only the message that may be partly written.
func (s *sender) writeStalledBatch() error {
	sentCount := 0
	for ; sentCount < len(s.batch)-1 && bufferpool.SumLengths(s.vectors[2*sentCount:][:2]) == 0; sentCount++ {
		s.batch[sentCount].onSent()
	}
	partial, unsent := s.batch[sentCount], slices.Clone(s.batch[sentCount+1:])
	partial.parts, s.batch = [2][]byte(s.vectors[2*sentCount:]), append(s.batch[:0], partial)
	clear(s.vectors)

	s.stalls.setStalled(true)
	s.mutex.Lock()
	unsent, s.queue, s.isStalled = append(unsent, s.queue...), s.queue[:0], true
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		s.isStalled = false
		s.mutex.Unlock()
		s.stalls.setStalled(false)
	}()
	for _, m := range unsent {
		s.send(m, false)
	}
	if partial.repeatable == nil {
		return s.writeVectors(partial.parts[:]...)
	}
	return partial.repeatable.writeRemainder(s.writeVectors)
}
