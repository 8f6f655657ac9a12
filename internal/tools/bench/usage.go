package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
)

// WriteTotals counts acknowledged writes.
type WriteTotals struct {
	RequestCount uint64 `json:"request_count"`
	BlockCount   uint64 `json:"block_count"`
}

func (t *WriteTotals) addTotals(other WriteTotals) {
	t.RequestCount += other.RequestCount
	t.BlockCount += other.BlockCount
}

// NodeUsage is the work of one node from the start of the warm-up until the backlog has drained.
type NodeUsage struct {
	// Counters has the increase of every counter that changed.
	Counters Metrics `json:"counters"`
	// BacklogBytes is the log that waits for destage, and PoolBytes the size of the pool files.
	BacklogBytes []float64 `json:"backlog_bytes_by_second"`
	PoolBytes    []float64 `json:"pool_bytes_by_second"`
	// DiskBytes is the increase of MetricDiskBytes until the start of each second.
	DiskBytes []float64 `json:"disk_bytes_by_second"`
	// DrainSeconds counts the samples after the last reply that found a backlog.
	DrainSeconds int `json:"drain_seconds"`

	latest Metrics
}

// addSample records the next second. If the node did not answer, its gauges keep their values.
func (u *NodeUsage) addSample(metrics Metrics, hasLoadEnded bool) {
	if u.latest == nil {
		u.Counters, u.latest = Metrics{}, metrics
	}
	for name, value := range metrics {
		increase := value - u.latest[name]
		if increase < 0 { // The node has restarted.
			increase = value
		}
		if increase > 0 && strings.HasSuffix(name, "_total") {
			u.Counters[name] += increase
		}
	}
	if len(metrics) > 0 {
		u.latest = metrics
	}
	u.BacklogBytes = append(u.BacklogBytes, u.latest[MetricBacklogBytes])
	u.PoolBytes = append(u.PoolBytes, u.latest[MetricPoolBytes])
	u.DiskBytes = append(u.DiskBytes, u.Counters[MetricDiskBytes])
	if hasLoadEnded && u.hasBacklog() {
		u.DrainSeconds++
	}
}

func (u *NodeUsage) hasBacklog() bool {
	return len(u.BacklogBytes) > 0 && u.BacklogBytes[len(u.BacklogBytes)-1] > 0
}

// monitorUsage samples the nodes every second from startTime. It returns when the load has ended
// and each node has no backlog or has exceeded drainTimeout.
func monitorUsage(ctx context.Context, sample Sampler, startTime time.Time, drainTimeout time.Duration, hasLoadEnded func() bool) (map[string]NodeUsage, error) {
	usages := map[string]NodeUsage{}
	for sampleTime, isComplete := startTime, false; !isComplete; {
		if err := retry.Sleep(ctx, time.Until(sampleTime)); err != nil {
			return nil, err
		}
		isAfterLoad := hasLoadEnded()
		sampleCtx, cancel := context.WithTimeout(ctx, sampleTimeout)
		samples, err := sample(sampleCtx)
		cancel()
		if err != nil && len(usages) == 0 {
			return nil, fmt.Errorf("sample the backlog: %w", err)
		}
		for node, metrics := range samples {
			if err := requireGauges(node, metrics); err != nil {
				return nil, err
			}
			if _, exists := usages[node]; !exists {
				usages[node] = NodeUsage{}
			}
		}
		// A slow sample stands for every second that it took.
		for ; !sampleTime.After(time.Now()); sampleTime = sampleTime.Add(time.Second) {
			isComplete = isAfterLoad
			for node, usage := range usages {
				usage.addSample(samples[node], isAfterLoad)
				usages[node] = usage
				isComplete = isComplete && (!usage.hasBacklog() || float64(usage.DrainSeconds) > drainTimeout.Seconds())
			}
		}
	}
	return usages, nil
}

// requireGauges keeps a missing gauge from being read as an empty backlog or pool.
func requireGauges(node string, metrics Metrics) error {
	for _, name := range []string{MetricBacklogBytes, MetricPoolBytes} {
		if _, exists := metrics[name]; !exists && len(metrics) > 0 {
			return fmt.Errorf("node %s has no metric %s", node, name)
		}
	}
	return nil
}

// Cost is the work of all sampled nodes, deferred work included. It is a lower bound unless IsDrained.
type Cost struct {
	IsDrained               bool    `json:"drained"`
	DrainSeconds            int     `json:"drain_seconds"`
	CPUMicrosecondsPerWrite float64 `json:"cpu_us_per_write"`
	DiskBytesPerWrite       float64 `json:"disk_bytes_per_write"`
	DiskBytesPerByte        float64 `json:"disk_bytes_per_written_byte"`
}

func computeCost(usages map[string]NodeUsage, writes WriteTotals) Cost {
	if len(usages) == 0 || writes.RequestCount == 0 || writes.BlockCount == 0 {
		return Cost{}
	}
	cost := Cost{IsDrained: true}
	for _, usage := range usages {
		cost.IsDrained = cost.IsDrained && !usage.hasBacklog()
		cost.DrainSeconds = max(cost.DrainSeconds, usage.DrainSeconds)
		cost.CPUMicrosecondsPerWrite += 1e6 * usage.Counters[MetricCPUSeconds] / float64(writes.RequestCount)
		cost.DiskBytesPerWrite += usage.Counters[MetricDiskBytes] / float64(writes.RequestCount)
		cost.DiskBytesPerByte += usage.Counters[MetricDiskBytes] / float64(writes.BlockCount) / block.Size
	}
	return cost
}

func (c Cost) String() string {
	state := "drained"
	if !c.IsDrained {
		state = "NOT drained"
	}
	return fmt.Sprintf("Backlog: %s after %d s; until then %.0f µs of CPU and %.0f disk bytes per write, %.2f per written byte",
		state, c.DrainSeconds, c.CPUMicrosecondsPerWrite, c.DiskBytesPerWrite, c.DiskBytesPerByte)
}
