// Package gateway pulls blocks from a peer by hash, and serves a peer's pulls.
//
// The pulls of a link are divided by hash into a few shards. One node runs each shard:
// it merges equal requests, skips the blocks that the pool has, sends the others in
// strict priority within its share of the link's budget, and puts what arrives.
//
// Invariants:
//   - A block from a peer is verified against its hash before any use.
//   - A peer reads the pool only under an outgoing move to it that still needs the source, or under the grant of a standby.
//   - A source forwards a pull only to moves that are earlier than the pull's. A forwarded
//     pull waits neither for the fetch nor for the window of another move, so no cycle of waits exists.
//   - A request that the source holds delays other moves for at most overdueTimeout.
package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// backgroundServeConcurrency bounds the background pulls that a source node reads at once.
	backgroundServeConcurrency = 4
	// maxPrefetchCount bounds the readahead requests of a node.
	maxPrefetchCount = 16
	// stampConcurrency bounds the stores that check the pool at once, and so the wait of a read that joins one of their fetches.
	stampConcurrency = 4
	// restampConcurrency bounds the requests that hold present blocks in memory to put them again.
	restampConcurrency = 8
)

// Config configures a Gateway.
type Config struct {
	Endpoint   *transport.Endpoint
	Members    membership.View
	Registry   *registry.Registry
	Link       *link.Link
	Pool       *pool.Client
	Index      *timeindex.Store
	Disabled   Optimizations
	Scheduler  *scheduling.Scheduler
	Registerer prometheus.Registerer
	// FindStandbyPeer, if set, returns the other cluster of a standby. Its ID authorizes pulls as that of an open move does.
	FindStandbyPeer func(id.Move, registry.Direction) (peer string, exists bool)
}

// slotTimeout is the time after which a batch of one move stops delaying those of other moves.
const slotTimeout = 30 * time.Second

// Gateway is one node's part in pulls: as a requester, as the owner of shards, and as a source.
type Gateway struct {
	config Config
	// lifetime is the context of fetches, which outlive the requests that start them.
	lifetime context.Context
	cancel   context.CancelFunc

	failover                  link.Failover[id.Node]
	serveSlots, restampSlots  scheduling.ExpiringSlots
	prefetchSlots, stampSlots *semaphore.Weighted
	urgentFlow, hydrationFlow *scheduling.Flow
	lookups                   lookupSet
	shards                    sync.Map // From link.Route to *shard.

	pulledBlocks, pulledBytes                *prometheus.CounterVec
	mergedBlocks, presentBlocks, servedBytes prometheus.Counter
}

// New registers the gateway's methods on config.Endpoint and config.Link.
func New(config Config) *Gateway {
	factory := promauto.With(config.Registerer)
	newOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "varve_migration_" + name + "_total", Help: help}
	}
	g := &Gateway{
		config:        config,
		urgentFlow:    config.Scheduler.NewFlow(scheduling.ClassUrgent),
		hydrationFlow: config.Scheduler.NewFlow(scheduling.ClassRepair),
		serveSlots:    make(scheduling.ExpiringSlots, backgroundServeConcurrency),
		prefetchSlots: semaphore.NewWeighted(maxPrefetchCount),
		stampSlots:    semaphore.NewWeighted(stampConcurrency),
		restampSlots:  make(scheduling.ExpiringSlots, restampConcurrency),
		pulledBlocks:  factory.NewCounterVec(newOptions("pulled_blocks", "Blocks received from peers."), []string{"priority"}),
		pulledBytes:   factory.NewCounterVec(newOptions("pulled_bytes", "Stored bytes of the blocks received from peers."), []string{"priority"}),
		mergedBlocks:  factory.NewCounter(newOptions("merged_blocks", "Requested blocks that joined a fetch in progress.")),
		presentBlocks: factory.NewCounter(newOptions("present_blocks", "Requested blocks that the pool already had.")),
		servedBytes:   factory.NewCounter(newOptions("served_bytes", "Stored bytes of the blocks sent to peers.")),
	}
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	config.Link.EnableRelays(config.Endpoint, config.Members)
	transport.HandleTyped(config.Endpoint, demandReadMethod, g.handleRead)
	transport.HandleTyped(config.Endpoint, backgroundReadMethod, g.handleRead)
	transport.HandleTyped(config.Endpoint, storeMethod, g.handleStore)
	transport.HandleTyped(config.Endpoint, lookupMethod, g.handleLookup)
	link.Handle(config.Link, demandReadMethod, g.servePull)
	link.Handle(config.Link, backgroundReadMethod, g.servePull)
	link.Handle(config.Link, lookupMethod, g.serveLookup)
	link.Handle(config.Link, findMethod, g.serveFind)
	return g
}

// Close cancels the fetches in progress.
func (g *Gateway) Close() { g.cancel() }
