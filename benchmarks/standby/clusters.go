package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

const sourceName, standbyName = "a", "b"

type cluster struct {
	*client.Client
	nodeNames     []string
	sampleMetrics bench.Sampler
}

// run is one row on one pair of clusters.
type run struct {
	options
	row             string
	source, standby cluster
	linkProcess     devcluster.NodeStatus
}

func (r *run) measureOnNewClusters(ctx context.Context, binary string) (figures string, err error) {
	var directories [2]string
	for index, parent := range []string{r.directory, r.standbyDirectory} {
		if directories[index], err = os.MkdirTemp(parent, "varve-standby-"); err != nil {
			return "", err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directories[index])) }()
	}
	environment, err := devcluster.Prepare(directories[0], devcluster.Options{
		ClusterNames: []string{sourceName, standbyName}, NodeCount: r.nodeCount, WAN: r.link,
		NodeArguments: []string{"--runtime-dir", filepath.Join(directories[1], "run")},
	})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, environment.KillAll(context.WithoutCancel(ctx))) }()
	if err := environment.RelocateCluster(standbyName, directories[1]); err != nil {
		return "", err
	}
	if err := environment.StartAll(ctx, devcluster.Launcher{Executable: binary}); err != nil {
		return "", err
	}
	if err := r.connectToClusters(environment); err != nil {
		return "", err
	}
	figures, err = r.measureRow(ctx)
	return figures, errors.Join(err, r.source.Close(), r.standby.Close())
}

func (r *run) connectToClusters(environment *devcluster.Environment) error {
	status, statusErr := environment.GetStatus()
	configuration, err := config.LoadClient(environment.GetConfigPath())
	if err := errors.Join(statusErr, err); err != nil {
		return err
	}
	r.linkProcess = status.Links[0]
	for index, connected := range []*cluster{&r.source, &r.standby} {
		settings, urls := configuration.Clusters[index], map[string]string{}
		for _, node := range status.Nodes {
			if node.Cluster == settings.Name {
				connected.nodeNames, urls[string(node.Name)] = append(connected.nodeNames, string(node.Name)), node.MetricsURL
			}
		}
		connected.sampleMetrics = bench.NewMetricsSampler(urls)
		if connected.Client, err = client.New(settings); err != nil {
			return err
		}
	}
	return nil
}

// sumMetrics adds the metrics of all nodes.
func (c *cluster) sumMetrics(ctx context.Context) (bench.Metrics, error) {
	samples, err := c.sampleMetrics(ctx)
	sums := bench.Metrics{}
	for _, metrics := range samples {
		for name, value := range metrics {
			sums[name] += value
		}
	}
	return sums, err
}
