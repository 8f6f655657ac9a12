package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// recordCatalogRestore counts this node's store as lost once per restore of the catalog, which starts a walk of all
// roots. A backup that was released may name blocks that garbage collection has deleted from every node.
func (s *Service) recordCatalogRestore(ctx context.Context) error {
	restore, err := s.config.Catalog.GetRestore(ctx)
	if err != nil || restore.Time == 0 {
		return err
	}
	records := catalog.NewCollection[clock.Timestamp](s.config.Catalog, "block-store-restores")
	recorded, err := records.Get(ctx, string(s.self))
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return fmt.Errorf("read the last catalog restore that the block store has seen: %w", err)
	}
	if recorded.Value == restore.Time {
		return nil
	}
	if err := s.diskLosses.addNodes(ctx, lossByRestore, s.self); err != nil {
		return err
	}
	_, err = s.config.Catalog.Transact(ctx, records.PutRecord(string(s.self), restore.Time))
	return err
}
