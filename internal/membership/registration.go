package membership

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	// renewalsPerTimeout lets three consecutive renewals fail before the node counts as down.
	renewalsPerTimeout = 4
	// nameConflictTimeouts is how many liveness timeouts a new process waits for the
	// lease of a predecessor at another address to expire.
	nameConflictTimeouts = 3
	// revokeTimeout bounds the delay of a graceful stop when the catalog is down.
	revokeTimeout = 500 * time.Millisecond
)

// verifyCatalogID keeps a node that holds blocks out of a new, empty catalog, whose
// garbage collector would delete them all.
func (a *Agent) verifyCatalogID(ctx context.Context) error {
	identities := catalog.NewCollection[string](a.catalog, "identity")
	var catalogID string
	_, err := a.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		record, exists, err := identities.Read(tx, "catalog")
		catalogID = record.Value
		switch {
		case err != nil:
			return err
		case a.catalogID != "" && a.catalogID != catalogID:
			return fmt.Errorf("%w (%s): restore that catalog from a backup, or empty the data directory to discard its blocks", ErrForeignCatalog, a.catalogID)
		case exists:
			return nil
		}
		catalogID = rand.Text()
		return identities.Write(tx, "catalog", catalogID)
	})
	if err != nil || a.catalogID == catalogID {
		return err
	}
	a.catalogID = catalogID
	return a.saveCache()
}

// registerNode makes this process the owner of the node's name.
func (a *Agent) registerNode(ctx context.Context) (catalog.Lease, error) {
	for attempt := 0; ; attempt++ {
		lease, err := a.acquireLease(ctx, a.claimName)
		if !errors.Is(err, ErrNameInUse) || attempt == nameConflictTimeouts*renewalsPerTimeout {
			return lease, err
		}
		if err := retry.Sleep(ctx, a.config.LivenessTimeout/renewalsPerTimeout); err != nil {
			return 0, err
		}
	}
}

// claimName replaces a predecessor at the same address at once: this process listens on
// that address, so the predecessor has exited.
func (a *Agent) claimName(tx *catalog.Transaction) error {
	self := a.config.Self
	previous, _, nodeErr := a.records.Read(tx, nodeKeyPrefix+string(self.Name))
	_, isUp, livenessErr := a.records.Read(tx, livenessKeyPrefix+string(self.Name))
	if err := errors.Join(nodeErr, livenessErr); err != nil {
		return err
	}
	record := previous.Value
	if isUp && record.Address != self.Address {
		return a.newNameInUseError(record.Address)
	}
	record.Boot, record.Address, record.Zone, record.CapacityBytes = self.Boot, self.Address, self.Zone, self.CapacityBytes
	record.StoreFailed = false
	if record.State == Destroyed {
		record.State = Active
	}
	return a.records.Write(tx, nodeKeyPrefix+string(self.Name), record)
}

// ReportStoreAvailability keeps the state of this node's block store in its record. It
// must start after Registered, and returns nil when ctx ends.
func (a *Agent) ReportStoreAvailability(ctx context.Context, getAvailability func() (isAvailable bool, changed <-chan struct{})) error {
	for wasAvailable := true; ctx.Err() == nil; {
		isAvailable, changed := getAvailability()
		if isAvailable != wasAvailable {
			err := a.updateNode(ctx, a.config.Self.Name, func(record *nodeRecord) {
				if record.Boot == a.config.Self.Boot {
					record.StoreFailed = !isAvailable
				}
			})
			if err != nil && ctx.Err() == nil && !errors.Is(err, catalog.ErrNotFound) { // Run reports a removal.
				return fmt.Errorf("record the availability of the block store: %w", err)
			}
			wasAvailable = isAvailable
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (a *Agent) requireOwnRecord(tx *catalog.Transaction) error {
	record, exists, err := a.records.Read(tx, nodeKeyPrefix+string(a.config.Self.Name))
	if err != nil {
		return err
	}
	return a.checkOwnRecord(&record.Value, exists)
}

// acquireLease runs step and writes the liveness record under a new lease, atomically.
func (a *Agent) acquireLease(ctx context.Context, step catalog.Option) (catalog.Lease, error) {
	for {
		lease, err := a.catalog.GrantLease(ctx, a.config.LivenessTimeout)
		if err != nil {
			return 0, err
		}
		_, err = a.catalog.Transact(ctx, step, func(tx *catalog.Transaction) error {
			return a.records.WriteLeased(tx, livenessKeyPrefix+string(a.config.Self.Name), nodeRecord{Boot: a.config.Self.Boot}, lease)
		})
		if !errors.Is(err, catalog.ErrLeaseExpired) {
			return lease, err
		}
	}
}

// maintainLease renews lease, replaces it after it has expired, and revokes it on return.
func (a *Agent) maintainLease(ctx context.Context, lease catalog.Lease) (err error) {
	for err == nil {
		if err = retry.Sleep(ctx, a.config.LivenessTimeout/renewalsPerTimeout); err == nil {
			err = a.catalog.RenewLease(ctx, lease)
		}
		if errors.Is(err, catalog.ErrLeaseExpired) {
			a.config.Logger.Warn("liveness lease expired; other nodes saw this node as down")
			lease, err = a.acquireLease(ctx, a.requireOwnRecord)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), revokeTimeout)
	defer cancel()
	if revokeErr := a.catalog.RevokeLease(ctx, lease); revokeErr != nil {
		a.config.Logger.Debug("liveness lease is left to expire", "error", revokeErr)
	}
	return err
}
