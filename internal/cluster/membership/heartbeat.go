package membership

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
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
			a.heartbeatCount.Add(1)
		}
	}
	return err
}

// writeLivenessRecord also rejects a pending claim to the node's name.
func (a *Agent) writeLivenessRecord(tx *catalog.Transaction) error {
	self := a.config.Self
	return a.records.Write(tx, livenessKeyPrefix+string(self.Name), nodeRecord{Boot: self.Boot, IsClientOnly: self.IsClientOnly, Locks: a.config.Locks, RejectsClaims: true})
}

// restoreLivenessRecord writes the record again if it has expired or has a claimant.
func (a *Agent) restoreLivenessRecord(ctx context.Context) error {
	switch record, err := a.records.Get(ctx, livenessKeyPrefix+string(a.config.Self.Name)); {
	case errors.Is(err, catalog.ErrNotFound):
		a.config.Logger.Warn("liveness timeout expired; other nodes saw this node as down")
		return a.rejoinCatalog(ctx)
	case err != nil || record.Value.Claimant == 0:
		return err
	default:
		a.claimLog.Do(func() {
			a.config.Logger.Warn("refusing another process that has this node's name", "other_boot", record.Value.Claimant)
		})
	}
	_, err := a.catalog.Transact(ctx, a.requireOwnRecord, a.writeLivenessRecord)
	return err
}

// rejoinCatalog writes the liveness record only in a catalog that BeforeRejoin has seen.
func (a *Agent) rejoinCatalog(ctx context.Context) error {
	for {
		restore, err := a.catalog.GetRestore(ctx)
		if err == nil && a.config.BeforeRejoin != nil {
			err = a.config.BeforeRejoin(ctx)
		}
		if err == nil {
			_, err = a.catalog.Transact(ctx, catalog.RequireRestore(restore), a.requireOwnRecord, a.writeLivenessRecord)
		}
		if !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
}

// maintainLivenessRecord restores the record after each signal of needsRestore, and deletes it on return.
func (a *Agent) maintainLivenessRecord(ctx context.Context, needsRestore <-chan struct{}) (err error) {
	self := catalog.Member{Node: a.config.Self.Name, Boot: a.config.Self.Boot}
	for err == nil {
		if err = notify.Wait(ctx, needsRestore); err == nil {
			err = a.restoreLivenessRecord(ctx)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	if stopErr := a.markDown(ctx, self, func() bool { return true }); stopErr != nil {
		a.config.Logger.Debug("liveness record is left to expire", "error", stopErr)
	}
	return err
}
