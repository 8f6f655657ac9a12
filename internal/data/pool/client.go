package pool

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/diskcache"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// DefaultCacheBytes is the default of ClientConfig.CacheBytes.
const DefaultCacheBytes = 64 << 20

// ClientConfig configures a Client.
type ClientConfig struct {
	Endpoint *transport.Endpoint
	Catalog  *catalog.Catalog
	Members  membership.View
	Tables   *placement.Cache
	// Local is the server on Endpoint, which gets call without the transport. It is optional.
	Local *Server
	// CacheBytes bounds the content cache. A negative value disables it.
	CacheBytes int
	// DiskCache receives blocks of other nodes. It is optional, and background gets ignore it.
	DiskCache  *diskcache.Cache
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Client is the Reader and Writer that all volumes of a node share.
type Client struct {
	config  ClientConfig
	router  router
	tables  *tableFetcher
	metrics clientMetrics

	cache        *contentCache
	fetches      [shardCount]fetchShard
	undispatched fetchQueue
	// fillSlots makes the calls of FillDiskCache take turns, so that they do not overflow the queue of the cache.
	fillSlots     scheduling.ExpiringSlots
	prefetchCount atomic.Int64
	// cacheFillCount is the number of fetches so far whose block enters the cache.
	cacheFillCount atomic.Int64
	// newestFanOut belongs to the last call of advanceFetches with largeGet.
	newestFanOut atomic.Pointer[fanOut]
	putLanes     putLanes

	localGets    getLatencies
	listUnlisted atomic.Pointer[UnlistedSource]

	generationMutex sync.Mutex
	generation      id.Generation
	hasGeneration   bool
}

// NewClient returns a client that is usable at once. Its calls wait for the first table.
func NewClient(config ClientConfig) *Client {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Client{
		config:    config,
		router:    router{self: config.Endpoint.GetSelf(), tables: config.Tables, members: config.Members, getTrackers: newGetTrackers()},
		tables:    &tableFetcher{endpoint: config.Endpoint, tables: config.Tables},
		fillSlots: make(scheduling.ExpiringSlots, 1),
		metrics:   newClientMetrics(config.Registerer),
		cache:     newContentCache(cmp.Or(config.CacheBytes, DefaultCacheBytes)),
		putLanes:  newPutLanes(),
	}
	c.localGets = c.router.getTrackers.selectPeer(c.router.self)
	for index := range c.fetches {
		c.fetches[index].byHash = map[block.Hash]*fetch{}
	}
	return c
}

// Run follows the GC generation in the catalog. It returns nil when ctx ends.
func (c *Client) Run(ctx context.Context) error {
	err := c.config.Catalog.WatchGCState(ctx, c.observeGCState)
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("watch GC generation: %w", err)
}

// RefreshGeneration makes later puts use a generation at least as new as the catalog's present one.
func (c *Client) RefreshGeneration(ctx context.Context) error {
	state, err := c.config.Catalog.GetGCState(ctx)
	if err != nil {
		return fmt.Errorf("read GC generation: %w", err)
	}
	c.observeGCState(state)
	return nil
}

func (c *Client) observeGCState(state catalog.GCState) {
	c.generationMutex.Lock()
	defer c.generationMutex.Unlock()
	c.generation, c.hasGeneration = max(c.generation, state.Generation), true
}

func (c *Client) getGeneration(ctx context.Context) (id.Generation, error) {
	for {
		c.generationMutex.Lock()
		generation, hasGeneration := c.generation, c.hasGeneration
		c.generationMutex.Unlock()
		if hasGeneration {
			return generation, nil
		}
		if err := c.RefreshGeneration(ctx); err != nil {
			return 0, err
		}
	}
}

func (c *Client) waitForRouting(ctx context.Context) (*routing, error) {
	if current := c.router.getRouting(); current != nil {
		return current, nil
	}
	if _, err := c.config.Tables.WaitForVersion(ctx, 1); err != nil {
		return nil, err
	}
	return c.router.getRouting(), nil
}
