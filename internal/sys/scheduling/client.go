package scheduling

import (
	"context"
	"errors"
)

// ErrClientClosed reports a request that was dropped because its connection has ended.
var ErrClientClosed = errors.New("the connection of the request is closed")

// Client is the connection on which requests arrive. It starts one write at a time.
// A nil Client never closes.
type Client struct {
	ctx           context.Context
	hasPeerClosed func() bool
	// IsStalled means that the last payload did not arrive in full. It belongs to the goroutine that starts writes.
	IsStalled bool
}

// NewClient returns a client whose server cancels ctx when it closes the connection.
// hasPeerClosed, which may be nil, must not block, and must not depend on the server having read all input.
func NewClient(ctx context.Context, hasPeerClosed func() bool) *Client {
	return &Client{ctx: ctx, hasPeerClosed: hasPeerClosed}
}

// Done returns a channel that is closed when the server closes the connection.
func (c *Client) Done() <-chan struct{} {
	if c == nil {
		return nil
	}
	return c.ctx.Done()
}

// IsClosed reports whether either end has closed the connection, so that no reply can arrive. It may make a system call.
func (c *Client) IsClosed() bool {
	return c != nil && (c.ctx.Err() != nil || c.hasPeerClosed != nil && c.hasPeerClosed())
}
