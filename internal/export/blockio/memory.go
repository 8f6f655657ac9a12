package blockio

import (
	"context"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// maxSmallReplyBytes selects the account of a reply.
const maxSmallReplyBytes = 512 << 10

// Memory is the use of a node's memory budget by all connections of one export.
type Memory struct {
	// Buffers covers the receive buffers of the server.
	Buffers *scheduling.MemoryAccount
	// With two accounts, a small read does not wait for the large ones of its own export.
	smallReplies, largeReplies *scheduling.MemoryAccount
	// A preempted read takes repeatQuota and then repeatedReplies, so it keeps no first attempt of its export waiting.
	repeatQuota, repeatedReplies *scheduling.MemoryAccount
	// isBlocked means that the last repetition was preempted too. The next ones then take blockedQuota
	// first, so that they leave some repeatQuota to the exports whose Backend answers again.
	isBlocked    atomic.Bool
	blockedQuota *scheduling.MemoryAccount
	// Before blockedQuota, one repetition takes probeSlot, and the others extraQuota. That leaves
	// room for one read of each blocked export, which completes as soon as its Backend answers again.
	probeSlot  chan struct{}
	extraQuota *scheduling.MemoryAccount

	budget *scheduling.MemoryBudget
}

// NewMemory returns the accounts of a new export.
func NewMemory(budget *scheduling.MemoryBudget) *Memory {
	return &Memory{
		Buffers: budget.ConnectionBuffers.NewAccount(), smallReplies: budget.Replies.NewAccount(), largeReplies: budget.Replies.NewAccount(),
		repeatQuota: budget.RepeatedReads.NewAccount(), repeatedReplies: budget.Replies.NewAccount(), blockedQuota: budget.BlockedReads.NewAccount(), budget: budget,
		probeSlot: make(chan struct{}, 1), extraQuota: budget.ExtraBlockedReads.NewAccount(),
	}
}

// replyMemory is the memory of one readQueue.
type replyMemory interface {
	tryReserve(byteCount int64) bool
	reserve(ctx context.Context, r *Request) error
	release(r *Request)
	// isContended reports whether a read of any export waits for this memory.
	isContended() bool
}

type firstAttemptMemory struct{ *Memory }

func (m firstAttemptMemory) selectAccount(byteCount int64) *scheduling.MemoryAccount {
	if byteCount <= maxSmallReplyBytes {
		return m.smallReplies
	}
	return m.largeReplies
}

func (m firstAttemptMemory) tryReserve(byteCount int64) bool {
	return m.selectAccount(byteCount).TryReserve(byteCount)
}

func (m firstAttemptMemory) reserve(ctx context.Context, r *Request) error {
	byteCount := r.computeReplyMemory()
	return m.selectAccount(byteCount).Reserve(ctx, byteCount)
}

func (m firstAttemptMemory) release(r *Request) {
	byteCount := r.computeReplyMemory()
	m.selectAccount(byteCount).Release(byteCount)
}

func (m firstAttemptMemory) isContended() bool { return m.budget.Replies.CountWaiting() > 0 }

type repeatMemory struct{ *Memory }

func (m repeatMemory) computeQuota(byteCount int64) int64 {
	return min(byteCount, m.budget.RepeatedReads.GetHeavyCapacity())
}

// tryReserve leaves every reservation to the goroutine that drains the backlog.
func (repeatMemory) tryReserve(int64) bool { return false }

func (m repeatMemory) reserve(ctx context.Context, r *Request) error {
	byteCount := r.computeReplyMemory()
	if m.isBlocked.Load() {
		if err := m.reserveBlockedQuota(ctx, r); err != nil {
			return err
		}
	}
	err := m.repeatQuota.Reserve(ctx, m.computeQuota(byteCount))
	if err == nil {
		if err = m.repeatedReplies.Reserve(ctx, byteCount); err != nil {
			m.repeatQuota.Release(m.computeQuota(byteCount))
		}
	}
	if err != nil {
		m.releaseBlockedQuota(r)
	}
	return err
}

func (m repeatMemory) release(r *Request) {
	byteCount := r.computeReplyMemory()
	m.repeatedReplies.Release(byteCount)
	m.repeatQuota.Release(m.computeQuota(byteCount))
	m.releaseBlockedQuota(r)
}

// reserveBlockedQuota reserves nothing if it fails, or if the Backend answers again before there is room.
func (m repeatMemory) reserveBlockedQuota(ctx context.Context, r *Request) error {
	extraBytes := min(r.computeReplyMemory(), m.budget.ExtraBlockedReads.GetHeavyCapacity())
	extra := m.extraQuota.StartReservation(extraBytes)
	select {
	case m.probeSlot <- struct{}{}:
		extra.Cancel()
		r.hasProbeSlot = true
	case <-extra.Granted():
		r.extraQuotaBytes = extraBytes
	case <-ctx.Done():
		extra.Cancel()
		return context.Cause(ctx)
	}
	blockedBytes := min(r.computeReplyMemory(), m.budget.BlockedReads.GetHeavyCapacity())
	blocked := m.blockedQuota.StartReservation(blockedBytes)
	waitForBackend(ctx, r, blocked)
	if blocked.IsGranted() {
		r.blockedQuotaBytes = blockedBytes
		return nil
	}
	blocked.Cancel()
	m.releaseBlockedQuota(r)
	return context.Cause(ctx)
}

// waitForBackend returns once ctx has ended, reservation is granted, or the Backend no longer blocks r. It reads
// the range of r into a buffer of one block, which needs no reservation: a connection has at most one such call.
func waitForBackend(ctx context.Context, r *Request, reservation *scheduling.Reservation) {
	if reservation.IsGranted() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The last read may outlive this call, so neither of these is reused.
	buffer, results := make([]byte, block.Size), make(chan error, 1)
	for position := uint64(0); position < r.Length; position += block.Size {
		if r.Operation == OperationRead {
			r.queue.config.Backend.StartRead(ctx, r.Offset+block.Offset(position), buffer[:min(block.Size, r.Length-position)], func(err error) { results <- err })
		}
		select {
		case err := <-results:
			if err != nil {
				return
			}
		case <-reservation.Granted():
			return
		case <-ctx.Done():
			return
		}
	}
}

func (m repeatMemory) releaseBlockedQuota(r *Request) {
	m.blockedQuota.Release(r.blockedQuotaBytes)
	m.extraQuota.Release(r.extraQuotaBytes)
	if r.hasProbeSlot {
		<-m.probeSlot
	}
	r.blockedQuotaBytes, r.extraQuotaBytes, r.hasProbeSlot = 0, 0, false
}

func (m repeatMemory) isContended() bool { return m.budget.HasWaitingReads() }
