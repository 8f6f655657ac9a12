package node

import (
	"context"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/service/api"
)

// clusterService implements the API methods that span several components. It is an api.Node.
type clusterService struct {
	varvev1.UnimplementedClusterServiceServer
	*process
}

func (p *process) startAPI() (stop func()) {
	auditLog := p.environment.NewAuditLog(p.getDataPath(auditDirectoryName), p.logger)
	p.addCleanup(auditLog.Close)
	p.auditLog = auditLog
	service := &clusterService{process: p}
	service.startClusterMetrics()
	service.startTask("path probes", service.runPathProbes)
	server := api.NewServer(api.Config{
		Node: service, Volumes: p.volumes, Moves: p.moves, Standbys: p.standbys, Findings: p.findings, Pool: p.moves.Gateway.OpenClusterReader(), Members: p.members, Endpoint: p.endpoint,
		Catalog: p.catalog, Clock: p.clock, Revocations: p.revocations, Audit: auditLog, Registerer: p.registry,
		ExpiringCredentials: &p.expiringCredentials, GetCatalogID: p.directories.GetCatalogID,
	})
	p.serveReports()
	p.serveDiskChanges()
	listener := p.mux.Listen(pki.ServiceAPI)
	return p.startTask("API server", func(ctx context.Context) error { return server.Run(ctx, listener) })
}

func (s *clusterService) IsStarted() bool { return s.isStarted.Load() }

func (s *clusterService) Ping(_ context.Context, request *varvev1.PingRequest) (*varvev1.PingResponse, error) {
	response := &varvev1.PingResponse{Node: string(s.self.Name), Address: s.self.Address, CatalogId: string(s.directories.GetCatalogID())}
	if s.IsStarted() {
		self, _ := s.members.GetSnapshot().GetNode(s.self.Name)
		response.Ready = !self.IsPartlyConnected && s.readiness.isReady()
		addEndpoints(response, s.members.GetSnapshot(), request.GetConfiguredEndpoints())
		response.Time = api.FormatTimestamp(s.clock.ReadInterval().Earliest)
	}
	return response, nil
}
