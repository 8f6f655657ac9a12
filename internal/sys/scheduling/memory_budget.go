package scheduling

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// DefaultMemoryBytes is the default budget of a node, without its hash index.
	DefaultMemoryBytes = 1 << 30
	// MinMemoryBytes is the least budget.
	MinMemoryBytes = 256 << 20
	// MinReliableMemoryBytes is the budget below which the fixed costs of a process can exceed it under bulk load.
	MinReliableMemoryBytes = 512 << 20
	// minRequestPoolBytes gives a pool the heavy capacity for one request of 32 MiB with its overhead.
	minRequestPoolBytes = 48 << 20
)

// MemoryBudget divides the memory of one node among its uses. Each use has a pool of its own, and
// a holder waits only for pools that are listed after its own, so no cycle of waits can form.
type MemoryBudget struct {
	// Connections has the fixed cost of each client connection. Nothing waits for it.
	Connections *MemoryPool
	// ConnectionBuffers has what makes a connection faster: a large receive buffer, a deep queue
	// and idle workers. Nothing waits for it.
	ConnectionBuffers *MemoryPool
	// StalledTransfers has the partly transferred payloads of stalled clients. Nothing waits for it.
	StalledTransfers *MemoryPool
	// Payloads has the data of the large writes that are being received.
	Payloads *MemoryPool
	// Tails has the writes from their admission until they are published.
	Tails *MemoryPool
	// ExtraBlockedReads is no further memory. It bounds the part of BlockedReads beyond one read of each export.
	ExtraBlockedReads *MemoryPool
	// BlockedReads is no further memory. It bounds the part of RepeatedReads of the exports whose last repetition was preempted too.
	BlockedReads *MemoryPool
	// RepeatedReads is no further memory. It bounds the part of Replies that preempted reads hold in their later attempts.
	RepeatedReads *MemoryPool
	// Replies has the data of reads until it is sent.
	Replies *MemoryPool
	// PeerRequests has the blocks and log records that other nodes send, until they are stored.
	PeerRequests *MemoryPool

	totalBytes int64
}

// NewMemoryBudget returns an unused budget. What its pools and the caches leave of totalBytes
// is for the catalog, background work and garbage. registerer may be nil.
func NewMemoryBudget(totalBytes int64, registerer prometheus.Registerer) *MemoryBudget {
	b, factory := &MemoryBudget{totalBytes: totalBytes}, promauto.With(registerer)
	addPool := func(name string, capacityBytes, accountDivisor int64) *MemoryPool {
		pool, labels := NewMemoryPool(capacityBytes, capacityBytes/accountDivisor), prometheus.Labels{"pool": name}
		factory.NewGauge(prometheus.GaugeOpts{
			Name: "varve_memory_capacity_bytes", Help: "Size of a pool of the memory budget.", ConstLabels: labels,
		}).Set(float64(capacityBytes))
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_memory_reserved_bytes", Help: "Reserved part of a pool of the memory budget.", ConstLabels: labels,
		}, func() float64 { return float64(pool.GetUsedBytes()) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_memory_waiting_reservations", Help: "Reservations that wait for a pool of the memory budget.", ConstLabels: labels,
		}, func() float64 { return float64(pool.CountWaiting()) })
		return pool
	}
	b.Connections = addPool("connections", b.ScaleSize(128<<20), 2)
	b.ConnectionBuffers = addPool("connection_buffers", b.ScaleSize(48<<20), 4)
	b.StalledTransfers = addPool("stalled_transfers", b.ScaleSize(32<<20), 4)
	b.Payloads = addPool("payloads", max(b.ScaleSize(96<<20), minRequestPoolBytes), 4)
	b.Tails = addPool("tails", b.ScaleSize(288<<20), 1)
	b.Replies = addPool("replies", max(b.ScaleSize(96<<20), minRequestPoolBytes), 4)
	b.RepeatedReads = NewMemoryPool(b.Replies.capacityBytes/3, b.Replies.capacityBytes/8)
	b.BlockedReads = NewMemoryPool(b.Replies.capacityBytes/4, b.RepeatedReads.accountLimitBytes)
	b.ExtraBlockedReads = NewMemoryPool(b.BlockedReads.capacityBytes/2, b.RepeatedReads.accountLimitBytes)
	b.PeerRequests = addPool("peer_requests", b.ScaleSize(64<<20), 2)
	return b
}

// ScaleSize returns the size of a pool or cache that has defaultBytes in a budget of DefaultMemoryBytes.
func (b *MemoryBudget) ScaleSize(defaultBytes int64) int64 {
	return int64(float64(defaultBytes) * float64(b.totalBytes) / DefaultMemoryBytes)
}

// HasWaitingWrites reports whether a write waits for memory.
func (b *MemoryBudget) HasWaitingWrites() bool {
	return b.Payloads.CountWaiting() > 0 || b.Tails.CountWaiting() > 0
}

// HasWaitingReads reports whether a read waits for memory.
func (b *MemoryBudget) HasWaitingReads() bool {
	return b.Replies.CountWaiting() > 0 || b.RepeatedReads.CountWaiting() > 0 || b.BlockedReads.CountWaiting() > 0 || b.ExtraBlockedReads.CountWaiting() > 0
}
