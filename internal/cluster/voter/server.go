package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// heartbeatInterval is also Raft's tick. The two cause most wake-ups of an idle voter.
	heartbeatInterval = 100 * time.Millisecond
	// electionTimeout is, within one tick, the shortest silence of a leader that starts an election.
	// Raft randomizes it up to twice this value, and electionBackoff extends it.
	electionTimeout = 500 * time.Millisecond
	// historyRetention is how long old revisions are kept. The database holds up to twice
	// this much, and reuses the freed pages, so its size depends on the commit rate only.
	historyRetention = 30 * time.Second
	// The log makes entries durable, so databaseCommitInterval and databaseCommitOperations only
	// bound its replay. A database commit takes two syncs, and blocks reads and writes during both.
	databaseCommitInterval   = historyRetention
	databaseCommitOperations = 1000
	// maxRequestBytes admits a whole placement table in one record.
	maxRequestBytes  = 8 << 20
	maxTxnOperations = 4096
)

func init() {
	// etcd preallocates two segments and keeps old ones. Its 64 MiB default exceeds most catalogs.
	wal.SegmentSizeBytes = 8 << 20
}

// server is one run of this node's etcd member.
type server struct {
	etcd       *etcdserver.EtcdServer
	raftNode   raft.Node
	raftTicker *time.Ticker
	// savedEntries receives each entry after its sync.
	savedEntries   *raft.MemoryStorage
	incarnation    clock.Timestamp
	quotaBytes     int64
	peerHandler    http.Handler
	grpcServer     *grpc.Server
	clients        *handoffListener
	heartbeats     heartbeatRelay
	streams        streamTracker
	peers          *rafthttp.Transport
	log            *logStorage
	failure        *failureHandler
	databaseCloser databaseCloser
	// firstSnapshotIndex is the index of the Raft snapshot that the member started from.
	firstSnapshotIndex     uint64
	hasCaughtUp, isStalled atomic.Bool
	// isVerified means that other voters have confirmed the replica's records, and no damage was found since.
	isVerified atomic.Bool
	isDamaged  atomic.Bool
	// verificationRequests holds one pending signal.
	verificationRequests chan struct{}
	// hasFailedRequest means that a request to another member has failed since followPeers last polled.
	hasFailedRequest atomic.Bool
	// hasFullDisk is the result of the last check of limitDatabaseGrowth.
	hasFullDisk atomic.Bool
}

func (s *supervisor) buildEtcdConfig() config.ServerConfig {
	logger, urls := newEtcdLogger(s.config.Logger), buildPeerURLs(s.config.Self.Address)
	return config.ServerConfig{
		Name:                        formatMemberName(s.getProcess()),
		PeerURLs:                    urls,
		ClientURLs:                  urls,
		DataDir:                     s.getPath(replicaDirectoryName),
		TickMs:                      uint(heartbeatInterval.Milliseconds()),
		ElectionTicks:               int(electionTimeout / heartbeatInterval),
		InitialElectionTickAdvance:  true,
		PreVote:                     true,
		AutoCompactionMode:          v3compactor.ModePeriodic,
		AutoCompactionRetention:     historyRetention,
		QuotaBackendBytes:           -1,            // See enforceQuota.
		BackendBatchInterval:        math.MaxInt64, // See commitPeriodically.
		BackendBatchLimit:           databaseCommitOperations,
		BackendFreelistType:         bolt.FreelistMapType,
		MaxTxnOps:                   maxTxnOperations,
		MaxRequestBytes:             maxRequestBytes,
		MaxConcurrentStreams:        math.MaxUint32,
		MaxLearners:                 1,
		WarningApplyDuration:        time.Minute,
		WarningUnaryRequestDuration: time.Minute,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate("varve", logger),
		Logger:                      logger,
	}
}

func (s *supervisor) startServer(etcdConfig config.ServerConfig, incarnation clock.Timestamp, bounds minHardState) (running *server, err error) {
	defer convertPanic(&err)
	failure := newFailureHandler()
	etcdConfig.Logger = failure.attachTo(etcdConfig.Logger)
	defer failure.isEnabled.Store(true) // A failed start leaves goroutines too.
	firstSnapshot, err := readLastSnapshot(etcdConfig.DataDir)
	if err != nil && !etcdConfig.NewCluster { // A new group has no log yet.
		return nil, err
	}
	replicaDirectory := etcdConfig.DataDir
	view, err := openLogView(replicaDirectory)
	if err != nil {
		return nil, err
	}
	if view != nil {
		defer view.close()
		etcdConfig.DedicatedWALDir, etcdConfig.DataDir = view.directory, cmp.Or(view.temporaryDirectory, replicaDirectory)
	}
	etcd, err := etcdserver.NewServer(etcdConfig)
	if err != nil {
		return nil, err
	}
	running = &server{
		etcd: etcd, incarnation: incarnation, quotaBytes: s.config.QuotaBytes, firstSnapshotIndex: firstSnapshot.GetIndex(),
		raftNode: *getPrivateField[raft.Node](etcd, "r", "Node"), raftTicker: *getPrivateField[*time.Ticker](etcd, "r", "ticker"),
		clients: newHandoffListener(s.config.ClientListener.Addr()), streams: streamTracker{counts: map[types.ID]int{}},
		verificationRequests: make(chan struct{}, 1), failure: failure, savedEntries: *getPrivateField[*raft.MemoryStorage](etcd, "r", "raftStorage"),
	}
	running.replaceLogStorage(replicaDirectory, s.markers)
	running.installFaultGuards()
	if view != nil {
		err = errors.Join(view.redirectLog(running.log.log), view.redirectDatabase(etcd))
	}
	s.setPhase(PhaseJoining, etcd.MemberID())
	if err := errors.Join(err, raiseHardState(etcd, bounds), s.connectPeers(running)); err != nil {
		running.raftNode.Stop()
		etcd.Cleanup()
		return nil, errors.Join(err, running.log.Close())
	}
	failure.isEnabled.Store(true)
	etcd.Start()
	running.peerHandler = etcdhttp.NewPeerHandler(etcdConfig.Logger, etcd)
	running.heartbeats.monitor, running.heartbeats.hasPending = s.monitor, make(chan struct{}, 1)
	running.grpcServer = v3rpc.Server(etcd, nil, running.cancelAtLeaderChange,
		grpc.ChainUnaryInterceptor(running.guardCall, running.refuseUnverifiedCall, running.refuseAfterFailure, running.enforceQuota),
		grpc.ChainStreamInterceptor(running.guardStream, running.refuseUnverifiedStream),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: catalog.KeepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: catalog.KeepaliveInterval / 2, PermitWithoutStream: true}))
	catalog.RegisterHeartbeatHandler(running.grpcServer, running.relayHeartbeat)
	go func() { _ = running.grpcServer.Serve(running.clients) }() // The listener fails only after stop.
	return running, nil
}

// convertPanic must be deferred. etcd and bbolt report damaged files by panicking.
func convertPanic(err *error) {
	if recovered := recover(); recovered != nil {
		*err = fmt.Errorf("panic: %v", recovered)
		if fatal, isFatal := recovered.(fatalError); isFatal {
			*err = fatal.error
		}
	}
}

// escalatePanic must be deferred by an HTTP handler that writes to disk. net/http would recover a panic,
// which leaves etcd's locks held: a leader would then keep sending heartbeats and never apply another entry.
func (s *server) escalatePanic() {
	recovered := recover()
	if recovered == nil {
		return
	}
	select {
	case <-s.etcd.StoppingNotify(): // A closed database panics too.
	default:
		s.failure.fail(fmt.Errorf("panic: %v\n%s", recovered, debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}

// cancelAtLeaderChange makes clients retry at once. A proposal that was forwarded to a
// failed leader is lost, and etcd would wait 6 s for it.
func (s *server) cancelAtLeaderChange(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	ctx, cancel := s.limitToCurrentLeader(ctx)
	defer cancel()
	return handler(ctx, request)
}

func (s *server) limitToCurrentLeader(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	leaderChanged := s.etcd.LeaderChangedNotify()
	go func() {
		select {
		case <-leaderChanged:
		case <-s.etcd.StoppingNotify():
		case <-ctx.Done():
		}
		cancel()
	}()
	return ctx, cancel
}

// useDatabase returns the zero value once the member is stopping. Any access to a closed database panics, and etcd closes
// it by itself: at a removal, which waits for GoAttach, and after installing a snapshot, which the store's lock excludes.
func useDatabase[T any](s *server, use func(mvcc.KV) T) (result T) {
	results := make(chan T, 1)
	s.etcd.GoAttach(func() { s.runWithFaultGuard(func() { results <- use(s.etcd.KV()) }) })
	select {
	case result = <-results:
	case <-s.etcd.StoppingNotify():
	case <-s.failure.failed.Done():
	}
	return result
}

func (s *server) commitDatabase() {
	useDatabase(s, func(store mvcc.KV) struct{} {
		store.Commit()
		return struct{}{}
	})
}

// readCatalogID returns the empty ID unless the member has applied a valid one.
func (s *server) readCatalogID() id.Catalog {
	return useDatabase(s, func(store mvcc.KV) (catalogID id.Catalog) {
		if result, err := store.Range(context.Background(), []byte(catalog.IdentityKey), nil, mvcc.RangeOptions{}); err == nil {
			catalogID, _ = catalog.DecodeCatalogID(result.KVs...) // Clients report a corrupt record.
		}
		return catalogID
	})
}

// getLeader asks Raft, because etcd's own value does not change while a sync hangs.
func (s *server) getLeader() types.ID { return types.ID(s.raftNode.Status().Lead) }

func (s *server) isLeader() bool { return s.getLeader() == s.etcd.MemberID() }

func (s *server) getConfiguration() configuration {
	if s.etcd.Term() < firstElectedTerm {
		return configuration{}
	}
	index := s.etcd.AppliedIndex() // Read before the members, which may then only be newer.
	return configuration{Incarnation: s.incarnation, ClusterID: s.etcd.Cluster().ID(), Index: index, Members: convertMembers(s.etcd.Cluster().Members())}
}

// transferLeadership waits no longer than an election would take.
func (s *server) transferLeadership() {
	transferred := make(chan struct{})
	go func() {
		_ = s.etcd.TryTransferLeadershipOnShutdown() // After a failure, the followers hold an election.
		close(transferred)
	}()
	select {
	case <-transferred:
	case <-time.After(electionTimeout):
	}
}

// stop returns false if a failed member may still have files open. It does not wait for such
// a member's goroutines, because those that need a lock of the failed one never end.
func (s *server) stop() (areFilesClosed bool) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.grpcServer.Stop()
	}()
	if s.waitUnlessFailed(stopped) {
		s.transferLeadership()
	} else {
		s.halt()
	}
	go s.etcd.HardStop()
	if s.waitUnlessFailed(s.etcd.StopNotify()) {
		return true
	}
	areFilesClosed = s.halt()
	s.peers.Stop()    // Its streams would displace those of the next member.
	_ = s.log.Close() // It returns no error.
	return areFilesClosed
}

func (s *server) waitUnlessFailed(done <-chan struct{}) (isIntact bool) {
	select {
	case <-done:
	case <-s.failure.failed.Done():
	}
	return s.failure.getError() == nil
}
