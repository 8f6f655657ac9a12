package nbd

import (
	"bytes"
	"time"

	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// connectionBytes covers a connection with minReceiveBufferSize and minRequestsInFlight.
	connectionBytes = 96 << 10
	requestBytes    = 384

	// A client is stalled if it transfers less than minProgressBytes of a payload in stallInterval.
	// It loses its reservations if other requests wait for memory.
	stallInterval    = 100 * time.Millisecond
	minProgressBytes = 1 << 20
	// maxRetainedBytes bounds the part of one payload that is kept for a stalled client.
	maxRetainedBytes = 4 << 20
)

// exportMemory is the use of a node's memory budget by all connections of one export.
type exportMemory struct {
	*blockio.Memory
	budget               *scheduling.MemoryBudget
	connections, stalled *scheduling.MemoryAccount
}

func newExportMemory(budget *scheduling.MemoryBudget) *exportMemory {
	return &exportMemory{
		Memory: blockio.NewMemory(budget), budget: budget, connections: budget.Connections.NewAccount(), stalled: budget.StalledTransfers.NewAccount(),
	}
}

// tryRetainBytes copies a part of a stalled payload. After success, releaseRetainedBytes must follow.
func (m *exportMemory) tryRetainBytes(data []byte) (retained []byte, isRetained bool) {
	isRetained = len(data) <= maxRetainedBytes && m.stalled.TryReserve(int64(len(data)))
	if isRetained {
		retained = bytes.Clone(data)
	}
	return retained, isRetained
}

func (m *exportMemory) releaseRetainedBytes(retained []byte) { m.stalled.Release(int64(len(retained))) }
