package nbd

import (
	"bytes"
	"time"

	"github.com/varve-storage/varve/internal/scheduling"
)

const (
	// connectionBytes covers a connection with minReceiveBufferSize and minRequestsInFlight.
	connectionBytes = 96 << 10
	requestBytes    = 384
	// maxSmallReplyBytes selects the account of a reply.
	maxSmallReplyBytes = 512 << 10

	// A client is stalled if it transfers less than minProgressBytes of a payload in stallInterval.
	// It loses its reservations if other requests wait for memory.
	stallInterval    = 100 * time.Millisecond
	minProgressBytes = 1 << 20
	// maxRetainedBytes bounds the part of one payload that is kept for a stalled client.
	maxRetainedBytes = 4 << 20
)

// exportMemory is the use of a node's memory budget by all connections of one export.
type exportMemory struct {
	budget                        *scheduling.MemoryBudget
	connections, buffers, stalled *scheduling.MemoryAccount
	// With two accounts, a small read does not wait for the large ones of its own export.
	smallReplies, largeReplies *scheduling.MemoryAccount
}

func newExportMemory(budget *scheduling.MemoryBudget) *exportMemory {
	return &exportMemory{
		budget: budget, connections: budget.Connections.NewAccount(), buffers: budget.ConnectionBuffers.NewAccount(),
		stalled: budget.StalledTransfers.NewAccount(), smallReplies: budget.Replies.NewAccount(), largeReplies: budget.Replies.NewAccount(),
	}
}

func (m *exportMemory) selectReplyAccount(byteCount int64) *scheduling.MemoryAccount {
	if byteCount <= maxSmallReplyBytes {
		return m.smallReplies
	}
	return m.largeReplies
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
