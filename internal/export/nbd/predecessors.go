package nbd

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
)

const (
	// drainTimeout is how long a closed client's unread requests are still started after a new client has connected.
	drainTimeout = 100 * time.Millisecond
	// settleTimeout keeps an export readable while its log accepts no writes. The Backend then delays only the reads of their ranges.
	settleTimeout = time.Second
)

// settlePredecessors waits until the writes of the clients that closed before successor connected have completed
// or were dropped. Neither the order of writes nor what successor reads depends on this wait.
func (s *Server) settlePredecessors(successor *connection) {
	s.mutex.Lock()
	s.unsettled = slices.DeleteFunc(s.unsettled, (*connection).isSettled)
	closed := slices.Clone(s.unsettled)
	s.unsettled = append(s.unsettled, successor)
	s.mutex.Unlock()
	closed = slices.DeleteFunc(closed, func(c *connection) bool { return !c.client.IsClosed() })
	waitUntilSettled(successor.ctx, closed, drainTimeout)
	for _, c := range closed {
		_ = c.Close() // It may be closed already.
	}
	waitUntilSettled(successor.ctx, closed, settleTimeout)
}

func waitUntilSettled(ctx context.Context, connections []*connection, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, c := range connections {
		_ = notify.Wait(ctx, c.settled) // The caller continues after the timeout.
	}
}

func (c *connection) isSettled() bool { return c.pendingWrites.Load() == receiveEnded }
