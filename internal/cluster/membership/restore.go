package membership

import (
	"cmp"
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// addNodesToRestoredCatalog records as down the nodes of the view that a restored catalog lacks, once per restore.
// Until they register, they may acknowledge writes of the lost catalog, and may store the only copies of blocks.
func (a *Agent) addNodesToRestoredCatalog(ctx context.Context) error {
	nodes := a.GetSnapshot().ListNodes()
	restore, err := a.catalog.GetRestore(ctx)
	if err != nil || restore.Time == 0 || int64(restore.Time) == a.restoreTime.Load() {
		return err
	}
	records, err := a.records.List(ctx, nodeKeyPrefix)
	isListed := map[string]bool{}
	for _, record := range records {
		isListed[record.Key] = true
	}
	for _, node := range nodes {
		if err == nil && node.State != Destroyed && !isListed[nodeKeyPrefix+string(node.Name)] {
			_, err = a.catalog.Transact(ctx, func(tx *catalog.Transaction) error { return a.createDownNode(tx, node) })
		}
	}
	if err == nil {
		a.restoreTime.Store(int64(restore.Time))
	}
	return err
}

// createDownNode changes no existing record, and omits a node that was removed before the backup and has not joined again.
func (a *Agent) createDownNode(tx *catalog.Transaction, node Node) error {
	if _, exists, err := a.records.Read(tx, nodeKeyPrefix+string(node.Name)); err != nil || exists {
		return err
	}
	if removal, exists, err := a.records.Read(tx, removalKeyPrefix+string(node.Name)); err != nil || exists && removal.Value.Boot == node.Boot {
		return err
	}
	record := nodeRecord{Boot: node.Boot, Directory: node.Directory, Address: node.Address, Zone: node.Zone, State: node.State, CapacityBytes: node.CapacityBytes}
	return errors.Join(a.records.Write(tx, nodeKeyPrefix+string(node.Name), record),
		a.records.Write(tx, supportKeyPrefix+string(node.Name), nodeRecord{Boot: node.Boot, ClusterVersion: node.MaxClusterVersion}))
}

// watchRestores calls addNodesToRestoredCatalog for the restores during which this process runs.
func (a *Agent) watchRestores(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := a.catalog.WatchRestore(ctx, func() {
		if err := a.addNodesToRestoredCatalog(ctx); err != nil {
			cancel(err)
		}
	})
	return cmp.Or(context.Cause(ctx), err)
}

// recoverDroppedNodes distinguishes a restore from a removal if records lacks a node of previous.
// isOutdated means that the catalog has such a node again.
func (a *Agent) recoverDroppedNodes(ctx context.Context, previous *Snapshot, records map[string]catalog.Record[nodeRecord]) (isOutdated bool, _ error) {
	for _, node := range previous.ListNodes() {
		if _, exists := records[nodeKeyPrefix+string(node.Name)]; exists {
			continue
		}
		if err := a.addNodesToRestoredCatalog(ctx); err != nil {
			return false, err
		}
		if _, err := a.records.Get(ctx, nodeKeyPrefix+string(node.Name)); !errors.Is(err, catalog.ErrNotFound) {
			return true, err
		}
	}
	return false, nil
}
