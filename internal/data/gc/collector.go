// Package gc deletes the blocks that no volume, snapshot or pin retains, by
// distributed mark and sweep. docs/garbage-collection.md describes the protocol.
//
// Invariants:
//   - Safety depends on no timeout or clock, and not on having one coordinator.
//   - The cycle of generation g reads its roots after it has raised the floor to g.
//     A later root therefore names only blocks that are marked or stamped at least g.
//   - No node sweeps unless every root was walked completely.
//   - A node sweeps only the partitions that it holds in the cycle's placement
//     table, and only in the session that acknowledged all their marks.
//   - A cycle needs no free space: a node that cannot store its marks sweeps in several passes.
//   - No cycle starts after the upgrade from release 0.1.0 until the recount has merged the copies.
//   - Memory use does not depend on the number of blocks.
package gc

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// DefaultInterval is the default of Config.Interval.
const DefaultInterval = 10 * time.Minute

// coordinatorKey selects the coordinator among the nodes that are up.
const coordinatorKey = 0x6763

// Config configures a Collector.
type Config struct {
	Self     id.Node
	Endpoint *transport.Endpoint
	Catalog  *catalog.Catalog
	Members  membership.View
	Tables   *placement.Cache
	Store    *blockstore.Store
	Index    *timeindex.Store
	Pool     pool.Reader
	// Writer stores the shards of a long cycle. If it is nil, each new coordinator starts a new cycle.
	Writer pool.Writer
	// GetLevel returns the fill level of the pool. By default it is unknown.
	GetLevel func() space.Level
	// HasUncheckedLosses, if set, reports that repair has a check due which a new cycle would extend to all roots.
	HasUncheckedLosses func() bool
	// PrepareSweep, if set, must succeed before a cycle deletes a block.
	PrepareSweep func(context.Context) error
	// RecordSweeps, if set, receives what each node has deleted that has not missed the sweep.
	RecordSweeps func(context.Context, id.Generation, map[id.Node]map[id.Partition]blockstore.Summary) error
	// Scheduler is optional.
	Scheduler *scheduling.Scheduler
	// OpenReader returns the reader for roots whose pages may still be in other clusters. If it is nil, Pool is used.
	OpenReader func(imports []id.Move) pool.Reader
	// ApplyRetention trims the history of all volumes. Collect calls it first, unless it is nil.
	ApplyRetention func(context.Context) error
	// PublishDirectWrites publishes the logs that have a GC hold. A cycle that erases calls it, unless it is nil.
	PublishDirectWrites func(context.Context) error
	// EraseCopies removes the published writes from this node's log files and caches. It is called likewise.
	EraseCopies func(context.Context) error
	// WaitForCopies returns once repair has stored the blocks that it had fetched before the call. It is called likewise.
	WaitForCopies func(context.Context) error

	// FS defaults to vfs.Default.
	FS vfs.FS
	// SpoolDirectory holds the marks of the running cycle. NewCollector empties it.
	SpoolDirectory string
	// spoolBufferCount replaces the constant in tests.
	spoolBufferCount int
	// Interval is the least time between automatic cycles while the pool has space. A negative value disables them.
	Interval time.Duration

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Collector is one node's part of the garbage collector.
type Collector struct {
	config      *Config
	participant *participant
	coordinator *coordinator
}

// NewCollector registers the collector's methods on config.Endpoint.
func NewCollector(config Config) (*Collector, error) {
	if config.SpoolDirectory == "" {
		return nil, errors.New("create garbage collector: Config.SpoolDirectory is empty")
	}
	if config.FS == nil {
		config.FS = vfs.Default
	}
	if config.GetLevel == nil {
		config.GetLevel = func() space.Level { return space.Level{} }
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Interval = cmp.Or(config.Interval, DefaultInterval)
	if err := config.FS.RemoveAll(config.SpoolDirectory); err != nil {
		return nil, fmt.Errorf("remove the marks of an interrupted GC cycle: %w", err)
	}
	counters := newMetrics(config.Registerer)
	return &Collector{
		config:      &config,
		participant: newParticipant(&config, counters),
		coordinator: newCoordinator(&config, counters),
	}, nil
}

// Run starts automatic cycles whenever this node is the coordinator. When ctx
// ends, it stops this node's part in any cycle and returns nil.
func (c *Collector) Run(ctx context.Context) error {
	if c.config.Interval > 0 {
		c.coordinator.runAutomaticCycles(ctx)
	}
	<-ctx.Done()
	c.coordinator.requests.stop()
	c.participant.stop()
	return nil
}

// Collect applies retention, runs a cycle that starts after the call, and waits
// until the reachable nodes have compacted their packs. After the loss of the coordinator, the next one resumes a long cycle or starts again.
// Calls with the same non-empty identifier, on any nodes, share the cycle of the first.
func (c *Collector) Collect(ctx context.Context, identifier RequestID) (report Report, err error) {
	identifier = cmp.Or(identifier, RequestID(rand.Text()))
	var retentionError error
	if c.config.ApplyRetention != nil {
		// The cycle runs after a failure too, because it may free the space that trimming lacks.
		if retentionError = c.config.ApplyRetention(ctx); ctx.Err() != nil {
			return Report{}, cmp.Or(retentionError, ctx.Err())
		}
	}
	key := uint64(coordinatorKey)
	err = retry.UntilSuccess(ctx, func() error {
		coordinator := c.config.Members.GetSnapshot().SelectCoordinator(key)
		cause := fmt.Errorf("%w: coordinator %q is down, has restarted or cannot reach all other nodes", errInterrupted, coordinator)
		ctx, cancel := membership.BindToNode(ctx, c.config.Members, coordinator, membership.Node.CanCoordinate, cause)
		defer cancel(nil)
		report, err = callNode[Report](ctx, c.config, coordinator, collectMethod, identifier)
		if errors.Is(err, transport.ErrUnreachable) { // A node that accepts no connection can stay up.
			key++
		}
		if isTransient(err) {
			return err
		}
		return retry.Permanent(err)
	})
	if retentionError != nil {
		err = errors.Join(fmt.Errorf("retention was not applied to every volume: %w", retentionError), err)
	}
	return report, err
}

// IsSweeping reports whether this node has begun a sweep that other nodes may not have
// finished. Holders then differ by garbage, which repair should not copy back.
func (c *Collector) IsSweeping() bool {
	s := c.participant.getCurrentSession()
	return s != nil && s.hasSwept.Load()
}

// ObserveDrop must precede each drop of entries by a handoff, after which a sweep may have missed them on both nodes.
func (c *Collector) ObserveDrop(entries []blockstore.Entry) {
	s := c.participant.getCurrentSession()
	if s != nil && slices.ContainsFunc(entries, func(entry blockstore.Entry) bool { return entry.Stamp < s.sweepLimit }) {
		s.hasDropped.Store(true)
	}
}
