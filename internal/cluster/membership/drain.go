package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// ErrNotActive means that a node is draining, destroyed or removed.
var ErrNotActive = errors.New("node is not active")

// RequireActive fails a transaction with ErrNotActive unless the state of the node name is Active.
func (r *Registry) RequireActive(name id.Node) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, exists, err := r.records.Read(tx, nodeKeyPrefix+string(name))
		if err == nil && (!exists || record.Value.State != Active) {
			return fmt.Errorf("%s: %w", name, ErrNotActive)
		}
		return err
	}
}

// ErrActive means that a node is neither draining, destroyed nor removed.
var ErrActive = errors.New("node is active")

// RequireNotActive fails a transaction with ErrActive if the state of the node name is Active.
func (r *Registry) RequireNotActive(name id.Node) catalog.Option {
	return func(tx *catalog.Transaction) error {
		err := r.RequireActive(name)(tx)
		if errors.Is(err, ErrNotActive) {
			return nil
		}
		return cmp.Or(err, ErrActive)
	}
}

// ChangeState sets the state of the node name to next if it is expected, in one transaction with options.
// It returns catalog.ErrNotFound for an unknown node.
func (r *Registry) ChangeState(ctx context.Context, name id.Node, expected, next State, options ...catalog.Option) error {
	return r.updateNode(ctx, name, func(record *nodeRecord) {
		if record.State == expected {
			record.State = next
		}
	}, options...)
}

// ErrHasAttachments means that a node cannot be removed because volumes are attached to it.
var ErrHasAttachments = errors.New("detach them or attach them elsewhere first")

// BeginDrain leaves the node draining and without attachments, which no attach can then add.
// It changes nothing if an option fails, or if it returns ErrHasAttachments.
func (r *Registry) BeginDrain(ctx context.Context, name id.Node, options ...catalog.Option) error {
	checkDetached := func(*catalog.Transaction) error {
		attached, err := r.catalog.ListAttachments(ctx, name)
		if err != nil || len(attached) == 0 {
			return err
		}
		return fmt.Errorf("node %s has %d attached volumes, among them %q; %w", name, len(attached), attached[0].Name, ErrHasAttachments)
	}
	if err := r.ChangeState(ctx, name, Active, Draining, append(options, checkDetached)...); err != nil {
		return err
	}
	// A list is no condition of a transaction, so an attach may have committed in between.
	refusal := checkDetached(nil)
	if !errors.Is(refusal, ErrHasAttachments) {
		return refusal
	}
	return cmp.Or(r.ChangeState(ctx, name, Draining, Active), refusal)
}

// ReadSnapshot returns the nodes as of a linearizable read. A View can be arbitrarily old.
func (r *Registry) ReadSnapshot(ctx context.Context) (*Snapshot, error) {
	listed, err := r.records.List(ctx, "")
	if err != nil {
		return nil, err
	}
	records := make(map[string]catalog.Record[nodeRecord], len(listed))
	for _, record := range listed {
		records[record.Key] = record
	}
	return buildSnapshot(records, NewSnapshot(nil)), nil
}
