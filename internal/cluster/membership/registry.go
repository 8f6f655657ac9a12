package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// ErrStillVoter means that a node cannot be removed until it has left the voters.
var ErrStillVoter = errors.New("node is still a voter")

// All kinds of record share one collection, so that one watch sees them consistently.
const (
	nodeKeyPrefix     = "node/"
	livenessKeyPrefix = "live/"
	// A support record is separate because release 0.1.0 drops unknown fields when it rewrites a node record.
	supportKeyPrefix = "support/"
	// A maintenance record has only MaintenanceEnd. It outlives the restarts of its node.
	maintenanceKeyPrefix = "maintenance/"
	// A removal record has only Boot, which is the last process of a removed node.
	removalKeyPrefix = "removal/"
)

// nodeRecord is the stored form of a Node. A liveness record, which exists only while
// the process sends heartbeats, has Boot and the last group of fields. A support record has Boot and ClusterVersion.
type nodeRecord struct {
	Boot          id.Boot
	Directory     id.Directory `cbor:",omitempty"`
	Address       string       `cbor:",omitempty"`
	Zone          string       `cbor:",omitempty"`
	Voter         bool         `cbor:",omitempty"`
	State         State        `cbor:",omitempty"`
	CapacityBytes uint64       `cbor:",omitempty"`
	StoreFailed   bool         `cbor:",omitempty"`
	// IsClientOnly is also set in the liveness record.
	IsClientOnly bool `cbor:",omitempty"`

	ClusterVersion version.Cluster `cbor:",omitempty"`

	// MaintenanceEnd is in Unix nanoseconds.
	MaintenanceEnd int64 `cbor:",omitempty"`

	Locks []LockID `cbor:",omitempty"`
	// Unreachable lists, sorted, the processes that are up but do not answer this one.
	Unreachable []id.Boot `cbor:",omitempty"`
	// AwaitsClock means that the process cannot complete its start, because it does not know cluster time.
	AwaitsClock bool `cbor:",omitempty"`
	// Claimant is a process that replaces Boot unless Boot clears the field, as it does if RejectsClaims.
	Claimant      id.Boot `cbor:",omitempty"`
	RejectsClaims bool    `cbor:",omitempty"`
}

// Registry changes the catalog records of nodes.
type Registry struct {
	catalog *catalog.Catalog
	records *catalog.Collection[nodeRecord]
}

// NewRegistry returns the registry in a catalog.
func NewRegistry(metadata *catalog.Catalog) *Registry {
	return &Registry{catalog: metadata, records: catalog.NewCollection[nodeRecord](metadata, catalog.MemberCollection)}
}

// SetState changes the administrative state of a node, or returns catalog.ErrNotFound.
// A destroyed node stays destroyed until a new process registers under its name.
func (r *Registry) SetState(ctx context.Context, name id.Node, state State) error {
	return r.updateNode(ctx, name, func(record *nodeRecord) {
		if record.State != Destroyed {
			record.State = state
		}
	})
}

// MarkDestroyed sets the state of member.Node to Destroyed, unless a process other than
// member.Boot has registered.
func (r *Registry) MarkDestroyed(ctx context.Context, member catalog.Member, options ...catalog.Option) error {
	return r.updateNode(ctx, member.Node, func(record *nodeRecord) {
		if record.Boot == member.Boot {
			record.State = Destroyed
		}
	}, options...)
}

// SetVoter records whether a node is a voter. It does not change the set of voters.
func (r *Registry) SetVoter(ctx context.Context, name id.Node, isVoter bool) error {
	return r.updateNode(ctx, name, func(record *nodeRecord) { record.Voter = isVoter })
}

// SetMaintenanceEnd sets Node.MaintenanceEnd, or returns catalog.ErrNotFound.
func (r *Registry) SetMaintenanceEnd(ctx context.Context, name id.Node, end time.Time) error {
	_, err := r.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		_, exists, err := r.records.Read(tx, nodeKeyPrefix+string(name))
		if err == nil && !exists {
			return fmt.Errorf("node %q: %w", name, catalog.ErrNotFound)
		}
		return err
	}, r.records.PutRecord(maintenanceKeyPrefix+string(name), nodeRecord{MaintenanceEnd: end.UnixNano()}))
	return err
}

// RemoveNode deletes the records of a node, if they exist, which stops its process.
// It returns ErrStillVoter until the node has been replaced as a voter.
func (r *Registry) RemoveNode(ctx context.Context, name id.Node, options ...catalog.Option) error {
	recordRemoval := func(tx *catalog.Transaction) error {
		record, exists, err := r.records.Read(tx, nodeKeyPrefix+string(name))
		if record.Value.Voter {
			return fmt.Errorf("remove %s: %w", name, ErrStillVoter)
		}
		if err != nil || !exists || record.Value.IsClientOnly { // No restore adds a client-only node again.
			return err
		}
		return r.records.Write(tx, removalKeyPrefix+string(name), nodeRecord{Boot: record.Value.Boot})
	}
	steps := []catalog.Option{recordRemoval, r.records.DeleteRecord(livenessKeyPrefix + string(name)), r.records.DeleteRecord(supportKeyPrefix + string(name))}
	steps = append(steps, r.records.DeleteRecord(maintenanceKeyPrefix+string(name)))
	return r.records.Delete(ctx, nodeKeyPrefix+string(name), append(steps, options...)...)
}

func (r *Registry) updateNode(ctx context.Context, name id.Node, mutate func(*nodeRecord), options ...catalog.Option) error {
	_, err := r.records.Update(ctx, nodeKeyPrefix+string(name), func(record *nodeRecord, exists bool) error {
		if !exists {
			return fmt.Errorf("node %q: %w", name, catalog.ErrNotFound)
		}
		mutate(record)
		return nil
	}, options...)
	return err
}

// markDown deletes the liveness record of member, if it exists and isConfirmed then returns true.
func (r *Registry) markDown(ctx context.Context, member catalog.Member, isConfirmed func() bool) error {
	key := livenessKeyPrefix + string(member.Node)
	_, err := r.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		record, _, err := r.records.Read(tx, key)
		if err != nil || record.Value.Boot != member.Boot || !isConfirmed() {
			return err
		}
		return r.records.Remove(tx, key)
	})
	return err
}
