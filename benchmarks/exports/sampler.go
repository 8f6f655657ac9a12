package main

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	machineName          = "machine"
	metricGatewaySeconds = "gateway_cpu_seconds_total"
	// metricDeviceBytes includes the journal of the file system, and the writes of other programs.
	metricDeviceBytes  = "device_written_bytes_total"
	metricStealSeconds = "steal_seconds_total"
	diskstatsUnit      = 512
	// scrapeInterval is long because a scrape counts as the servers' CPU time.
	scrapeInterval = 2500 * time.Millisecond
)

// machineSampler reports all processes of a storage system as one node.
type machineSampler struct {
	directory                            string
	serverPIDs, gatewayPIDs, metricsURLs []string

	mutex                   sync.Mutex
	nextScrapeTime          time.Time
	backlogBytes, poolBytes float64
}

func (m *machineSampler) sampleMetrics(ctx context.Context) (map[string]bench.Metrics, error) {
	serverSeconds, diskBytes, serverErr := sumProcessUsage(m.serverPIDs)
	gatewaySeconds, _, gatewayErr := sumProcessUsage(m.gatewayPIDs)
	deviceBytes, deviceErr := readDeviceBytes(m.directory)
	stealSeconds, stealErr := readStealSeconds()
	backlogBytes, poolBytes, gaugeErr := m.sampleGauges(ctx)
	if err := errors.Join(serverErr, gatewayErr, deviceErr, gaugeErr, stealErr); err != nil {
		return nil, err
	}
	return map[string]bench.Metrics{machineName: {
		bench.MetricCPUSeconds: serverSeconds, bench.MetricDiskBytes: diskBytes, bench.MetricBacklogBytes: backlogBytes, bench.MetricPoolBytes: poolBytes,
		metricGatewaySeconds: gatewaySeconds, metricDeviceBytes: deviceBytes, metricStealSeconds: stealSeconds,
	}}, nil
}

func (m *machineSampler) suspendScrapes(until time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nextScrapeTime = until
}

func (m *machineSampler) sampleGauges(ctx context.Context) (backlogBytes, poolBytes float64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Now().Before(m.nextScrapeTime) {
		return max(m.backlogBytes, 1), m.poolBytes, nil // Only a scrape may end a drain.
	}
	for _, url := range m.metricsURLs {
		samples, err := bench.NewMetricsSampler(map[string]string{url: url})(ctx)
		if err != nil {
			return 0, 0, err
		}
		backlogBytes += samples[url][bench.MetricBacklogBytes]
		poolBytes += samples[url][bench.MetricPoolBytes]
	}
	m.nextScrapeTime, m.backlogBytes, m.poolBytes = time.Now().Add(scrapeInterval), backlogBytes, poolBytes
	return backlogBytes, poolBytes, nil
}

func sumProcessUsage(pids []string) (cpuSeconds, diskBytes float64, err error) {
	for _, text := range pids {
		pid, err := strconv.Atoi(text)
		if err != nil {
			return 0, 0, err
		}
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, 0, err
		}
		stat, statErr := process.Stat()
		counters, countersErr := process.IO()
		if err := errors.Join(statErr, countersErr); err != nil {
			return 0, 0, err
		}
		cpuSeconds += stat.CPUTime()
		diskBytes += float64(counters.WriteBytes)
	}
	return cpuSeconds, diskBytes, nil
}

// readStealSeconds returns the time that the cores of a virtual machine have waited for their host.
func readStealSeconds() (float64, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := files.Stat()
	return stat.CPUTotal.Steal, err
}

// readDeviceBytes returns 0 if directory is not on a block device.
func readDeviceBytes(directory string) (float64, error) {
	var stat unix.Stat_t
	files, err := blockdevice.NewDefaultFS()
	if err := errors.Join(err, unix.Stat(directory, &stat)); err != nil {
		return 0, err
	}
	devices, err := files.ProcDiskstats()
	for _, device := range devices {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == stat.Dev {
			return float64(device.WriteSectors * diskstatsUnit), nil
		}
	}
	return 0, err
}
