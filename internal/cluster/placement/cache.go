package placement

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const tableKey = "table"

func newTableCollection(store *catalog.Catalog) *catalog.Collection[*Table] {
	return catalog.NewCollection[*Table](store, "placement")
}

// CacheConfig configures a Cache.
type CacheConfig struct {
	Catalog *catalog.Catalog
	Logger  *slog.Logger
}

// Cache is a node's copy of the table. It stays usable without the catalog.
type Cache struct {
	config CacheConfig
	table  atomic.Pointer[Table]

	mutex   sync.Mutex
	changed chan struct{}
}

// NewCache returns a cache that has no table until Run has loaded one.
func NewCache(config CacheConfig) *Cache {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Cache{config: config, changed: make(chan struct{})}
}

// Run follows the table in the catalog. It returns nil when ctx ends.
func (c *Cache) Run(ctx context.Context) error {
	err := newTableCollection(c.config.Catalog).Watch(ctx, tableKey, func(records map[string]catalog.Record[*Table]) {
		if table := records[tableKey].Value; table != nil {
			c.storeIfNewer(table)
		}
	})
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("watch placement table: %w", err)
}

// GetTable returns the newest known table, or nil before the first. It does not block.
func (c *Cache) GetTable() *Table { return c.table.Load() }

// Changed returns a channel that is closed at the next change. Call it before GetTable.
func (c *Cache) Changed() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.changed
}

// WaitForVersion returns the newest table once its version is at least version.
func (c *Cache) WaitForVersion(ctx context.Context, version id.TableVersion) (*Table, error) {
	for {
		changed := c.Changed()
		if table := c.GetTable(); table != nil && table.Version >= version {
			return table, nil
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, fmt.Errorf("wait for placement table version %d: %w", version, err)
		}
	}
}

// AdoptTable takes a newer table from a peer. It has no effect before the first
// table was read from the catalog, because the peer's may be older than one that
// an earlier run of this node used.
func (c *Cache) AdoptTable(table *Table) {
	if c.GetTable() != nil {
		c.storeIfNewer(table)
	}
}

func (c *Cache) storeIfNewer(table *Table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.GetTable(); current != nil && current.Version >= table.Version {
		return
	}
	c.table.Store(table)
	close(c.changed)
	c.changed = make(chan struct{})
	c.config.Logger.Debug("placement table changed", "version", table.Version)
}
