package catalog

import (
	"context"
	"errors"
)

const (
	recountKey = "pending"
	// placementTableKey exists from before the first block is stored.
	placementTableKey = "placement/table"
)

// RecountStage is the progress of the count of all copies that follows the rise to
// version.Cluster2. Until then, one process could confirm copies under several node names.
type RecountStage uint8

// The stages follow each other in the order RecountMerging, RecountVerifying, RecountComplete.
const (
	// RecountComplete is also the stage of a cluster that needs no recount.
	RecountComplete RecountStage = iota
	// RecountMerging forbids deletions, because any node may have the only copy or the highest stamp of a block.
	RecountMerging
	// RecountVerifying permits deletions. The pool is not healthy yet.
	RecountVerifying
)

// requestRecount starts a recount, unless the cluster has never stored a block.
func requestRecount(tx *Transaction) error {
	table, err := tx.readEntry(placementTableKey)
	if err != nil || table.Value == nil {
		return err
	}
	return tx.catalog.recount.Write(tx, recountKey, RecountMerging)
}

// GetRecountStage returns the current stage.
func (c *Catalog) GetRecountStage(ctx context.Context) (RecountStage, error) {
	record, err := c.recount.Get(ctx, recountKey)
	if errors.Is(err, ErrNotFound) {
		return RecountComplete, nil
	}
	return record.Value, err
}

// WatchRecountStage calls observe with the stage, at once and after changes. It returns as Collection.Watch does.
func (c *Catalog) WatchRecountStage(ctx context.Context, observe func(RecountStage)) error {
	return c.recount.Watch(ctx, recountKey, func(records map[string]Record[RecountStage]) { observe(records[recountKey].Value) })
}

// AdvanceRecount starts the stage after finished. It has no effect at any other stage.
func (c *Catalog) AdvanceRecount(ctx context.Context, finished RecountStage) error {
	_, err := c.Transact(ctx, func(tx *Transaction) error {
		switch record, _, err := c.recount.Read(tx, recountKey); {
		case err != nil || record.Value != finished:
			return err
		case finished == RecountMerging:
			return c.recount.Write(tx, recountKey, RecountVerifying)
		default:
			return c.recount.Remove(tx, recountKey)
		}
	})
	return err
}
