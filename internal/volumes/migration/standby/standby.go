// Package standby keeps copies of volumes, with their history, in a paired cluster. The standby
// cluster asks the source for its newest root, pulls what that adds, and pins it as the head.
//
// Invariants:
//   - A standby is a pin and not a volume. It has no epoch, no writer and no imports.
//   - Every block that a head or a guard retains has had three copies in this cluster, and every page was parsed.
//   - A head has every write timestamped through its watermark.
//     It has no other write, and comes from the owner of the lineage, or from the volume in which a fence has ended that.
//   - The first state that a standby received for an instant stays readable for its minimum retention,
//     whatever the source sends later. A head that would change it leaves the previous one as a guard.
//   - No request of a peer shortens or deletes a standby.
//   - A promotion needs the source's answer that it has fenced its writer, or the statement that it is stopped.
//     It starts a new lineage, so the source's later writes are never merged.
//   - Grants, standbys, promotions and fences are in the handover records before a caller learns of them, so a restored catalog gets them back.
//   - Any node can follow any standby, also concurrently. Which node does affects only speed.
package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/coalesce"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// The errors of Service, besides those of package volume.
var (
	ErrRefused         = transport.NewError(0x0870, "cannot keep a standby")
	ErrPeerUnavailable = transport.NewError(0x0871, "the peer cluster does not answer")
	errStopped         = transport.NewError(0x0872, "the source has stopped the copy")
	ErrSourceNotFenced = transport.NewError(0x0873, "the source may still accept writes")
	errInvalidHead     = errors.New("the source has sent an invalid state")
)

// The source calls the first two methods of the standby cluster, which calls the others.
var (
	createMethod    = transport.Method{Code: 0x0870, Name: "standby.create"}
	listMethod      = transport.Method{Code: 0x0871, Name: "standby.list"}
	headMethod      = transport.Method{Code: 0x0872, Name: "standby.head"}
	endMethod       = transport.Method{Code: 0x0873, Name: "standby.end"}
	supersedeMethod = transport.Method{Code: 0x0874, Name: "standby.supersede"}
	// The source calls this one before a switch-over.
	advanceMethod = transport.Method{Code: 0x0878, Name: "standby.advance"}
	// The source calls this one before it shortens a retention.
	checkRetentionMethod = transport.Method{Code: 0x087b, Name: "standby.check-retention"}
)

const (
	// peerTimeout bounds a call that an operation needs, and optionalPeerTimeout one that it can do without.
	peerTimeout         = 8 * time.Second
	optionalPeerTimeout = 3 * time.Second
	// firstCopyConcurrency bounds the first copies of one node.
	firstCopyConcurrency = 4
)

// Config configures a Service.
type Config struct {
	// Cluster is the name of this cluster.
	Cluster   string
	Self      id.Node
	Catalog   *catalog.Catalog
	Members   membership.View
	Clock     clock.Cluster
	Index     *timeindex.Store
	Volumes   *volume.Manager
	Records   *Records
	Handovers *handover.Store
	Link      *link.Link
	Gateway   *gateway.Gateway
	// IsPoolNearlyFull stops all copies, so that the remaining space is left to this cluster's volumes.
	IsPoolNearlyFull func() bool
	Logger           *slog.Logger
}

// Service runs the commands of standbys on any node, answers the peers, and follows this node's share of the standbys.
type Service struct {
	Config
	firstCopySlots *semaphore.Weighted
	gcStateReader  coalesce.Reader[catalog.GCState]
	probers        sync.Map // From the name of a peer to *prober.
}

// NewService registers the service's methods on config.Link.
func NewService(config Config) *Service {
	config.Index = config.Index.WithGetOptions(pool.GetOptions{IsBackground: true, AbsenceCheck: pool.AcceptAbsence})
	s := &Service{Config: config, firstCopySlots: semaphore.NewWeighted(firstCopyConcurrency)}
	link.Handle(s.Link, createMethod, s.handleCreate)
	link.Handle(s.Link, listMethod, s.handleList)
	link.Handle(s.Link, headMethod, s.handleHead)
	link.Handle(s.Link, endMethod, s.handleEnd)
	link.Handle(s.Link, supersedeMethod, s.handleSupersede)
	link.Handle(s.Link, checkRetentionMethod, s.handleCheckRetention)
	s.registerPromotionHandlers()
	return s
}

// Run follows standbys until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.Records.watchFeeds(ctx) })
	group.Go(func() error { return s.runFollowers(ctx) })
	return group.Wait()
}

func (s *Service) readTime() clock.Timestamp { return s.Clock.ReadInterval().Midpoint() }

func (s *Service) checkClusterVersion(ctx context.Context) error {
	current, err := s.Catalog.GetClusterVersion(ctx)
	if err == nil && current < version.Cluster3 {
		return newVersionError(s.Cluster)
	}
	return err
}

func newVersionError(cluster string) error {
	return fmt.Errorf("%w: both clusters need cluster version %d; upgrade all nodes of cluster %q", ErrRefused, version.Cluster3, cluster)
}

func (s *Service) checkSpace() error {
	if s.IsPoolNearlyFull() {
		return s.newFullPoolError()
	}
	return nil
}

func (s *Service) newFullPoolError() error {
	return fmt.Errorf("%w, or nearly so, in cluster %q; add nodes or disks there", volume.ErrPoolFull, s.Cluster)
}
