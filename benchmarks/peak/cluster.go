package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

const (
	sourceCluster, destinationCluster = "a", "b"

	clusterTimeout = 2 * time.Minute
)

// runOnNewCluster starts this machine's nodes, measures, and removes the nodes and their data.
func (r *run) runOnNewCluster(parentCtx context.Context) (err error) {
	directory, err := os.MkdirTemp(r.dataDirectory, "varve-peak-")
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, os.RemoveAll(directory), syncFileSystem(r.dataDirectory))
	}()
	if r.environment, err = r.prepareEnvironment(directory); err != nil {
		return err
	}
	if r.record.Scenario == scenarioMove {
		destination, err := os.MkdirTemp(r.destinationDirectory, "varve-peak-")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(destination) }()
		if err := r.environment.RelocateCluster(destinationCluster, destination); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(parentCtx)
	defer cancel(nil)
	go func() { cancel(r.watchFreeSpace(ctx)) }()
	if r.isSeparate() {
		timer := time.AfterFunc(time.Until(r.slotEnd), func() { cancel(fmt.Errorf("%w within the run's time slot", bench.ErrOverloaded)) })
		defer timer.Stop()
	}
	if err = r.startCluster(ctx); err == nil {
		err = r.measureScenario(ctx)
		err = errors.Join(err, r.saveNodeLogs())
	}
	if r.cluster != nil {
		err = errors.Join(err, r.cluster.Close())
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	if r.isSeparate() {
		<-ctx.Done() // The other machines need this node until the slot ends.
	}
	cleanupCtx, cancelCleanup := context.WithTimeout(context.WithoutCancel(ctx), clusterTimeout)
	defer cancelCleanup()
	return errors.Join(err, r.environment.KillAll(cleanupCtx))
}

// syncFileSystem keeps the deletion of one run's files from slowing the next run.
func syncFileSystem(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(directory.Fd())), directory.Close())
}

func (r *run) prepareEnvironment(directory string) (*devcluster.Environment, error) {
	if r.isSeparate() {
		name := id.Node(fmt.Sprintf("%s-%d", sourceCluster, r.machineIndex))
		return devcluster.PrepareMachine(directory, r.clusterDirectory, devcluster.Node{Cluster: sourceCluster, Name: name, Address: r.addresses[r.machineIndex]})
	}
	names := []string{sourceCluster}
	if r.record.Scenario == scenarioMove {
		names = append(names, destinationCluster)
	}
	return devcluster.Prepare(directory, devcluster.Options{ClusterNames: names})
}

func (r *run) startCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	configuration, err := config.LoadClient(r.environment.GetConfigPath())
	if err != nil {
		return err
	}
	if r.cluster, err = client.New(configuration.Clusters[0]); err != nil {
		return err
	}
	if r.isSeparate() && r.machineIndex == 0 {
		// Voters create a catalog by themselves only shortly after `cluster init`. StartAll reports a cluster that has none.
		go func() { _, _ = r.cluster.CreateCatalog(ctx, &emptypb.Empty{}) }()
	}
	if err := r.environment.StartAll(ctx, devcluster.Launcher{Executable: r.binaryPath}); err != nil {
		return err
	}
	status, err := r.environment.GetStatus()
	if err != nil {
		return err
	}
	for index, node := range status.Nodes {
		switch {
		case node.Cluster != sourceCluster:
		case r.machineIndex+index < r.countWritingNodes(r.options):
			r.writingNodes = append(r.writingNodes, node)
		default:
			r.otherNodes = append(r.otherNodes, node)
		}
	}
	if r.machineIndex > 0 {
		return nil
	}
	// The first comparison of all partitions takes a third of the CPU time of a run at 1x.
	return r.waitUntilHealthy(ctx)
}

func (r *run) waitUntilHealthy(ctx context.Context) (err error) {
	for ; err == nil; err = retry.Sleep(ctx, time.Second) {
		status, err := r.cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
		if err != nil || status.Healthy && status.PendingPartitionCount == 0 {
			return err
		}
	}
	return err
}

// newSampler adds the kernel's count of written bytes, which includes indexes and the catalog. It is 0 on tmpfs.
func newSampler(nodes []devcluster.NodeStatus) bench.Sampler {
	urls := map[string]string{}
	for _, node := range nodes {
		urls[string(node.Name)] = node.MetricsURL
	}
	sampleMetrics := bench.NewMetricsSampler(urls)
	return func(ctx context.Context) (map[string]bench.Metrics, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // A paused node never answers.
		defer cancel()
		samples, err := sampleMetrics(ctx)
		for _, node := range nodes {
			if metrics := samples[string(node.Name)]; metrics != nil {
				metrics[bench.MetricDiskBytes] = readWrittenBytes(node.PID)
			}
		}
		return samples, err
	}
}

// readWrittenBytes returns 0 for a process that has exited.
func readWrittenBytes(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	counters, _ := process.IO()
	return float64(counters.WriteBytes)
}

// watchFreeSpace returns when ctx ends or the disk is nearly full.
func (o *options) watchFreeSpace(ctx context.Context) error {
	for {
		var stat unix.Statfs_t
		if err := unix.Statfs(o.dataDirectory, &stat); err != nil {
			return err
		}
		if stat.Bavail*uint64(stat.Bsize) < o.minFreeGiB<<30 {
			return fmt.Errorf("%s has less than %d GiB free; shorten --duration", o.dataDirectory, o.minFreeGiB)
		}
		if err := retry.Sleep(ctx, time.Second/2); err != nil {
			return err
		}
	}
}
