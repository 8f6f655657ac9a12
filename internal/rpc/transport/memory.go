package transport

import (
	"context"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// SetMemoryPool bounds the requests with Method.ReservesMemory on all connections that are accepted from now on.
func (e *Endpoint) SetMemoryPool(pool *scheduling.MemoryPool) { e.memoryPool.Store(pool) }

// frameMemory reserves the memory of one connection's requests before their bodies are read.
// The goroutine that reads the requests owns it. A nil frameMemory reserves nothing.
type frameMemory struct {
	account *scheduling.MemoryAccount
	// reservedBytes belongs to the current frame.
	reservedBytes int64
}

// attachMemoryPool makes reader wait for the endpoint's pool, if there is one.
func (in *inbound) attachMemoryPool(ctx context.Context, reader *frameReader) {
	pool := in.endpoint.memoryPool.Load()
	if pool == nil {
		return
	}
	in.memory = &frameMemory{account: pool.NewAccount()}
	reader.reserveBody = func(header frameHeader, length int) error {
		if header.kind != frameRequest || !in.endpoint.findHandler(header.code).method.ReservesMemory {
			return nil
		}
		byteCount := int64(bufferpool.ComputeCapacity(length) + handlerOverhead)
		err := in.memory.account.Reserve(ctx, byteCount)
		if err == nil {
			in.memory.reservedBytes = byteCount
		}
		return err
	}
}

// takeReservation passes the reservation of the current frame to the caller, who must call releaseBytes.
func (m *frameMemory) takeReservation() (byteCount int64) {
	if m != nil {
		byteCount, m.reservedBytes = m.reservedBytes, 0
	}
	return byteCount
}

// releaseBytes is safe for concurrent use.
func (m *frameMemory) releaseBytes(byteCount int64) {
	if m != nil {
		m.account.Release(byteCount)
	}
}

// releaseFrame releases the reservation of the current frame, unless a handler has taken it.
func (m *frameMemory) releaseFrame() { m.releaseBytes(m.takeReservation()) }
