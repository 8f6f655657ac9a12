package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/config"
)

// runAsMember registers this process as a client-only node during work, because nodes accept puts only from registered processes.
func runAsMember(ctx context.Context, o options, work func(context.Context, *catalog.Catalog, *pool.Client) error) error {
	join, err := config.LoadJoin(o.joinPath)
	if err != nil {
		return err
	}
	dialService := func(ctx context.Context, address string, service pki.Service) (net.Conn, error) {
		tlsConfig, err := join.Credential.NewClientConfig(service)
		if err != nil {
			return nil, err
		}
		return transport.DialTLS(ctx, address, tlsConfig)
	}
	store := catalog.Connect(catalog.ClientConfig{
		ListVoters: func() []string { return join.Voters },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialService(ctx, address, pki.ServiceCatalogClient)
		},
	})
	defer store.Close()
	metadata, boot := catalog.New(store), id.NewRandom[id.Boot]()
	self := membership.Node{Name: id.Node(fmt.Sprintf("fill-%s", boot)), Boot: boot, Directory: id.NewRandom[id.Directory](), IsClientOnly: true}
	var agent *membership.Agent
	endpoint := transport.NewEndpoint(transport.Config{Self: self.Name, Dial: func(ctx context.Context, name id.Node) (net.Conn, error) {
		node, _ := agent.GetSnapshot().GetNode(name)
		return dialService(ctx, node.Address, pki.ServiceData)
	}})
	defer endpoint.Close()
	agent, err = membership.NewAgent(membership.AgentConfig{
		Self: self, Catalog: metadata, FS: vfs.NewMem(), Directory: "members", Endpoint: endpoint, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	tables := placement.NewCache(placement.CacheConfig{Catalog: metadata})
	memberContext, leave := context.WithCancel(ctx)
	group, memberContext := errgroup.WithContext(memberContext)
	group.Go(func() error { return agent.Run(memberContext) })
	group.Go(func() error { return tables.Run(memberContext) })
	if err = notify.Wait(memberContext, agent.Registered()); err == nil {
		err = work(memberContext, metadata, pool.NewClient(pool.ClientConfig{Endpoint: endpoint, Catalog: metadata, Members: agent, Tables: tables}))
	}
	leave()
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	return agent.RemoveClientNode(ctx, self.Name)
}
