package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
)

// deletionsPerTransaction keeps a transaction, with its deletion markers, below the voters' limit.
const deletionsPerTransaction = 500

// Collection is a set of records of one type under one key prefix. Values are
// stored as CBOR, so only exported fields are kept.
type Collection[T any] struct {
	catalog *Catalog
	name    string
	prefix  string
}

// Record is a value with its key in the collection and the revision of its last change.
type Record[T any] struct {
	Key      string
	Value    T
	Revision id.Revision
}

// NewCollection returns the collection whose keys start with name and a slash.
func NewCollection[T any](catalog *Catalog, name string) *Collection[T] {
	name = strings.TrimSuffix(name, "/")
	return &Collection[T]{catalog: catalog, name: name, prefix: name + "/"}
}

// Get returns the record of key. With ErrNotFound, it returns a zero Value and Revision.
func (c *Collection[T]) Get(ctx context.Context, key string) (Record[T], error) {
	entry, err := c.catalog.getEntry(ctx, c.prefix+key)
	if err != nil {
		return Record[T]{}, err
	}
	return c.decodeRecord(entry)
}

// Update stores the result of mutate, which receives the zero value if the record is
// absent. mutate runs again after a conflict.
func (c *Collection[T]) Update(ctx context.Context, key string, mutate func(value *T, exists bool) error, options ...Option) (Record[T], error) {
	var value T
	update := func(tx *Transaction) error {
		record, exists, err := c.Read(tx, key)
		if err != nil {
			return err
		}
		value = record.Value
		if err := mutate(&value, exists); err != nil {
			return err
		}
		return c.Write(tx, key, value)
	}
	revision, err := c.catalog.Transact(ctx, append([]Option{update}, options...)...)
	if err != nil {
		return Record[T]{}, err
	}
	return Record[T]{Key: key, Value: value, Revision: revision}, nil
}

// Delete removes the record of key, if it exists.
func (c *Collection[T]) Delete(ctx context.Context, key string, options ...Option) error {
	_, err := c.catalog.Transact(ctx, append(options[:len(options):len(options)], c.DeleteRecord(key))...)
	return err
}

// DeleteListed deletes the records of a listing in several transactions, each of which also runs options.
func (c *Collection[T]) DeleteListed(ctx context.Context, records []Record[T], options ...Option) error {
	for batch := range slices.Chunk(records, deletionsPerTransaction) {
		steps := slices.Clone(options)
		for _, record := range batch {
			steps = append(steps, c.AssumeRecord(record), c.DeleteRecord(record.Key))
		}
		if _, err := c.catalog.Transact(ctx, steps...); err != nil {
			return err
		}
	}
	return nil
}

// DeleteUnchanged is the step that deletes those records of a listing that were not written since.
func (c *Collection[T]) DeleteUnchanged(records []Record[T]) Option {
	return func(tx *Transaction) error {
		for _, listed := range records {
			if err := c.assumeRecord(tx, listed); err != nil {
				return err
			}
			current, _, err := c.Read(tx, listed.Key)
			if err == nil && current.Revision == listed.Revision {
				err = c.Remove(tx, listed.Key)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// PutRecord is Write as an Option.
func (c *Collection[T]) PutRecord(key string, value T) Option {
	return func(tx *Transaction) error { return c.Write(tx, key, value) }
}

// DeleteRecord is Remove as an Option.
func (c *Collection[T]) DeleteRecord(key string) Option {
	return func(tx *Transaction) error { return c.Remove(tx, key) }
}

// Read returns the record of key as it was before tx, whatever tx has written.
// tx commits only if the record is unchanged.
func (c *Collection[T]) Read(tx *Transaction, key string) (record Record[T], exists bool, err error) {
	entry, err := tx.readEntry(c.prefix + key)
	if err != nil {
		return Record[T]{}, false, err
	}
	record, err = c.decodeRecord(entry)
	if errors.Is(err, ErrNotFound) {
		return record, false, nil
	}
	return record, err == nil, err
}

// Write stores value when tx commits.
func (c *Collection[T]) Write(tx *Transaction, key string, value T) error {
	if _, err := tx.readEntry(c.prefix + key); err != nil {
		return err
	}
	return tx.putValue(c.prefix+key, value)
}

// Remove deletes the record of key, if it exists, when tx commits.
func (c *Collection[T]) Remove(tx *Transaction, key string) error {
	entry, err := tx.readEntry(c.prefix + key)
	if err != nil || entry.Value == nil {
		delete(tx.writes, c.prefix+key)
		return err
	}
	return tx.deleteKey(entry.Key)
}

// AssumeRecord returns a step that saves the transaction the first read of record. The commit validates the assumption.
func (c *Collection[T]) AssumeRecord(record Record[T]) Option {
	return func(tx *Transaction) error { return c.assumeRecord(tx, record) }
}

// assumeRecord saves tx the first read of a record. The commit validates the assumption.
func (c *Collection[T]) assumeRecord(tx *Transaction, record Record[T]) error {
	key := c.prefix + record.Key
	if _, isKnown := tx.known[key]; isKnown {
		return nil
	}
	entry := Entry{Key: key, Revision: record.Revision}
	if record.Revision != 0 {
		var err error
		if entry.Value, err = encodeValue(key, nonce{}, record.Value); err != nil {
			return err
		}
	}
	tx.known[key] = entry
	return nil
}

// createRecord writes a record that must not exist.
func (c *Collection[T]) createRecord(tx *Transaction, key string, value T) error {
	if err := c.assumeRecord(tx, Record[T]{Key: key}); err != nil {
		return err
	}
	_, exists, err := c.Read(tx, key)
	if err != nil {
		return err
	}
	if exists {
		return c.wrapError(key, ErrExists)
	}
	return c.Write(tx, key, value)
}

func (c *Collection[T]) decodeRecord(entry Entry) (Record[T], error) {
	record := Record[T]{Key: strings.TrimPrefix(entry.Key, c.prefix)}
	if entry.Value == nil {
		return record, c.wrapError(record.Key, ErrNotFound)
	}
	record.Revision = entry.Revision
	err := decodeValue(entry, &record.Value)
	return record, err
}

func (c *Collection[T]) wrapError(key string, err error) error {
	return fmt.Errorf("%s %q: %w", c.name, key, err)
}
