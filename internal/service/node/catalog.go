package node

import (
	"cmp"
	"context"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/clocksync"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/revocation"
	"github.com/varve-storage/varve/internal/cluster/voter"
)

func (p *process) openCatalog() (err error) {
	p.voters, err = p.environment.OpenVoters(voter.Config{
		Self: p.self, InitialVoters: p.join.Voters, Directory: p.getDataPath(catalogDirectoryName), Credential: p.join.Credential,
		InitTime:              p.join.Credential.GetAuthorityCreationTime(),
		MarkerDirectory:       cmp.Or(p.options.MarkerDirectory, filepath.Dir(p.options.JoinPath)),
		GetDirectoryCatalogID: p.directories.GetCatalogID,
		PeerListener:          p.mux.Listen(pki.ServiceCatalogPeer, pki.RoleNode),
		ClientListener:        p.mux.Listen(pki.ServiceCatalogClient, pki.RoleNode),
		ApplyDeclaration:      p.applyDeclaration,
		MaxLockedBytes:        p.memory.ScaleSize(voter.DefaultMaxLockedBytes),
		Logger:                p.logger, Registerer: p.registry,
	})
	if err != nil {
		return err
	}
	client := p.environment.ConnectCatalog(catalog.ClientConfig{
		ListVoters: p.voters.ListAddresses, GetCatalogID: p.voters.GetCatalogID, OnUnreachable: p.voters.RequestDiscovery,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return p.dialService(ctx, address, pki.ServiceCatalogClient)
		},
		Logger: p.logger, Registerer: p.registry,
	})
	p.addInfallibleCleanup(client.Close)
	p.catalog = catalog.New(client)
	p.readiness = &readinessProbe{extendTimeout: client.ExtendTimeout, readCatalog: func(ctx context.Context) error {
		_, err := p.catalog.GetGCState(ctx)
		return err
	}}

	clocksync.RegisterServer(p.endpoint, p.environment.Clock)
	p.clock = clocksync.NewTracker(clocksync.Config{
		Endpoint: p.endpoint, Local: p.environment.Clock, Logger: p.logger, MinVoterCount: len(p.join.Voters),
		ListVoters: func() []id.Node { return p.members.GetSnapshot().ListVoters() },
	})
	if p.revocations, err = revocation.Open(p.catalog, catalog.CacheFile{FS: p.environment.FS, Path: p.getDataPath("revocations")}, p.logger); err != nil {
		return err
	}
	p.members, err = membership.NewAgent(membership.AgentConfig{
		Self: p.self, Catalog: p.catalog, FS: p.environment.FS, Directory: p.getDataPath(membershipDirectoryName), Logger: p.logger,
		CatalogID: p.directories.GetCatalogID(), SaveCatalogID: p.directories.saveCatalogID, Endpoint: p.endpoint,
		ClusterVersion: p.directories.findClusterVersion(), SaveClusterVersion: p.directories.saveClusterVersion,
		IsClockSynchronized: p.clock.IsSynchronized,
		BeforeRejoin:        func(ctx context.Context) error { return p.logServer.FollowRestore(ctx) },
		Locks:               p.environment.ListLockIDs(p.options.DataDirectory, p.options.ListenAddress),
	})
	return err
}

// joinCluster returns once the node is registered.
func (p *process) joinCluster(ctx context.Context) error {
	p.startTask("catalog voter", func(ctx context.Context) error { return p.voters.Run(ctx, p.catalog, p.members) })
	if err := notify.Wait(ctx, p.voters.Ready()); err != nil {
		return err
	}
	if err := notify.Wait(ctx, p.followRevocations()); err != nil {
		return err
	}
	p.startTask("membership", p.members.Run)
	if err := notify.Wait(ctx, p.members.Registered()); err != nil {
		return err
	}
	p.startTask("cluster clock", func(ctx context.Context) error {
		p.clock.Run(ctx)
		return nil
	})
	return nil
}

// followRevocations returns a channel that is closed once the list has been read from the catalog.
func (p *process) followRevocations() <-chan struct{} {
	loaded := make(chan struct{})
	markLoaded := sync.OnceFunc(func() { close(loaded) })
	p.startTask("revocation list", func(ctx context.Context) error {
		return p.revocations.Run(ctx, func() {
			p.mux.RefuseRevoked(p.revocations.IsRevoked)
			markLoaded()
		})
	})
	return loaded
}

// CreateCatalog waits up to creationTimeout, so that a client does not repeat it, and add an audit record, for each poll.
func (s *clusterService) CreateCatalog(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) {
	const creationTimeout, pollInterval = 10 * time.Second, 250 * time.Millisecond
	for start := time.Now(); ; {
		err := s.voters.AuthorizeCreation(ctx)
		if !errors.Is(err, catalog.ErrUnavailable) || time.Since(start) > creationTimeout || retry.Sleep(ctx, pollInterval) != nil {
			return &emptypb.Empty{}, err
		}
	}
}

func (p *process) reportDisplacedReplicas(result *report) {
	for _, path := range voter.ListDisplacedReplicas(p.environment.FS, p.getDataPath(catalogDirectoryName)) {
		result.Warnings = append(result.Warnings,
			"a catalog restore has left the replica "+path+", which may be the only copy of newer records; delete it once the restored volumes are verified")
	}
}
