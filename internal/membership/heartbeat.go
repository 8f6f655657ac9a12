package membership

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	// heartbeatInterval lets three consecutive heartbeats fail before the node counts as down.
	heartbeatInterval = livenessTimeout / 4
	// stopTimeout bounds the delay of a graceful stop when the catalog is down.
	stopTimeout = 500 * time.Millisecond
)

func (a *Agent) sendHeartbeats(ctx context.Context) (err error) {
	for err == nil {
		if err = retry.Sleep(ctx, heartbeatInterval); err == nil {
			err = a.catalog.SendHeartbeat(ctx, a.config.Self.Boot)
		}
	}
	return err
}

// markUp runs step and writes this process's liveness record, atomically.
func (a *Agent) markUp(ctx context.Context, step catalog.Option) error {
	self := a.config.Self
	_, err := a.catalog.Transact(ctx, step, a.records.PutRecord(livenessKeyPrefix+string(self.Name), nodeRecord{Boot: self.Boot}))
	return err
}

// maintainLivenessRecord writes the record again after each signal of isMissing, and deletes it on return.
func (a *Agent) maintainLivenessRecord(ctx context.Context, isMissing <-chan struct{}) (err error) {
	self := catalog.Member{Node: a.config.Self.Name, Boot: a.config.Self.Boot}
	for err == nil {
		if err = notify.Wait(ctx, isMissing); err == nil {
			_, err = a.records.Get(ctx, livenessKeyPrefix+string(self.Node)) // The signal may precede the last write.
		}
		if errors.Is(err, catalog.ErrNotFound) {
			a.config.Logger.Warn("liveness timeout expired; other nodes saw this node as down")
			err = a.markUp(ctx, a.requireOwnRecord)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	if stopErr := a.markDown(ctx, self, func() bool { return true }); stopErr != nil {
		a.config.Logger.Debug("liveness record is left to expire", "error", stopErr)
	}
	return err
}
