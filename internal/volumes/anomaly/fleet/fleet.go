// Package fleet keeps the findings of all volumes of a cluster current.
//
// The node that scans the volumes for maintenance keeps one result per volume in
// memory. It spreads the analysis of the volumes that have changed over all nodes.
//
// Invariants:
//   - Nothing is stored. A new coordinator gets each result from the memory of the node that computed it, or else from the timeline.
//   - The background scan does no I/O for a volume whose root is unchanged, and causes no publish.
//   - A volume that cannot be analyzed keeps its last result, and is reported with the cause.
package fleet

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/anomaly"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// lookupTimeout is how long a listing waits for the coordinator before it analyzes every volume again.
const lookupTimeout = 2 * time.Second

var (
	analyzeMethod = transport.Method{Code: 0x0a01, Lane: transport.LaneBulk, Name: "findings.analyze"}
	lookupMethod  = transport.Method{Code: 0x0a02, Lane: transport.LaneBulk, Name: "findings.lookup"}
)

// Config configures a Monitor.
type Config struct {
	Catalog    *catalog.Catalog
	Volumes    *volume.Manager
	Members    membership.View
	Endpoint   *transport.Endpoint
	Clock      clock.Cluster
	Registerer prometheus.Registerer
}

// Result is the analysis of one root of a volume. Field names are part of the wire format.
type Result struct {
	anomaly.Analysis
	Name string
	Root block.Hash
	// Failure, unless it is empty, is the reason why the newest writes are not included.
	Failure string
}

func (r Result) isCurrent(record catalog.Volume) bool {
	isExpired := func(incident anomaly.Incident) bool { return incident.IsExpired(record.EarliestTime) }
	return r.Root == record.Root && r.Name == record.Name && r.Failure == "" && !slices.ContainsFunc(r.Incidents, isExpired)
}

type resultSet map[id.Volume]Result

// Monitor is one node's part in the analysis of all volumes.
type Monitor struct {
	config    Config
	slots     scheduling.ExpiringSlots
	isRunning atomic.Bool
	cache     resultCache
	// pendingScan holds the newest volume records that Run has yet to process.
	pendingScan atomic.Pointer[[]catalog.Volume]
	scanned     chan struct{}
	// results is immutable, and nil until this node has completed a scan.
	results atomic.Pointer[resultSet]
}

// NewMonitor returns a Monitor, and registers its transport handlers and metrics.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{config: config, slots: make(scheduling.ExpiringSlots, analysisConcurrency), scanned: make(chan struct{}, 1)}
	transport.HandleTyped(config.Endpoint, analyzeMethod, m.serveBatch)
	transport.HandleTyped(config.Endpoint, lookupMethod, func(_ context.Context, _ id.Node, volumes []id.Volume) (resultSet, error) {
		all, selected := m.getResults(), resultSet{}
		for _, volumeID := range volumes {
			selected[volumeID] = all[volumeID]
		}
		return selected, nil
	})
	config.Registerer.MustRegister(collector{m})
	return m
}

// ObserveScan receives the records of all volumes on the coordinator. It does not block.
func (m *Monitor) ObserveScan(volumes []catalog.Volume) {
	m.pendingScan.Store(&volumes)
	notify.Send(m.scanned)
}

// Run updates the results after each scan, until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	m.isRunning.Store(true)
	defer m.isRunning.Store(false)
	for notify.Wait(ctx, m.scanned) == nil {
		if volumes := m.pendingScan.Swap(nil); volumes != nil {
			m.results.Store(new(m.updateResults(ctx, *volumes, m.getResults(), false)))
		}
	}
	return nil
}

// getResults returns nil unless this node is the coordinator.
func (m *Monitor) getResults() resultSet {
	results := m.results.Load()
	if results == nil || m.config.Volumes.GetCoordinator() != m.config.Endpoint.GetSelf() {
		return nil
	}
	return *results
}

// ListResults returns a result for each of volumes that is not deleted, with the writes that were acknowledged before the call.
func (m *Monitor) ListResults(ctx context.Context, volumes []catalog.Volume) map[id.Volume]Result {
	volumeIDs := make([]id.Volume, len(volumes))
	for index, record := range volumes {
		volumeIDs[index] = record.ID
	}
	lookupContext, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	// The coordinator's results only save work.
	previous, _ := transport.CallTyped[[]id.Volume, resultSet](lookupContext, m.config.Endpoint, m.config.Volumes.GetCoordinator(), lookupMethod, volumeIDs)
	return m.updateResults(ctx, volumes, previous, true)
}
