package timeindex

import (
	"cmp"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes = 48 << 20
	// mergeConcurrency limits the merge jobs that run at once.
	mergeConcurrency = 2
	// minMergeBytesPerSecond keeps up with about 5,000 writes per second, whatever the commit latency.
	minMergeBytesPerSecond = 1 << 20
)

// Config configures a Store. The zero value selects the defaults.
type Config struct {
	// CacheBytes limits the page cache, which allocates on demand. The default is 48 MiB.
	CacheBytes int
	// Scheduler paces the puts of merges.
	Scheduler  *scheduling.Scheduler
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// geometry holds the sizes that a writer chooses. They are not part of the
// format: a reader accepts pages written under any geometry.
type geometry struct {
	// leafCapacity and innerCapacity are the slots in a page of a run.
	leafCapacity, innerCapacity int
	// timelineFanout is the number of children of a timeline inner page.
	timelineFanout int
	// timelineLeafBytes ends a timeline leaf. Records stay in the root page
	// while they take less than inlineRecordBytes, and events less than inlineEventBytes.
	timelineLeafBytes, inlineRecordBytes, inlineEventBytes int
	// recentCapacity limits the part of the tail that each publish copies.
	recentCapacity int
	// flushInterval is the number of records after which the tail moves from memory to level 0.
	flushInterval uint64
	// checkpointInterval is the largest number of records between checkpoints.
	checkpointInterval uint64
	// topCapacity is the number of extents above which level 0 is merged down.
	topCapacity uint64
	// bypassLength is the length from which a zero extent or a range of consecutive
	// extents skips the intermediate levels and is applied to the base.
	bypassLength uint64
	// windowLeafCount limits the leaves of one level that a scan or a merge step holds in memory.
	windowLeafCount int
}

var defaultGeometry = geometry{
	leafCapacity:       256,
	innerCapacity:      256,
	timelineFanout:     16,
	timelineLeafBytes:  32 << 10,
	inlineRecordBytes:  2 << 10,
	inlineEventBytes:   512,
	recentCapacity:     512,
	flushInterval:      1 << 14,
	checkpointInterval: 1 << 16,
	topCapacity:        1 << 17,
	bypassLength:       1 << 10,
	windowLeafCount:    128,
}

// Store holds what the indexes of one node share: the page cache and the merge slots.
type Store struct {
	geometry   geometry
	cache      *pageCache
	mergeSlots scheduling.ExpiringSlots
	mergeFlow  *scheduling.Flow
	logger     *slog.Logger
	getOptions pool.GetOptions

	fetchedPages, publishedBytes, mergedBytes, discardedMerges prometheus.Counter
}

// NewStore returns a Store. It starts no goroutine.
func NewStore(config Config) *Store {
	cache := newPageCache(cmp.Or(config.CacheBytes, DefaultCacheBytes))
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "varve_timeindex_cache_bytes", Help: "Size of the index page cache."},
		func() float64 { return float64(cache.getSizeBytes()) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	mergeFlow := config.Scheduler.NewFlow(scheduling.ClassDestage)
	mergeFlow.SetFloor(minMergeBytesPerSecond)
	return &Store{
		geometry:        defaultGeometry,
		cache:           cache,
		mergeSlots:      make(scheduling.ExpiringSlots, mergeConcurrency),
		mergeFlow:       mergeFlow,
		logger:          cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		fetchedPages:    newCounter("varve_timeindex_fetched_pages_total", "Index pages read from the pool."),
		publishedBytes:  newCounter("varve_timeindex_published_bytes_total", "Bytes of index pages put by publishes."),
		mergedBytes:     newCounter("varve_timeindex_merged_bytes_total", "Bytes of index pages put by merges."),
		discardedMerges: newCounter("varve_timeindex_discarded_merges_total", "Merge jobs that failed or whose publish was refused."),
	}
}

// WithGetOptions returns a Store that shares the cache and the merge slots of s. The indexes, views, timelines
// and walkers that it opens get their pages with options. Index.Prepare and Index.Merge take their own.
func (s *Store) WithGetOptions(options pool.GetOptions) *Store {
	derived := *s
	derived.getOptions = options
	return &derived
}

// isLongZero classifies an extent by its span alone, because only zero extents are longer than one block.
func (g *geometry) isLongZero(s span) bool { return s.getLength() >= g.bypassLength }
