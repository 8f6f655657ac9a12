package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

// The values of -promote.
const sourceKilled, sourceRunning = "killed", "running"

// volumeConcurrency is the number of volumes that are created or attached at once.
const volumeConcurrency = 64

type promotionReport struct {
	CommandSeconds float64 `json:"command_s"`
	// FirstWriteSeconds ends when every volume has acknowledged a write.
	FirstWriteSeconds float64 `json:"command_to_first_writes_s"`
	// These are sums over the standby's cluster, in that time.
	CPUSeconds       float64 `json:"cpu_s"`
	CatalogCallCount float64 `json:"catalog_calls"`
}

// createStandbys returns once the standbys in cluster b have every write so far.
func createStandbys(ctx context.Context, cluster *client.Client, names []string) error {
	if err := runConcurrently(uint64(len(names)), volumeConcurrency, func(index uint64) error {
		_, err := cluster.CreateStandby(ctx, &varvev1.CreateStandbyRequest{Name: names[index], StandbyCluster: "b"})
		return err
	}); err != nil {
		return err
	}
	for now := time.Now(); ; {
		listed, err := cluster.ListStandbys(ctx, &varvev1.ListStandbysRequest{})
		if err := errors.Join(err, retry.Sleep(ctx, time.Second)); err != nil {
			return err
		}
		if !slices.ContainsFunc(listed.Standbys, func(standby *varvev1.Standby) bool { return standby.RecoveryTime.AsTime().Before(now) }) {
			slog.Info("the standbys follow")
			return nil
		}
	}
}

// runPromotion writes one block to each volume, and verifies it after the measurement. The volumes stay attached, spread over all nodes.
func runPromotion(ctx context.Context, o options, environment *devcluster.Environment, nodes []devcluster.NodeStatus) (result promotionReport, _ error) {
	source, sourceErr := connectToCluster(o, "a")
	target, targetErr := connectToCluster(o, "b")
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return result, err
	}
	names, workloads := make([]string, o.volumeCount), make([]*workload, o.volumeCount)
	attachAndWrite := func(cluster *client.Client, clusterName string, index uint64, offset block.Offset) error {
		onNode := o
		onNode.node = fmt.Sprintf("%s-%d", clusterName, int(index)%(len(nodes)/2))
		w, err := attachWorkload(ctx, onNode, cluster, int(index))
		if names[index], workloads[index] = w.volumeName, w; err != nil {
			return err
		}
		return w.export.Write(ctx, offset, w.generateContent(offset, block.Size))
	}
	if err := runConcurrently(uint64(o.volumeCount), volumeConcurrency, func(index uint64) error {
		if _, err := source.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: o.getVolumeName(int(index)), SizeBytes: o.sizeBytes}); err != nil {
			return err
		}
		if err := attachAndWrite(source, "a", index, 0); err != nil {
			return err
		}
		return workloads[index].export.Close()
	}); err != nil {
		return result, err
	}
	err := createStandbys(ctx, source, names)
	for _, node := range nodes {
		if node.Cluster == "a" && o.promotedSource == sourceKilled {
			err = errors.Join(err, environment.KillNode(ctx, node.Name))
		}
	}
	if err := errors.Join(err, retry.Sleep(ctx, settleTime)); err != nil {
		return result, err
	}
	urls := map[string]string{}
	for _, node := range nodes[len(nodes)/2:] {
		urls[string(node.Name)] = node.MetricsURL
	}
	addCosts := func(sign float64) error {
		samples, err := bench.NewMetricsSampler(urls)(ctx)
		for _, metrics := range samples {
			result.CPUSeconds = roundValue(result.CPUSeconds + sign*metrics[bench.MetricCPUSeconds])
			result.CatalogCallCount += sign * metrics["varve_catalog_call_seconds_count"]
		}
		return err
	}
	if err := addCosts(-1); err != nil {
		return result, err
	}
	slog.Info("the promotion starts")
	start := time.Now()
	if _, err := target.PromoteStandbys(ctx, &varvev1.PromoteStandbysRequest{Names: slices.Clone(names), SourceIsStopped: o.promotedSource == sourceKilled}); err != nil {
		return result, err
	}
	result.CommandSeconds = roundValue(time.Since(start).Seconds())
	if err := runConcurrently(uint64(o.volumeCount), volumeConcurrency, func(index uint64) error { return attachAndWrite(target, "b", index, block.Size) }); err != nil {
		return result, err
	}
	result.FirstWriteSeconds = roundValue(time.Since(start).Seconds())
	if err := addCosts(1); err != nil {
		return result, err
	}
	return result, runConcurrently(uint64(o.volumeCount), volumeConcurrency, func(index uint64) error {
		_, err := workloads[index].readRange(ctx, 0, 2*block.Size)
		return err
	})
}
