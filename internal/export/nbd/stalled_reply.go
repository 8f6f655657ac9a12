package nbd

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
)

// rereadChunkSize is the only memory that a stalled reply needs. It is part of connectionBytes.
const rereadChunkSize = 32 << 10

// isMemoryNeeded implements stallHandler.
func (c *connection) isMemoryNeeded() bool { return c.memory.budget.HasWaitingReads() }

// setStalled implements stallHandler.
func (c *connection) setStalled(isStalled bool) { c.queue.SetStalled(isStalled) }

// repeatLater implements repeatableReply.
func (r *request) repeatLater() {
	r.clearReply()
	r.Repeat()
}

// writeRemainder implements repeatableReply. A remainder that is too long to retain is read again in chunks.
// Their checksums prove that the reply is still the result of one atomic read.
func (r *request) writeRemainder(write func(parts ...[]byte) error) error {
	c, header, remainder := r.connection, r.reply.parts[0], r.reply.parts[1]
	retained, isRetained := c.memory.tryRetainBytes(remainder)
	if isRetained {
		defer c.memory.releaseRetainedBytes(retained)
		r.releasePayload(false)
		return write(header, retained)
	}
	if r.command != commandRead {
		return fmt.Errorf("%w: %d bytes of a block status reply are unread", errStalled, len(remainder))
	}
	end := block.Offset(r.offset) + block.Offset(r.length)
	offset, seed := end-block.Offset(len(remainder)), maphash.MakeSeed()
	var checksums []uint64
	for chunk := range slices.Chunk(remainder, rereadChunkSize) {
		checksums = append(checksums, maphash.Bytes(seed, chunk))
	}
	r.releasePayload(false)

	chunk := make([]byte, rereadChunkSize)
	for _, expected := range checksums {
		chunk = chunk[:min(rereadChunkSize, end-offset)]
		if err := blockio.Read(c.ctx, c.backend, offset, chunk); err != nil {
			return err
		}
		if maphash.Bytes(seed, chunk) != expected {
			return fmt.Errorf("%w: offset %d of a partly sent read was overwritten", errStalled, offset)
		}
		if err := write(header, chunk); err != nil {
			return err
		}
		header, offset = nil, offset+block.Offset(len(chunk))
	}
	return nil
}
