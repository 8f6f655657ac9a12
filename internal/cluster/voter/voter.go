// Package voter runs the catalog's etcd members. Every node runs a Service, because
// any node can be chosen to replace a voter.
//
// Invariants:
//   - A voter with an empty, older or corrupt disk never helps to elect a leader that
//     lacks a commit. No voter can tell that its disk is older, so none trusts its own.
//   - While a quorum runs, a starting voter has the others commit a barrier, and starts
//     on a copy of their state that includes it or, without space for that, on its own replica in a later term.
//   - Without a quorum, a voter starts only after hearing from every member that is not
//     declared destroyed, and only as part of a minimal quorum that includes the most
//     complete log. That log's vote is then necessary for any election.
//   - A member without its replica counts as silent, until an administrator releases it or its marker proves that it has helped to add no unknown member.
//   - Empty voters create a catalog only within CreationWindow of `varve cluster init` or of an administrator's request.
//   - Two lost machines never cost a commit or the quorum, at any step of a replacement. A cold start
//     then runs the learner's replica as a voter, or gives a lost voter or a spare node a copy of a survivor's database.
//   - A member serves clients and copies only while its records equal those of the largest group of running voters.
//   - The group never differs from its initial size by more than one voter.
//   - A member is a catalog ID and a node name. An address is a hint: a report, a log or a Raft
//     message counts only for the identity that sent it.
//   - Raft messages pass only between the registered processes of their members, and each arrives after
//     every registration that its sender knew. A process is registered before the barrier or the survey
//     that lets it start, so no later quorum counts an earlier process. See models/voter.pml.
//   - A replica or state file is replaced only by one of the same catalog. A replica counts as
//     lost only if it is absent, its content was read and is damaged, or it stays unusable and another is as complete, or an administrator says so.
package voter

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const configurationKey = "configuration"

// Config configures Open.
type Config struct {
	// Self supplies Name, Address and Boot.
	Self membership.Node
	// InitialVoters lists the addresses that create the catalog. Later it only sets the
	// number of voters and helps to find the current ones.
	InitialVoters []string
	// InitTime is when `varve cluster init` wrote the join file.
	InitTime  time.Time
	Directory string
	// MarkerDirectory holds the markers, and is on another disk than Directory. If it is empty, there are none.
	MarkerDirectory string
	// GetDirectoryCatalogID returns the catalog that the node's other data belongs to, or the empty ID. It may be nil.
	GetDirectoryCatalogID func() id.Catalog
	Credential            pki.Credential
	// PeerListener and ClientListener yield authenticated connections of other nodes.
	// Run closes them.
	PeerListener, ClientListener net.Listener
	// ApplyDeclaration, if not nil, replaces Registry.MarkDestroyed on the leader, which repeats it until the node's record has changed.
	ApplyDeclaration func(context.Context, catalog.Member) error
	// ReplacementDelay is the downtime after which a voter is replaced. The default is 2 minutes.
	ReplacementDelay time.Duration
	// QuotaBytes limits the pages in use in the database. The default is 8 GiB.
	QuotaBytes int64
	// MaxLockedBytes limits the part of the database that is locked in memory. The default is DefaultMaxLockedBytes.
	MaxLockedBytes int64
	// LogEvictionInterval is the time after which a verification reads the log from the disk again. The default is 10 minutes.
	LogEvictionInterval time.Duration
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
}

// Service follows the set of voters, and runs an etcd member while this node is one.
type Service struct {
	config     Config
	peerClient atomic.Pointer[http.Client]
	// running is nil unless an etcd member runs.
	running   atomic.Pointer[server]
	ready     chan struct{}
	markReady func()
	// becameMember and discoveryRequests wake an idle non-voter. Each holds one pending signal.
	becameMember, discoveryRequests chan struct{}
	// monitor and members are set by Run.
	monitor *membership.Monitor
	members atomic.Pointer[membership.View]

	markers  *markerStore
	creation creationGate
	// startMarker is the result of findStartMarker in Open.
	startMarker string
	addresses   addressBook
	// movedNodes has the addresses from which known nodes have polled this one, if they differ from the registered ones.
	movedNodes addressBook
	// isSearching means that the last poll found no leader and missed members.
	isSearching atomic.Bool
	// awaitsRelease means that a cold start waits for this node's faulty replica, and isReplicaReleased that an administrator has given that up.
	awaitsRelease, isReplicaReleased atomic.Bool
	// isReplicaFaulty is report.IsReplicaFaulty.
	isReplicaFaulty atomic.Bool
	lastDivergence  atomic.Pointer[divergenceNotice]

	// saveMutex orders the writes of the state file. It is taken before mutex.
	saveMutex       sync.Mutex
	hasUnsavedState atomic.Bool
	mutex           sync.Mutex
	state           storedState
	phase           Phase
	// memberID is zero unless this process runs a member or is about to.
	memberID types.ID
	// replica is the result of the last inspection.
	replica replicaSummary
	// startFailure is the error that keeps the member from starting, or empty.
	startFailure string
	fencingState
}

// Open loads the last known voters. It does not use the network.
func Open(config Config) (*Service, error) {
	if len(config.InitialVoters) == 0 {
		return nil, errors.New("the list of voter addresses is empty")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.ReplacementDelay = cmp.Or(config.ReplacementDelay, defaultReplacementDelay)
	config.QuotaBytes = cmp.Or(config.QuotaBytes, defaultQuotaBytes)
	config.LogEvictionInterval = cmp.Or(config.LogEvictionInterval, maxVerificationInterval)
	config.MaxLockedBytes = cmp.Or(config.MaxLockedBytes, DefaultMaxLockedBytes)
	if config.GetDirectoryCatalogID == nil {
		config.GetDirectoryCatalogID = func() id.Catalog { return "" }
	}
	s := &Service{
		config: config, ready: make(chan struct{}), becameMember: make(chan struct{}, 1), discoveryRequests: make(chan struct{}, 1), phase: PhaseStarting,
		addresses: addressBook{hints: map[string]time.Time{}}, movedNodes: addressBook{hints: map[string]time.Time{}},
		markers: openMarkerStore(config), creation: creationGate{initTime: config.InitTime},
	}
	s.registrationsContext, s.cancelRegistrationsContext = context.WithCancel(context.Background())
	s.markReady = sync.OnceFunc(func() { close(s.ready) })
	if err := fileio.CreateDirectory(vfs.Default, config.Directory); err != nil {
		return nil, err
	}
	if err := (catalog.CacheFile{FS: vfs.Default, Path: s.getPath(stateFileName)}).LoadIfReadable(&s.state, config.Logger); err != nil {
		return nil, err
	}
	// Any other error concerns only a cold start, which reports it.
	incarnationPath := filepath.Join(s.getPath(replicaDirectoryName), incarnationFileName)
	if err := catalog.LoadCacheFile(incarnationPath, new(any), config.Logger); errors.Is(err, catalog.ErrUnknownFormat) {
		return nil, err
	}
	if err := s.identifyFiles(); err != nil {
		return nil, err
	}
	if err := s.SetCredential(config.Credential); err != nil {
		return nil, err
	}
	if s.GetCatalogID() != "" {
		s.markers.saveStartMarker()
	}
	s.startMarker = s.markers.findStartMarker()
	s.registerMetrics()
	return s, nil
}

// Run serves until ctx ends, then hands over leadership and returns nil. metadata is a
// catalog whose client uses ListAddresses, GetCatalogID and RequestDiscovery. Run returns
// membership.ErrNameInUse if this node's address reaches another process of its name.
func (s *Service) Run(ctx context.Context, metadata *catalog.Catalog, members membership.View) error {
	s.monitor = membership.NewMonitor(metadata)
	s.members.Store(&members)
	s.creation.postponeCreation()
	defer s.serveListeners()()
	manager := &manager{
		service: s, catalog: metadata, members: members, registry: membership.NewRegistry(metadata),
		configurations: catalog.NewCollection[configuration](metadata, "voter"),
	}
	group, groupContext := errgroup.WithContext(ctx)
	go s.markers.checkContinuously(groupContext) // Run does not wait for a hung system disk.
	group.Go(func() error { return (&supervisor{Service: s}).superviseMember(groupContext, manager) })
	group.Go(func() error {
		return manager.configurations.Watch(groupContext, configurationKey, func(records map[string]catalog.Record[configuration]) {
			s.adoptConfiguration(records[configurationKey].Value)
		})
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// Ready returns a channel that is closed once the catalog has a leader and this node,
// if it is a voter, takes part in the quorum or has repeatedly failed to join it.
func (s *Service) Ready() <-chan struct{} { return s.ready }

// ListAddresses returns the addresses of the newest known voters.
func (s *Service) ListAddresses() []string {
	if current := s.getState().Configuration; current.isEstablished() {
		return s.addresses.listEndpoints(current.listVoters())
	}
	return s.config.InitialVoters
}

// getNodes returns an empty snapshot before Run.
func (s *Service) getNodes() *membership.Snapshot {
	if view := s.members.Load(); view != nil {
		return (*view).GetSnapshot()
	}
	return membership.NewSnapshot(nil)
}

func (s *Service) getPath(name string) string { return filepath.Join(s.config.Directory, name) }

func (s *Service) getProcess() catalog.Member {
	return catalog.Member{Node: s.config.Self.Name, Boot: s.config.Self.Boot}
}

func (s *Service) registerMetrics() {
	addGauge := func(name, help string, measure func(*server) float64) {
		promauto.With(s.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if running := s.running.Load(); running != nil {
				return measure(running)
			}
			return 0
		})
	}
	addGauge("varve_voter_running", "Whether this node runs a catalog member.", func(*server) float64 { return 1 })
	addGauge("varve_voter_leader", "Whether this voter is the catalog's leader.", func(running *server) float64 {
		if running.isLeader() {
			return 1
		}
		return 0
	})
	addGauge("varve_voter_term", "Raft term of the catalog. It increases with each election.",
		func(running *server) float64 { return float64(running.etcd.Term()) })
	addGauge("varve_voter_database_bytes", "Size of this voter's catalog database, free pages included.",
		func(running *server) float64 { return float64(running.etcd.Backend().Size()) })
}
