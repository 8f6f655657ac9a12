package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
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

// phaseReport has the duration of a phase, and sums over the standby's cluster in that time.
type phaseReport struct {
	Name             string  `json:"phase"`
	Seconds          float64 `json:"s"`
	CPUSeconds       float64 `json:"cpu_s"`
	CatalogCallCount float64 `json:"catalog_calls"`
}

func measurePhase(ctx context.Context, sample bench.Sampler, name string, run func() error) (phaseReport, error) {
	report := phaseReport{Name: name}
	addCosts := func(sign float64) error {
		samples, err := sample(ctx)
		for _, metrics := range samples {
			report.CPUSeconds = roundValue(report.CPUSeconds + sign*metrics[bench.MetricCPUSeconds])
			report.CatalogCallCount += sign * metrics["varve_catalog_call_seconds_count"]
		}
		return err
	}
	err := addCosts(-1)
	slog.Info("a phase starts", "phase", name)
	start := time.Now()
	err = errors.Join(err, run())
	report.Seconds = roundValue(time.Since(start).Seconds())
	err = errors.Join(err, addCosts(1))
	return report, err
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

// runPromotion promotes all volumes and writes one block to each, and then restores them as a group to before that write.
// The volumes are attached over all nodes, and their content is verified.
func runPromotion(ctx context.Context, o options, environment *devcluster.Environment, nodes []devcluster.NodeStatus) (result []phaseReport, _ error) {
	source, sourceErr := connectToCluster(o, "a")
	target, targetErr := connectToCluster(o, "b")
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return result, err
	}
	names, workloads := make([]string, o.volumeCount), make([]*workload, o.volumeCount)
	attach := func(cluster *client.Client, clusterName string, index uint64) (err error) {
		onNode := o
		onNode.node = fmt.Sprintf("%s-%d", clusterName, int(index)%(len(nodes)/2))
		workloads[index], err = attachWorkload(ctx, onNode, cluster, int(index))
		names[index] = workloads[index].volumeName
		return err
	}
	attachAndWrite := func(cluster *client.Client, clusterName string, index uint64, offset block.Offset) error {
		if err := attach(cluster, clusterName, index); err != nil {
			return err
		}
		return workloads[index].export.Write(ctx, offset, workloads[index].generateContent(offset, block.Size))
	}
	runForVolumes := func(operation func(index uint64) error) error {
		return runConcurrently(uint64(o.volumeCount), volumeConcurrency, operation)
	}
	if err := runForVolumes(func(index uint64) error {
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
	var promotedTime time.Time
	phases := []struct {
		name string
		run  func() error
	}{{"promotion", func() error {
		_, err := target.PromoteStandbys(ctx, &varvev1.PromoteStandbysRequest{Names: slices.Clone(names), SourceIsStopped: o.promotedSource == sourceKilled})
		promotedTime = time.Now()
		return err
	}}, {"first writes", func() error {
		return runForVolumes(func(index uint64) error { return attachAndWrite(target, "b", index, block.Size) })
	}}, {"verification", func() error {
		return runForVolumes(func(index uint64) error {
			_, err := workloads[index].readRange(ctx, 0, 2*block.Size)
			return errors.Join(err, workloads[index].export.Close())
		})
	}}, {"group restore", func() error {
		arguments := []string{"--config", o.configPath, "--cluster", "b", "volume", "restore", "--force", "--to", promotedTime.Format(time.RFC3339Nano)}
		if output, err := exec.CommandContext(ctx, o.varve, append(arguments, names...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output[max(0, len(output)-1000):])
		}
		return nil
	}}, {"first reads", func() error {
		return runForVolumes(func(index uint64) error {
			if err := attach(target, "b", index); err != nil {
				return err
			}
			actual, w := make([]byte, 2*block.Size), workloads[index]
			err := w.export.Read(ctx, 0, actual)
			if err == nil && !bytes.Equal(actual, append(w.generateContent(0, block.Size), make([]byte, block.Size)...)) {
				err = fmt.Errorf("volume %s has the wrong content after its restore", w.volumeName)
			}
			return errors.Join(err, w.export.Close())
		})
	}}}
	slog.Info("the measurement starts", "metrics", urls)
	for _, phase := range phases {
		report, err := measurePhase(ctx, bench.NewMetricsSampler(urls), phase.name, phase.run)
		if result = append(result, report); err != nil {
			return result, fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return result, nil
}
