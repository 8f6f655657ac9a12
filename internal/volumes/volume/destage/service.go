// Package destage moves a volume's log records into the block pool and the time index,
// and publishes the resulting roots in the catalog.
//
// Invariants:
//   - A publish is a compare-and-swap on the previous root and the published sequence, so
//     any number of nodes may destage one volume, and each record enters the history once.
//   - The transaction of a publish checks that every block put for it has a generation
//     at or above the GC floor. A refused publish puts its blocks again. The blocks of
//     references need no check, because the volume's GC hold lasts until they are published.
//   - An acknowledged write is destaged even if the pool is full, into its reserve. It never
//     takes the part of the reserve that index pages need.
//   - A timestamp is published only after the voters' clocks have confirmed it, or after the
//     volume record refuses the instants that it may misorder.
package destage

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// Pool is the block pool. *pool.Client satisfies it.
type Pool interface {
	pool.Reader
	pool.Writer
	RefreshGeneration(context.Context) error
}

// Config configures a Service.
type Config struct {
	Catalog   *catalog.Catalog
	Pool      Pool
	Log       *writelog.Client
	Index     *timeindex.Store
	Retention *retention.Clock
	Scheduler *scheduling.Scheduler
	// LoadBytes is the memory for the payloads that destage has read from the log and not yet put.
	LoadBytes int64
	// OpenReader returns the reader of a root with imports. It defaults to Pool.
	OpenReader func(imports []id.Move) pool.Reader
	// AllowsRanges, if set, returns timeindex.Change.AllowsRanges.
	AllowsRanges func() bool
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Service holds what the publishers of one node share.
type Service struct {
	// lastFloorRefusal is nil until the GC floor has refused a publish.
	lastFloorRefusal atomic.Pointer[time.Time]

	config Config
	// storeCount counts the batches that are being stored.
	storeCount atomic.Int64
	// logReadSlots is for the reads of clients, and baseReadSlots for those of the blocks under partial writes.
	logReadSlots, baseReadSlots scheduling.ExpiringSlots
	recentRecords               recordRing

	logReadCount      prometheus.Counter
	publishSeconds    prometheus.Observer
	entryCount        prometheus.Counter
	floorRefusalCount prometheus.Counter
}

// NewService returns a Service.
func NewService(config Config) *Service {
	factory := promauto.With(config.Registerer)
	return &Service{
		config: config, logReadSlots: make(scheduling.ExpiringSlots, maxLogReadCount), baseReadSlots: make(scheduling.ExpiringSlots, maxLogReadCount),
		logReadCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_volume_log_reads_total", Help: "Reads from the write log for the reads of clients.",
		}),
		publishSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "varve_volume_publish_seconds", Help: "Time to put the index pages of a root and publish it.",
		}),
		entryCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_volume_published_entries_total", Help: "History entries that this node published.",
		}),
		floorRefusalCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_volume_floor_refusals_total", Help: "Publishes that were repeated because the GC floor had risen.",
		}),
	}
}

// OpenReader returns the reader of the blocks of a root.
func (s *Service) OpenReader(imports []id.Move) pool.Reader {
	if len(imports) == 0 || s.config.OpenReader == nil {
		return s.config.Pool
	}
	return s.config.OpenReader(imports)
}
