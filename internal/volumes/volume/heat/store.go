package heat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const (
	// DefaultBudgetBytes is the default of Config.BudgetBytes.
	DefaultBudgetBytes = 64 << 20
	// A map needs saving once it has minChangeCount changes, and one for every entriesPerChange entries.
	minChangeCount   = 256
	entriesPerChange = 16
)

// Config configures a Store.
type Config struct {
	Catalog *catalog.Catalog
	Pool    timeindex.Blocks
	Index   *timeindex.Store
	// OpenReader returns the reader of a root with imports.
	OpenReader func(imports []id.Move) pool.Reader
	// BudgetBytes is the memory after which the maps of the Store stop growing.
	BudgetBytes int64
}

// Store saves each map as the content of a small time index under a pin, so that
// garbage collection, repair and moves treat it like any other root.
type Store struct {
	config         Config
	availableBytes atomic.Int64
}

// NewStore returns a Store.
func NewStore(config Config) *Store {
	s := &Store{config: config}
	s.availableBytes.Store(cmp.Or(config.BudgetBytes, DefaultBudgetBytes))
	return s
}

// NewMap returns an empty map. The caller must close it.
func (s *Store) NewMap() *Map { return newMap(&s.availableBytes) }

// NeedsSave reports whether m differs enough from its stored form.
func (m *Map) NeedsSave() bool {
	return m.changeCount.Load() >= max(minChangeCount, m.table.Load().entryCount.Load()/entriesPerChange)
}

// SaveMap replaces the stored map of a volume, unless m is empty.
func (s *Store) SaveMap(ctx context.Context, volumeID id.Volume, m *Map) error {
	m.changeCount.Store(0)
	blocks := encodeEntries(m.table.Load().listEntries())
	if len(blocks) == 0 {
		return nil
	}
	root, generation, err := s.config.Index.StoreBlocks(ctx, s.config.Pool, blocks)
	if err != nil {
		return err
	}
	_, err = s.config.Catalog.Transact(ctx,
		catalog.RequireVolume(catalog.Volume{ID: volumeID}, func(catalog.Volume) error { return nil }),
		catalog.RequireFloorAtMost(generation),
		catalog.SetPin(catalog.NewHeatPin(volumeID, root, nil)))
	return err
}

// LoadMap merges the stored map of a volume, if it has one, into m and returns its content.
func (s *Store) LoadMap(ctx context.Context, volumeID id.Volume, m *Map) (HotSet, error) {
	pin, err := s.config.Catalog.GetPin(ctx, catalog.GetHeatPinID(volumeID))
	if errors.Is(err, catalog.ErrNotFound) {
		return HotSet{}, nil
	}
	if err != nil {
		return HotSet{}, err
	}
	hotSet, err := ReadHotSet(ctx, s.config.Index, s.config.OpenReader(pin.Imports), pin.Root)
	m.addEntries(hotSet.entries)
	return hotSet, err
}

// ReadHotSet reads the map that is stored under root, with background gets. The zero root is an empty map.
func ReadHotSet(ctx context.Context, store *timeindex.Store, reader timeindex.Reader, root block.Hash) (HotSet, error) {
	options := pool.GetOptions{IsBackground: true}
	view, err := store.WithGetOptions(options).OpenView(ctx, reader, root)
	if err != nil {
		return HotSet{}, err
	}
	blockCount := block.Offset(view.SizeBytes()).Index()
	if blockCount > maxBlockCount {
		return HotSet{}, fmt.Errorf("%w: %d blocks, the limit is %d", ErrUnknownFormat, blockCount, maxBlockCount)
	}
	hashes, err := view.ListHashes(ctx, []timeindex.Range{{End: blockCount}})
	if err != nil {
		return HotSet{}, err
	}
	parts, errs := make([][]entry, len(hashes)), make([]error, len(hashes))
	err = reader.GetMany(ctx, hashes, options, func(index int, content []byte) { parts[index], errs[index] = decodeEntries(content) })
	return HotSet{entries: slices.Concat(parts...)}, errors.Join(err, errors.Join(errs...))
}
