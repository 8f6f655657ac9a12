package catalog

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/id"
)

// List returns the records whose keys start with keyPrefix, in key order and at one revision.
func (c *Collection[T]) List(ctx context.Context, keyPrefix string) ([]Record[T], error) {
	records, _, err := c.listAtRevision(ctx, keyPrefix, 0)
	return records, err
}

// Watch calls observe with all records whose keys start with keyPrefix, at once and
// after changes, until ctx ends or a record cannot be decoded. It waits out catalog
// outages, and may merge consecutive changes. The map is read-only, and valid only
// during the call.
//
// An interrupted watch starts with a new listing. To resume at an old revision, etcd
// would decode every later change of any key, and block commits meanwhile.
func (c *Collection[T]) Watch(ctx context.Context, keyPrefix string, observe func(map[string]Record[T])) error {
	for {
		err := runUntilAvailable(ctx, func() error { return c.watchUntilInterrupted(ctx, keyPrefix, observe) })
		if !errors.Is(err, ErrCompacted) {
			return err
		}
	}
}

func (c *Collection[T]) watchUntilInterrupted(ctx context.Context, keyPrefix string, observe func(map[string]Record[T])) error {
	initial, revision, err := c.listAtRevision(ctx, keyPrefix, 0)
	if err != nil {
		return err
	}
	records := make(map[string]Record[T], len(initial))
	for _, record := range initial {
		records[record.Key] = record
	}
	observe(records)
	return c.catalog.store.Watch(ctx, c.prefix+keyPrefix, revision, func(changes []Entry) error {
		for _, change := range changes {
			switch record, err := c.decodeRecord(change); {
			case err == nil:
				records[record.Key] = record
			case errors.Is(err, ErrNotFound):
				delete(records, record.Key)
			default:
				return err
			}
		}
		observe(records)
		return nil
	})
}

// listAtRevision lists at revision or, if that is zero, at the newest one, which it returns.
func (c *Collection[T]) listAtRevision(ctx context.Context, keyPrefix string, revision id.Revision) ([]Record[T], id.Revision, error) {
	entries, revision, err := c.catalog.listEntries(ctx, ListRequest{Prefix: c.prefix + keyPrefix, Revision: revision})
	if err != nil {
		return nil, 0, err
	}
	records := make([]Record[T], len(entries))
	for index, entry := range entries {
		if records[index], err = c.decodeRecord(entry); err != nil {
			return nil, 0, err
		}
	}
	return records, revision, nil
}

// listEntries returns ErrCompacted only for a non-zero request.Revision.
func (c *Catalog) listEntries(ctx context.Context, request ListRequest) ([]Entry, id.Revision, error) {
	for {
		page, err := callUntilAvailable(ctx, func() (Page, error) { return c.store.List(ctx, request) })
		if !errors.Is(err, ErrCompacted) || request.Revision != 0 {
			return page.Entries, page.Revision, err
		}
	}
}

func collectValues[T any](records []Record[T]) []T {
	values := make([]T, len(records))
	for index, record := range records {
		values[index] = record.Value
	}
	return values
}
