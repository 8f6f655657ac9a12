package transport

import (
	"context"
	"crypto/tls"
	"math"

	"golang.org/x/sys/unix"
)

// connectionKey selects the net.Conn of a request in its handler's context.
type connectionKey struct{}

// PaceReplies makes the kernel send at most bytesPerSecond on the connection of the handler with
// the context ctx. A burst then waits in that socket, and not in a network queue that other
// connections share. It has no effect on a connection or kernel without pacing.
func PaceReplies(ctx context.Context, bytesPerSecond float64) {
	secured, isTLS := ctx.Value(connectionKey{}).(*tls.Conn)
	if !isTLS {
		return
	}
	if paced, hasDescriptor := secured.NetConn().(*socket); hasDescriptor {
		_, _ = paced.UseDescriptor(func(descriptor int) (int, error) {
			return 0, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(max(bytesPerSecond, 1), math.MaxInt32)))
		})
	}
}
