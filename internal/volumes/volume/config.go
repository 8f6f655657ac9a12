package volume

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// Config configures a Manager.
type Config struct {
	Self     id.Node
	Boot     id.Boot
	Catalog  *catalog.Catalog
	Members  membership.View
	Endpoint *transport.Endpoint
	Log      *writelog.Client
	Pool     destage.Pool
	Index    *timeindex.Store
	// Clock must be synchronized before Run and before any command.
	Clock clock.Tracker
	// Local defaults to clock.System.
	Local    clock.Local
	Exporter Exporter
	// OpenReader returns the reader of a volume with imports. It defaults to Pool.
	// A pool.Prefetcher gets sequential readahead.
	OpenReader func(imports []id.Move) pool.Reader
	// ListFormerIDs, if set, returns the IDs from before their moves that an earlier release has omitted from the records of volumes.
	ListFormerIDs func(ctx context.Context, volumes []catalog.Volume) (map[id.Volume][]id.Volume, error)
	// Limits defaults to datapath.DefaultLimits.
	Limits datapath.Limits
	// Memory defaults to a budget of scheduling.DefaultMemoryBytes.
	Memory *scheduling.MemoryBudget
	// Scheduler defaults to that of an idle node.
	Scheduler *scheduling.Scheduler
	// Space defaults to an account without a limit.
	Space *space.Account
	// RequireActiveNode, if set, is a condition of each new attachment. See membership.Registry.RequireActive.
	RequireActiveNode catalog.Option
	// OnScan, if set, receives all volume records after each scan by this node. It must not block or change them.
	OnScan func([]catalog.Volume)
	// MaintenanceInterval is the shortest time between two scans of the volumes. It defaults to 5 s.
	MaintenanceInterval time.Duration
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
}

func (c *Config) hasClusterVersion(required version.Cluster) bool {
	return c.Members.GetSnapshot().GetClusterVersion() >= required
}

func (c *Config) newEvents(kind timeindex.EventKind, detail string) []timeindex.Event {
	return []timeindex.Event{{Time: c.Clock.ReadInterval().Earliest, Kind: kind, Detail: detail}}
}

func (c *Config) applyDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Local = cmp.Or[clock.Local](c.Local, clock.System{})
	c.Limits = cmp.Or(c.Limits, datapath.DefaultLimits)
	c.Memory = cmp.Or(c.Memory, scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil))
	c.Space = cmp.Or(c.Space, space.NewAccount())
	c.MaintenanceInterval = cmp.Or(c.MaintenanceInterval, defaultMaintenanceInterval)
}
