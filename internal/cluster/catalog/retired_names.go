package catalog

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	retiredNameBucketCount = 1024
	retiredNamesPerBucket  = 128
)

// retiredNameBucket holds the hashes of retired names, oldest first.
type retiredNameBucket []uint64

func (c *Catalog) openRetiredNames() *Collection[retiredNameBucket] {
	return NewCollection[retiredNameBucket](c, "retired-name")
}

func hashRetiredName(name string) (bucketKey string, hash uint64) {
	hash = xxhash.Sum64String(name)
	return fmt.Sprintf("%03x", hash%retiredNameBucketCount), hash
}

// RetireName records that delayed requests may still refer to name. A full bucket drops its oldest name.
func RetireName(name string) Option {
	return func(tx *Transaction) error {
		key, hash := hashRetiredName(name)
		record, _, err := tx.catalog.openRetiredNames().Read(tx, key)
		if err != nil || slices.Contains(record.Value, hash) {
			return err
		}
		kept := record.Value[max(len(record.Value)+1-retiredNamesPerBucket, 0):]
		return tx.catalog.openRetiredNames().Write(tx, key, append(kept, hash))
	}
}

// RequireUnretiredName fails the transaction with refusal after RetireName.
func RequireUnretiredName(name string, refusal error) Option {
	return func(tx *Transaction) error {
		key, hash := hashRetiredName(name)
		record, _, err := tx.catalog.openRetiredNames().Read(tx, key)
		if slices.Contains(record.Value, hash) {
			return fmt.Errorf("%w: a deleted object had the name %q", refusal, name)
		}
		return err
	}
}
