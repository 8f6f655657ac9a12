package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

const clusterTimeout = 2 * time.Minute

// load is one turn of a closed loop.
type load struct {
	depth           int
	duration, pause time.Duration
}

// waitForPause does not use a timer of Go, which is up to 1 ms late.
func (l load) waitForPause() {
	if remaining := unix.NsecToTimespec(int64(l.pause)); l.depth == 1 && l.pause > 0 {
		for errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR) {
			continue
		}
	}
}

type target struct {
	name string
	// pids are the processes whose CPU time and context switches count.
	pids    []int
	runLoad func(load, *bench.Histogram) error
	// drainBacklog may be nil. It follows each turn above depth 1, whose backlog would slow the next target.
	drainBacklog func(context.Context) error
	cleanups     []func() error
}

type usage struct {
	cpuTime     time.Duration
	switchCount int64
}

type result struct {
	latencies bench.Histogram
	duration  time.Duration
	usage     usage
}

// startTargets also returns the started targets after an error. The caller closes them.
func (o *options) startTargets(ctx context.Context, arguments []string) (targets []*target, err error) {
	start := func(name string, startTarget func(*target) error) {
		if err == nil {
			targets = append(targets, &target{name: name})
			if err = startTarget(targets[len(targets)-1]); err != nil {
				err = fmt.Errorf("start %s: %w", name, err)
			}
		}
	}
	if o.measuresFloors {
		start("one-write", func(t *target) error { return t.openFiles(o.dataDirectory, 1) })
		start("three-writes", func(t *target) error { return t.openFiles(o.dataDirectory, 1+peerCount) })
		start("prototype", func(t *target) error { return t.startPrototype(o.dataDirectory, 0) })
		start("polling-prototype", func(t *target) error { return t.startPrototype(o.dataDirectory, time.Millisecond) })
	}
	for _, argument := range arguments {
		name, location, hasName := strings.Cut(argument, "=")
		start(name, func(t *target) error {
			switch {
			case !hasName || strings.Contains(name, ":"):
				return errors.New("expected NAME=BINARY or NAME=NBD_URI")
			case strings.HasPrefix(location, "nbd+unix:"):
				return t.connectExport(location)
			}
			return t.startCluster(ctx, o.dataDirectory, location)
		})
	}
	return targets, err
}

func (t *target) close() (err error) {
	for _, cleanup := range slices.Backward(t.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

// openFiles makes a request fileCount synced overwrites at once. It measures only depth 1.
func (t *target) openFiles(directory string, fileCount int) error {
	loop, err := newEventLoop(0)
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, loop.close)
	files := make([]*os.File, fileCount)
	for index := range files {
		if files[index], err = createWrittenFile(directory); err != nil {
			return err
		}
		t.cleanups = append(t.cleanups, files[index].Close)
	}
	data, offset := fileio.AllocateAligned(block.Size), int64(0)
	fillRandom(data)
	t.pids = []int{os.Getpid()}
	t.runLoad = func(l load, latencies *bench.Histogram) (err error) {
		for endTime := time.Now().Add(l.duration); l.depth == 1 && err == nil && time.Now().Before(endTime); l.waitForPause() {
			startTime, pendingCount := time.Now(), len(files)
			offset = (offset + block.Size) % logFileSize
			for _, file := range files {
				loop.queueSyncedWrite(file, data, offset, func() { pendingCount-- })
			}
			for pendingCount > 0 && err == nil {
				err = loop.runIteration()
			}
			latencies.RecordLatency(time.Since(startTime))
		}
		return err
	}
	return nil
}

// startCluster starts five nodes of binary, and connects to a new volume.
func (t *target) startCluster(ctx context.Context, parentDirectory, binary string) error {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	directory, err := os.MkdirTemp(parentDirectory, "varve-floor-")
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() error { return os.RemoveAll(directory) })
	environment, err := devcluster.Prepare(directory, devcluster.Options{ClusterNames: []string{"a"}})
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() error { return environment.KillAll(context.Background()) })
	if err := environment.StartAll(ctx, devcluster.Launcher{Executable: binary}); err != nil {
		return err
	}
	status, err := environment.GetStatus()
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		t.pids = append(t.pids, node.PID)
	}
	configuration, err := config.LoadClient(status.ConfigPath)
	if err != nil {
		return err
	}
	cluster, err := client.New(configuration.Clusters[0])
	if err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, cluster.Close)
	volumes, err := bench.CreateVolumes(ctx, cluster, bench.Config{VolumeCount: 1, VolumeSize: maxSpan}, []string{string(status.Nodes[0].Name)}, time.Hour)
	if err != nil {
		return err
	}
	t.drainBacklog = func(ctx context.Context) error { // A snapshot waits for the destage of all earlier writes.
		_, err := cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: volumes[0].Name, Name: fmt.Sprint("turn-", time.Now().UnixNano())})
		return err
	}
	return t.connectExport(volumes[0].URI)
}

// measureTurn adds one turn to total.
func (t *target) measureTurn(ctx context.Context, l load, total *result) error {
	initial, err := t.readUsage()
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	startTime := time.Now()
	err = t.runLoad(l, &total.latencies)
	total.duration += time.Since(startTime)
	if err == nil && l.depth > 1 && t.drainBacklog != nil {
		err = t.drainBacklog(ctx)
	}
	final, usageErr := t.readUsage()
	total.usage.cpuTime += final.cpuTime - initial.cpuTime
	total.usage.switchCount += final.switchCount - initial.switchCount
	return errors.Join(err, usageErr)
}

func (t *target) readUsage() (sum usage, err error) {
	for _, pid := range t.pids {
		const processClockType = 2 // CPUCLOCK_SCHED, as clock_getcpuclockid encodes it.
		var cpuTime unix.Timespec
		if err := unix.ClockGettime(int32(^pid<<3|processClockType), &cpuTime); err != nil {
			return usage{}, fmt.Errorf("read CPU time of process %d: %w", pid, err)
		}
		sum.cpuTime += time.Duration(cpuTime.Nano())
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return usage{}, err
		}
		for _, thread := range threads {
			status, _ := thread.NewStatus() // The thread may have exited.
			sum.switchCount += int64(status.TotalCtxtSwitches())
		}
	}
	return sum, nil
}
