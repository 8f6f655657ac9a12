package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/devcluster"
	"github.com/varve-storage/varve/internal/tools/devcluster/wan"
)

func runLocally(ctx context.Context, o options) (_ any, err error) {
	directory, err := os.MkdirTemp(o.directory, "moves-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	clusters := devcluster.Options{
		ClusterNames: []string{"a", "b"}, WAN: wan.Shape{BitsPerSecond: o.bitsPerSecond, RoundTrip: o.roundTrip},
		NodeArguments: []string{"--runtime-dir", filepath.Join(directory, "run")},
	}
	if o.without != "" {
		clusters.NodeArguments = append(clusters.NodeArguments, "--move-without", o.without)
	}
	environment, err := devcluster.Prepare(directory, clusters)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, environment.KillAll(context.WithoutCancel(ctx))) }()
	if err := environment.StartAll(ctx, devcluster.Launcher{Executable: o.varve}); err != nil {
		return nil, err
	}
	status, err := environment.GetStatus()
	if err != nil {
		return nil, err
	}
	o.configPath, o.joinPath = environment.GetConfigPath(), filepath.Join(directory, "clusters", "a", config.JoinFileName)
	if o.promotedSource != "" {
		return runPromotion(ctx, o, environment, status.Nodes)
	}
	sourceOptions, destinationOptions := o, o
	sourceOptions.node, destinationOptions.node, destinationOptions.metricsURLs = "a-0", "b-0", status.Links[0].MetricsURL

	var source sourceResult
	var destination destinationResult
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		source, err = runSource(groupContext, sourceOptions)
		return err
	})
	group.Go(func() (err error) {
		destination, err = runDestination(groupContext, destinationOptions)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return buildReport(o, source, destination), nil
}
