package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// A handshake takes about 1 ms of CPU time, so those of the API get a tenth of a core. Without a limit,
	// thousands of them precede Raft's heartbeats in Go's run queues (journal/command-admission.md).
	apiHandshakeInterval = 10 * time.Millisecond
	apiHandshakeBurst    = 64
	// maxWaitingHandshakes leaves the other half of maxPendingConnections to the other services.
	maxWaitingHandshakes = maxPendingConnections / 2
	maxAdmissionDelay    = 2 * time.Second
)

var (
	errTooManyHandshakes = errors.New("too many API handshakes are waiting")
	errClientClosed      = errors.New("the client closed the connection before its handshake was admitted")
)

// handshakeLimiter limits the rate of handshakes. It is safe for concurrent use.
//
// It admits them in random order. A waiting client also connects to other nodes, and closes those connections
// when its command ends. In order of arrival, all nodes would complete the handshakes of the same client at once.
type handshakeLimiter struct {
	tokens       *rate.Limiter
	waitingCount atomic.Int64
}

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{tokens: rate.NewLimiter(rate.Every(apiHandshakeInterval), apiHandshakeBurst)}
}

// waitForAdmission returns nil when the handshake on conn may continue.
func (l *handshakeLimiter) waitForAdmission(ctx context.Context, conn net.Conn) error {
	defer l.waitingCount.Add(-1)
	if l.waitingCount.Add(1) > maxWaitingHandshakes {
		return errTooManyHandshakes
	}
	for !hasInputEnded(conn) {
		if l.tokens.Allow() {
			return nil
		}
		// Together, the waiting handshakes try twice per token.
		if err := retry.Sleep(ctx, rand.N(min(time.Duration(l.waitingCount.Load())*apiHandshakeInterval, maxAdmissionDelay))); err != nil {
			return err
		}
	}
	return errClientClosed
}

// hasInputEnded reports whether the peer has closed conn. It returns false if that is unknown.
func hasInputEnded(conn net.Conn) bool {
	polled, hasDescriptor := conn.(*socket)
	if !hasDescriptor {
		return false
	}
	readyCount, err := polled.UseDescriptor(func(descriptor int) (int, error) {
		return unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return err == nil && readyCount > 0
}
