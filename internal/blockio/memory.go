package blockio

import "github.com/varve-storage/varve/internal/scheduling"

// maxSmallReplyBytes selects the account of a reply.
const maxSmallReplyBytes = 512 << 10

// Memory is the use of a node's memory budget by all connections of one export.
type Memory struct {
	// Buffers covers the receive buffers of the server.
	Buffers *scheduling.MemoryAccount
	// With two accounts, a small read does not wait for the large ones of its own export.
	smallReplies, largeReplies *scheduling.MemoryAccount
}

// NewMemory returns the accounts of a new export.
func NewMemory(budget *scheduling.MemoryBudget) *Memory {
	return &Memory{Buffers: budget.ConnectionBuffers.NewAccount(), smallReplies: budget.Replies.NewAccount(), largeReplies: budget.Replies.NewAccount()}
}

func (m *Memory) selectReplyAccount(byteCount int64) *scheduling.MemoryAccount {
	if byteCount <= maxSmallReplyBytes {
		return m.smallReplies
	}
	return m.largeReplies
}
