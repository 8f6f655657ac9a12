package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// vanishedClientTimeout is the downtime after which a client-only node without attachments is removed.
	vanishedClientTimeout  = 5 * time.Minute
	vanishedClientInterval = 30 * time.Second
	clientRemoverKey       = 0x636c69656e74
)

// RemoveClientNode removes a client-only node that has no attachments. It returns ErrActive unless the node is down.
func (r *Registry) RemoveClientNode(ctx context.Context, name id.Node) error {
	requireDownClient := func(tx *catalog.Transaction) error {
		record, exists, recordErr := r.records.Read(tx, nodeKeyPrefix+string(name))
		_, isUp, livenessErr := r.records.Read(tx, livenessKeyPrefix+string(name))
		if isUp || exists && !record.Value.IsClientOnly {
			return fmt.Errorf("%s: %w", name, ErrActive)
		}
		return errors.Join(recordErr, livenessErr)
	}
	if err := r.BeginDrain(ctx, name, requireDownClient); err != nil {
		return err
	}
	return r.RemoveNode(ctx, name, requireDownClient, r.RequireNotActive(name))
}

func (a *Agent) removeVanishedClients(ctx context.Context) error {
	for retry.Sleep(ctx, vanishedClientInterval) == nil {
		snapshot := a.GetSnapshot()
		if snapshot.SelectCoordinator(clientRemoverKey) != a.config.Self.Name {
			continue
		}
		for _, node := range snapshot.ListClientNodes() {
			var err error
			if node.Up && node.State == Draining { // It has returned during its removal.
				err = a.ChangeState(ctx, node.Name, Draining, Active)
			} else if !node.Up && time.Since(node.DownSince) >= vanishedClientTimeout {
				err = a.RemoveClientNode(ctx, node.Name)
			}
			if err != nil {
				a.config.Logger.Debug("cannot remove a client-only node", "error", err)
			}
		}
	}
	return ctx.Err()
}
