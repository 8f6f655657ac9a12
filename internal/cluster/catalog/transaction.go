package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

const deletionMarkerCount = 1024

// Option is one step of a transaction. It runs again after each conflict, so it must
// have no effects that a later run does not overwrite. An error aborts the transaction.
type Option func(*Transaction) error

// Transaction collects the reads and writes of one optimistic transaction.
// Collection.Read, Write and Remove operate on it.
type Transaction struct {
	ctx     context.Context
	catalog *Catalog
	nonce   nonce
	// known holds entries that need no read from the store. They may be stale.
	known  map[string]Entry
	reads  map[string]id.Revision
	writes map[string]Write
}

// Transact runs steps as one serializable transaction and returns its revision.
// An error from a step is returned only if the records that it read were current.
//
// A commit whose reply was lost is recognized by the nonce in its values. If other
// transactions have overwritten all of them, steps run again on the newer records.
func (c *Catalog) Transact(ctx context.Context, steps ...Option) (id.Revision, error) {
	steps = prependAttemptCheck(ctx, steps)
	tx := &Transaction{ctx: ctx, catalog: c, known: map[string]Entry{}}
	_, _ = rand.Read(tx.nonce[:]) // crypto/rand.Read never returns an error.
	for {
		stepErr := tx.runSteps(steps)
		if stepErr != nil && len(tx.reads) == 0 {
			return 0, stepErr
		}
		conditions, writes := tx.listConditions(), slices.Collect(maps.Values(tx.writes))
		outcome, err := callUntilAvailable(ctx, func() (Outcome, error) { return c.store.Commit(ctx, conditions, writes) })
		if err != nil {
			return 0, err
		}
		c.observedRevision.Store(int64(outcome.Revision))
		if outcome.Committed {
			return outcome.Revision, stepErr
		}
		for key := range tx.writes {
			if entry := outcome.Current[key]; entry.isWrittenBy(tx.nonce) {
				return entry.Revision, nil
			}
		}
		for key := range tx.reads {
			tx.known[key] = outcome.Current[key]
		}
	}
}

func (tx *Transaction) runSteps(steps []Option) error {
	tx.reads, tx.writes = map[string]id.Revision{}, map[string]Write{}
	for _, step := range steps {
		if err := step(tx); err != nil {
			clear(tx.writes)
			return err
		}
	}
	return nil
}

// listConditions returns conditions that never hold again once they have failed.
// Absence alone lacks that property, because a key can be created and deleted, so
// it is paired with a condition on the key's deletion marker.
func (tx *Transaction) listConditions() []Condition {
	observed := id.Revision(tx.catalog.observedRevision.Load())
	var conditions []Condition
	for key, revision := range tx.reads {
		conditions = append(conditions, Condition{Key: key, Revision: revision})
		if revision == 0 {
			conditions = append(conditions, Condition{Key: getDeletionMarker(key), Revision: observed, AtMost: true})
		}
	}
	return conditions
}

// getDeletionMarker returns the key that every deletion of key also writes.
func getDeletionMarker(key string) string {
	return fmt.Sprintf("deletion/%03x", crc32.ChecksumIEEE([]byte(key))%deletionMarkerCount)
}

func (tx *Transaction) readEntry(key string) (Entry, error) {
	entry, isKnown := tx.known[key]
	if !isKnown {
		var err error
		if entry, err = tx.catalog.getEntry(tx.ctx, key); err != nil {
			return Entry{}, err
		}
		tx.known[key] = entry
	}
	tx.reads[key] = entry.Revision
	entry.Key = key
	return entry, nil
}

func (tx *Transaction) putValue(key string, value any) error {
	encoded, err := encodeValue(key, tx.nonce, value)
	if err != nil {
		return err
	}
	tx.writes[key] = Write{Key: key, Value: encoded}
	return nil
}

func (tx *Transaction) deleteKey(key string) error {
	tx.writes[key] = Write{Key: key}
	return tx.putValue(getDeletionMarker(key), nil)
}
