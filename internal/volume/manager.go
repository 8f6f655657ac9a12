// Package volume manages the volumes of a cluster.
package volume

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/transport"
)

// Pool is the block pool. *pool.Client satisfies it.
type Pool interface {
	pool.Reader
	pool.Writer
	Prefetch([]block.Hash)
	RefreshGeneration(context.Context) error
}

// Config configures a Manager.
type Config struct {
	Self     id.Node
	Boot     id.Boot
	Catalog  *catalog.Catalog
	Members  membership.View
	Endpoint *transport.Endpoint

	Pool  Pool
	Index *timeindex.Store
	// Clock must be synchronized before Run and before any request.
	Clock clock.Cluster
	// Local defaults to clock.System.
	Local    clock.Local
	Exporter Exporter
	// OpenReader returns the reader of a volume with imports. It defaults to Pool.
	OpenReader func(imports []id.Move) pool.Reader
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Health summarizes the volumes of the cluster.
type Health struct {
	VolumeCount, AttachedCount int
	// LogicalBytes is the sum of the sizes of the volumes that are not deleted.
	LogicalBytes uint64
	ClusterHold  bool
	// Problems is empty if every log record has three copies.
	Problems []Problem
}

// Problem is a reason why the log of a volume is not healthy.
type Problem struct {
	Volume      string
	Description string
	// Nodes are the nodes that cause the problem.
	Nodes []id.Node
}

// Manager runs volume commands. Every method works from any node.
type Manager struct{}

// NewManager returns a Manager and registers its transport handlers.
func NewManager(Config) *Manager { return &Manager{} }

func (m *Manager) Run(ctx context.Context) error {
	return errors.ErrUnsupported
}

func (m *Manager) Close(ctx context.Context) error {
	return errors.ErrUnsupported
}

func (m *Manager) Create(ctx context.Context, request CreateRequest) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Get(ctx context.Context, name string) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) List(ctx context.Context, request ListRequest) (result []Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Attach(ctx context.Context, request AttachRequest) (result Attachment, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Detach(ctx context.Context, request DetachRequest) error {
	return errors.ErrUnsupported
}

func (m *Manager) AttachAt(ctx context.Context, request AttachAtRequest) (result Attachment, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) ListViews(ctx context.Context, name string) (result []Attachment, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) DetachView(ctx context.Context, name string, view id.Attachment) error {
	return errors.ErrUnsupported
}

func (m *Manager) Restore(ctx context.Context, request RestoreRequest) (result []RestoreResult, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Clone(ctx context.Context, request CloneRequest) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Resize(ctx context.Context, name string, sizeBytes uint64) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Map(ctx context.Context, name string, offset block.Offset, at Instant) (result Mapping, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) ReadHistory(ctx context.Context, request HistoryRequest) (result History, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Diff(ctx context.Context, name string, from, to Instant, visit func(Range) bool) error {
	return errors.ErrUnsupported
}

func (m *Manager) HasHeldData(ctx context.Context, name string) (result bool, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Delete(ctx context.Context, request DeleteRequest) error {
	return errors.ErrUnsupported
}

func (m *Manager) Undelete(ctx context.Context, name string) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) Purge(ctx context.Context, name string) error {
	return errors.ErrUnsupported
}

func (m *Manager) CreateSnapshot(ctx context.Context, volumeName, name string, at Instant) (result Snapshot, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) ListSnapshots(ctx context.Context, volumeName string) (result []Snapshot, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) DeleteSnapshot(ctx context.Context, volumeName, name string) error {
	return errors.ErrUnsupported
}

func (m *Manager) SetRetention(ctx context.Context, name string, retention time.Duration, allowShorten bool) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) SetHold(ctx context.Context, name string, hold bool) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) SetClusterHold(ctx context.Context, hold bool) error {
	return errors.ErrUnsupported
}

func (m *Manager) SetLabels(ctx context.Context, name string, set map[string]string, remove []string) (result Info, err error) {
	return result, errors.ErrUnsupported
}

func (m *Manager) ApplyRetention(ctx context.Context) error {
	return errors.ErrUnsupported
}

func (m *Manager) GetHealth(ctx context.Context) (result Health, err error) {
	return result, errors.ErrUnsupported
}
