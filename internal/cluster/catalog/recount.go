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

// A recount passes the other stages in ascending order, and ends at RecountComplete.
const (
	// RecountComplete is also the stage of a cluster that needs no recount.
	RecountComplete RecountStage = iota
	// RecountMerging forbids deletions, because any node may have the only copy or the highest stamp of a block.
	RecountMerging
	// RecountVerifying permits deletions. The pool is not healthy yet.
	RecountVerifying
	// RecountAwaitingSource means that only blocks that the unreachable source of a move may have are unverified.
	RecountAwaitingSource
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

// AdvanceRecount starts the stage next, unless the recount has passed it.
func (c *Catalog) AdvanceRecount(ctx context.Context, next RecountStage) error {
	_, err := c.Transact(ctx, func(tx *Transaction) error {
		switch record, _, err := c.recount.Read(tx, recountKey); {
		case err != nil || record.Value == RecountComplete:
			return err
		case next == RecountComplete:
			return c.recount.Remove(tx, recountKey)
		case next > record.Value:
			return c.recount.Write(tx, recountKey, next)
		default:
			return nil
		}
	})
	return err
}
