// Package catalog stores the cluster's metadata: volumes, pins, snapshots, the GC
// state, and the record types of other packages.
//
// Invariants:
//   - Reads and transactions are linearizable.
//   - Every write is a compare-and-swap on the revisions of all records that its
//     transaction read, so a duplicated or delayed request commits at most once.
//   - A call waits for a quorum until its context ends. It then returns an error that
//     matches both ErrUnavailable and the context's error, and its outcome is unknown.
//   - The name and attachment indexes change in the same transaction as their volume.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = time.Second
)

// VolumeCollection holds the records of type Volume.
const VolumeCollection = "volume"

// SnapshotCollection has the Snapshot records.
const SnapshotCollection = "snapshot"

// Catalog is typed access to a Store. It is safe for concurrent use.
type Catalog struct {
	store Store
	// observedRevision is some revision that the store has reached.
	observedRevision atomic.Int64
	// cachedGCState saves publishers one read. Their commit validates it.
	cachedGCState atomic.Pointer[Record[GCState]]

	volumes     *Collection[Volume]
	volumeNames *Collection[id.Volume]
	attachments *Collection[AttachedVolume]
	pins        *Collection[Pin]
	snapshots   *Collection[Snapshot]
	gcState     *Collection[GCState]
	restores    *Collection[Restore]
	rootSets    *Collection[rootSet]
	rootChunks  *Collection[[]backupRoot]

	clusterVersion *Collection[clusterVersionRecord]
	recount        *Collection[RecountStage]
}

// New returns a Catalog on store.
func New(store Store) *Catalog {
	c := &Catalog{store: store}
	c.volumes = NewCollection[Volume](c, VolumeCollection)
	c.volumeNames = NewCollection[id.Volume](c, "volume-name")
	c.attachments = NewCollection[AttachedVolume](c, "attachment")
	c.pins = NewCollection[Pin](c, "pin")
	c.snapshots = NewCollection[Snapshot](c, SnapshotCollection)
	c.gcState = NewCollection[GCState](c, "gc-state")
	c.restores = NewCollection[Restore](c, "restore")
	c.rootSets = NewCollection[rootSet](c, backupKeyPrefix+"set")
	c.rootChunks = NewCollection[[]backupRoot](c, backupKeyPrefix+"roots")
	c.clusterVersion = NewCollection[clusterVersionRecord](c, MemberCollection)
	c.recount = NewCollection[RecountStage](c, "recount")
	return c
}

func (c *Catalog) getEntry(ctx context.Context, key string) (Entry, error) {
	return callUntilAvailable(ctx, func() (Entry, error) { return c.store.Get(ctx, key) })
}

// runUntilAvailable repeats operation while it returns ErrUnavailable. The delay
// grows with the length of the outage, so that an election adds little latency and
// a long outage causes little traffic.
func runUntilAvailable(ctx context.Context, operation func() error) error {
	start := time.Now()
	for {
		err := operation()
		if !errors.Is(err, ErrUnavailable) {
			return err
		}
		delay := min(minRetryDelay+time.Since(start)/16, maxRetryDelay)
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

func callUntilAvailable[T any](ctx context.Context, operation func() (T, error)) (result T, err error) {
	err = runUntilAvailable(ctx, func() (err error) {
		result, err = operation()
		return err
	})
	return result, err
}
