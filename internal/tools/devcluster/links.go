package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/devcluster/wan"
)

// link is the emulated WAN between two clusters. It runs as a process of its own, which is managed like a node's.
type link struct {
	Node
	Clusters [2]string `json:"clusters"`
	// Gateways[side] are the addresses that lead through the link to the voters of Clusters[side].
	Gateways [2][]string `json:"gateways"`
}

// applyLinkOptions creates the links once the options first describe a WAN.
func (e *Environment) applyLinkOptions(options Options) error {
	m := &e.manifest
	shape := wan.Shape{BitsPerSecond: cmp.Or(options.WAN.BitsPerSecond, m.WAN.BitsPerSecond), RoundTrip: cmp.Or(options.WAN.RoundTrip, m.WAN.RoundTrip)}
	if shape == m.WAN {
		return nil
	}
	m.WAN, m.IsPaired = shape, false
	for _, clusters := range e.listClusterPairs()[len(m.Links):] {
		addresses, err := allocateAddresses(1 + 2*config.VoterCount)
		if err != nil {
			return err
		}
		m.Links = append(m.Links, link{
			Node:     Node{Name: id.Node(fmt.Sprintf("%s-%s-link", clusters[0], clusters[1])), MetricsAddress: addresses[0]},
			Clusters: clusters, Gateways: [2][]string{addresses[1:][:config.VoterCount], addresses[1+config.VoterCount:]},
		})
	}
	return nil
}

func (e *Environment) listClusterPairs() (pairs [][2]string) {
	for index, first := range e.manifest.ClusterNames {
		for _, second := range e.manifest.ClusterNames[index+1:] {
			pairs = append(pairs, [2]string{first, second})
		}
	}
	return pairs
}

func (n Node) isLink() bool { return n.Cluster == "" }

// listProcesses returns the nodes, followed by the links.
func (e *Environment) listProcesses() []Node {
	processes := slices.Clone(e.manifest.Nodes)
	for _, l := range e.manifest.Links {
		processes = append(processes, l.Node)
	}
	return processes
}

// stopOutdatedLinks ends the link processes if their shape has changed.
func (e *Environment) stopOutdatedLinks(ctx context.Context) (err error) {
	if !e.manifest.IsPaired {
		for _, l := range e.manifest.Links {
			err = errors.Join(err, e.KillNode(ctx, l.Name))
		}
	}
	return err
}

// pairClusters pairs all clusters once for each shape, with the link's rate as the budget.
func (e *Environment) pairClusters(ctx context.Context) error {
	if e.manifest.IsPaired || len(e.manifest.ClusterNames) == 1 {
		return nil
	}
	configuration, err := config.LoadClient(e.GetConfigPath())
	if err != nil {
		return err
	}
	for index, names := range e.listClusterPairs() {
		var sides [2]client.PairSide
		for side, name := range names {
			if sides[side].Cluster, err = configuration.SelectCluster(name); err != nil {
				return err
			}
			if len(e.manifest.Links) > 0 {
				sides[side].Gateways = e.manifest.Links[index].Gateways[side]
			}
		}
		if _, err := client.PairClusters(ctx, sides[0], sides[1], e.manifest.WAN.BitsPerSecond); err != nil {
			return fmt.Errorf("pair clusters %s and %s: %w", names[0], names[1], err)
		}
	}
	return runWithLock(e.getPath(lockFileName), func(*os.File) error {
		if err := config.ReadFile(e.getPath(manifestFileName), &e.manifest); err != nil {
			return err
		}
		e.manifest.IsPaired = true
		return config.WriteFile(e.getPath(manifestFileName), e.manifest)
	})
}

// ServeLink runs the named link in this process until ctx ends.
func (e *Environment) ServeLink(ctx context.Context, name id.Node) error {
	index := slices.IndexFunc(e.manifest.Links, func(l link) bool { return l.Name == name })
	if index < 0 {
		return fmt.Errorf("%s has no link %q; `varve dev status` lists the links", e.directory, name)
	}
	l, emulated := e.manifest.Links[index], &wan.Link{Shape: e.manifest.WAN}
	registry := prometheus.NewRegistry()
	var forwardings []wan.Forwarding
	for side, cluster := range l.Clusters {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_wan_bytes_total", Help: "Bytes that entered the link.", ConstLabels: prometheus.Labels{"to": cluster},
		}, func() float64 { return float64(emulated.CountBytes(side)) })
		for voterIndex, address := range l.Gateways[side] {
			voter, nodeErr := e.GetNode(formatNodeName(cluster, voterIndex))
			listener, listenErr := net.Listen("tcp", address)
			if err := errors.Join(nodeErr, listenErr); err != nil {
				return err
			}
			forwardings = append(forwardings, wan.Forwarding{Listener: listener, Target: voter.Address, TargetSide: side})
		}
	}
	// Every path returns the metrics, so the probes of a start succeed too.
	server := &http.Server{Addr: l.MetricsAddress, Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: time.Minute}
	failures := make(chan error, 2)
	go func() { failures <- server.ListenAndServe() }()
	go func() { failures <- emulated.Serve(ctx, forwardings) }()
	err := <-failures
	return errors.Join(err, server.Close())
}
