package datapath

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
)

// writerCore is what the stages of one Writer share: its identity, its lifetime and its lock.
type writerCore struct {
	config   Config
	logger   *slog.Logger
	volumeID id.Volume
	epoch    id.Epoch
	log      *writelog.Writer

	// ctx ends when the writer stops. Its cause is the error of all later requests.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	// mutex guards the state of all stages, so that a write moves from one to the next atomically.
	mutex sync.Mutex
	// changed is closed at the next acknowledgement or publish. It is nil while nothing waits.
	changed chan struct{}
}

// signal wakes one goroutine. Notifications before the wake-up coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() { notify.Send(s) }

func (c *writerCore) checkEpoch(volume catalog.Volume) error { return CheckEpoch(volume, c.epoch) }

// stopIfFatal includes the loss of a log record, because a salvage discards all later writes.
func (c *writerCore) stopIfFatal(err error) {
	if errors.Is(err, ErrFenced) || errors.Is(err, catalog.ErrNotFound) || errors.Is(err, writelog.ErrDataLost) {
		c.cancel(err)
	}
}

// retryUntilStopped repeats operation until it succeeds or the writer stops.
func (c *writerCore) retryUntilStopped(step string, operation func() error) {
	_ = retry.UntilSuccess(c.ctx, func() error { // The only error is the end of c.ctx.
		err := operation()
		if err != nil && c.ctx.Err() == nil {
			c.logger.Warn("destage failed and will be retried", "step", step, "error", err)
		}
		return err
	})
}

// broadcastChange requires the mutex.
func (c *writerCore) broadcastChange() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// watchChanges returns a channel that the next broadcastChange closes. It requires the mutex.
func (c *writerCore) watchChanges() <-chan struct{} {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

// waitUntil waits until condition, which runs under the mutex, holds.
func (c *writerCore) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		c.mutex.Lock()
		if condition() {
			c.mutex.Unlock()
			return nil
		}
		changed := c.watchChanges()
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
}
