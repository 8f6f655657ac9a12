// Package api serves the public gRPC API of one node.
//
// Invariants:
//   - A method that is not in the policy table is denied to every role.
//   - Only an administrator can make a retained instant unrestorable.
//   - UNAVAILABLE means that the request may be sent to another node.
package api

import (
	"context"
	"errors"
	"net"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/revocation"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/volumes/anomaly/fleet"
	"github.com/varve-storage/varve/internal/volumes/migration"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	maxRequestSize           = 1 << 20
	maxRequestsPerConnection = 1024
)

// Node is what the API needs from the node process itself.
type Node interface {
	varvev1.ClusterServiceServer
	// IsStarted reports whether the node has joined the cluster and runs all its components.
	IsStarted() bool
	// ListCredentialHolders returns the reachable nodes that use the certificate with serial.
	ListCredentialHolders(ctx context.Context, serial string) []id.Node
}

// Config configures a Server.
type Config struct {
	Node        Node
	Catalog     *catalog.Catalog
	Volumes     *volume.Manager
	Moves       *migration.Service
	Standbys    *standby.Service
	Findings    *fleet.Monitor
	Pool        pool.Reader
	Members     membership.View
	Endpoint    *transport.Endpoint
	Clock       clock.Cluster
	Revocations *revocation.List
	Audit       *audit.Log
	// GetCatalogID returns the empty ID until the node has joined a catalog.
	GetCatalogID func() id.Catalog
	// ExpiringCredentials receives the callers.
	ExpiringCredentials *ExpiringCredentials
	Registerer          prometheus.Registerer
}

// Server is a gRPC server that authorizes and audits every request. Its
// listener must yield *tls.Conn values whose handshake is complete.
type Server struct {
	*grpc.Server
	config       Config
	limiter      requestLimiter
	requestCount *prometheus.CounterVec
}

// NewServer returns a server with all services registered.
func NewServer(config Config) *Server {
	s := &Server{config: config, limiter: newRequestLimiter()}
	s.requestCount = promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "varve_api_requests_total", Help: "Finished API requests.",
	}, []string{"method", "code"})
	s.Server = grpc.NewServer(
		grpc.Creds(newCompletedHandshake()),
		grpc.MaxRecvMsgSize(maxRequestSize),
		grpc.MaxConcurrentStreams(maxRequestsPerConnection),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
		grpc.WaitForHandlers(true),
		grpc.UnaryInterceptor(s.interceptUnary),
		grpc.StreamInterceptor(s.interceptStream),
	)
	varvev1.RegisterClusterServiceServer(s, config.Node)
	varvev1.RegisterVolumeServiceServer(s, &volumeService{Config: config})
	varvev1.RegisterRestorePlanServiceServer(s, &restorePlanService{Config: config})
	varvev1.RegisterSnapshotServiceServer(s, &snapshotService{Config: config})
	varvev1.RegisterFindingServiceServer(s, &findingService{Config: config})
	varvev1.RegisterMoveServiceServer(s, &moveService{Config: config})
	varvev1.RegisterStandbyServiceServer(s, &standbyService{Config: config})
	varvev1.RegisterBackupServiceServer(s, &backupService{Config: config})
	varvev1.RegisterBlockServiceServer(s, newBlockService(config))
	varvev1.RegisterSecurityServiceServer(s, newSecurityService(config))
	return s
}

// Run serves listener until ctx ends, and then cancels the requests in progress.
func (s *Server) Run(ctx context.Context, listener net.Listener) error {
	defer s.Stop()
	defer context.AfterFunc(ctx, s.Stop)()
	if err := s.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

func (s *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	err = s.serveRequest(ctx, info.FullMethod, request, func() error {
		attemptCtx, err := s.startAttempt(ctx, info.FullMethod)
		if err == nil {
			response, err = handler(attemptCtx, request)
		}
		return err
	})
	return response, err
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return s.serveRequest(stream.Context(), info.FullMethod, nil, func() error { return handler(service, stream) })
}

func (s *Server) serveRequest(ctx context.Context, method string, request any, handle func() error) (err error) {
	defer func() { s.requestCount.WithLabelValues(path.Base(method), status.Code(err).String()).Inc() }()
	release, err := s.limiter.admitRequest(ctx, method) // It precedes the checks, which a wait would outdate.
	if err != nil {
		return err
	}
	defer release()
	rule, requester := policy[method], getCaller(ctx)
	s.config.ExpiringCredentials.recordCall(requester.Identity, time.Now())
	if err := s.authorizeCaller(requester, method); err != nil {
		s.config.Audit.RecordDenial(s.newAuditRecord(requester, method, request), status.Code(err))
		return err
	}
	if rule.isAudited {
		finish := s.config.Audit.StartRequest(s.newAuditRecord(requester, method, request))
		defer func() { finish(status.Code(err)) }()
	}
	if !rule.worksWhileStarting && !s.config.Node.IsStarted() {
		return status.Errorf(codes.Unavailable, "node %s is starting", s.config.Endpoint.GetSelf())
	}
	for _, expected := range metadata.ValueFromIncomingContext(ctx, varvev1.CatalogKey) {
		if actual := s.config.GetCatalogID(); actual != "" && string(actual) != expected {
			return status.Errorf(codes.Unavailable, "node %s belongs to another catalog (%s, expected %s)", s.config.Endpoint.GetSelf(), actual, expected)
		}
	}
	if !rule.worksWhileStarting { // The others are answered without the catalog.
		if err := s.checkPairing(ctx, requester); err != nil {
			return err
		}
	}
	err = handle()
	if self, _ := s.config.Members.GetSnapshot().GetNode(s.config.Endpoint.GetSelf()); self.IsPartlyConnected && errors.Is(err, volume.ErrNodeUnavailable) {
		return status.Errorf(codes.Unavailable, "node %s cannot reach all other nodes: %v", self.Name, err) // The client selects another node.
	}
	return convertError(ctx, err)
}
