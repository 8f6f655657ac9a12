package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
)

const sampleTimeout = 15 * time.Second

// Metrics that every release exports.
const (
	MetricCPUSeconds   = "process_cpu_seconds_total"
	MetricBacklogBytes = "varve_volume_unpublished_bytes"
	MetricPoolBytes    = "varve_blockstore_file_bytes"
	metricLogWrites    = "varve_logstore_written_bytes_total"
	metricPoolWrites   = "varve_blockstore_written_bytes_total"
)

// MetricDiskBytes counts the bytes that a node wrote to disk. NewMetricsSampler derives it from the
// counters of the log and the pool. A Sampler that has the kernel's count replaces it.
const MetricDiskBytes = "disk_written_bytes_total"

// Metrics maps the name of a counter or gauge to its sum over all labels. NAME_count has the samples of a histogram.
type Metrics map[string]float64

// Sampler returns the metrics of each node, by node name. Those of a node that did not answer are empty.
type Sampler func(ctx context.Context) (map[string]Metrics, error)

// NewStatusSampler samples only the CPU time, of all nodes, through the cluster status.
func NewStatusSampler(cluster varvev1.ClusterServiceClient) Sampler {
	return func(ctx context.Context) (map[string]Metrics, error) {
		status, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
		samples := map[string]Metrics{}
		for _, node := range slices.Concat(status.GetNodes(), status.GetClientNodes()) {
			samples[node.Name] = Metrics{MetricCPUSeconds: node.CpuSeconds}
		}
		return samples, err
	}
}

// NewMetricsSampler samples nodes through their Prometheus endpoints, and fails only if none
// answers. Unlike the cluster status, its cost does not grow with the size of the cluster.
func NewMetricsSampler(urlsByNode map[string]string) Sampler {
	return func(ctx context.Context) (map[string]Metrics, error) {
		var mutex sync.Mutex
		var requests sync.WaitGroup
		var failures []error
		samples := map[string]Metrics{}
		for node, url := range urlsByNode {
			requests.Go(func() {
				metrics, err := fetchMetrics(ctx, url)
				mutex.Lock()
				defer mutex.Unlock()
				samples[node] = metrics
				if err != nil {
					failures = append(failures, err)
				}
			})
		}
		requests.Wait()
		if len(failures) == len(urlsByNode) {
			return nil, errors.Join(failures...)
		}
		return samples, nil
	}
}

func fetchMetrics(ctx context.Context, url string) (Metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity") // Compression would count as the node's CPU time.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", url, err)
	}
	if families[MetricCPUSeconds] == nil {
		return nil, fmt.Errorf("%s has no metric %s", url, MetricCPUSeconds)
	}
	metrics := Metrics{}
	for name, family := range families {
		for _, series := range family.GetMetric() {
			metrics[name] += series.GetCounter().GetValue() + series.GetGauge().GetValue()
			if histogram := series.GetHistogram(); histogram != nil {
				metrics[name+"_count"] += float64(histogram.GetSampleCount())
			}
		}
	}
	metrics[MetricDiskBytes] = metrics[metricLogWrites] + metrics[metricPoolWrites]
	return metrics, nil
}

// measureCPU returns the mean number of cores that each node used during an interval. A node
// that missed a sample or restarted is omitted with a warning; the latencies remain valid.
func measureCPU(ctx context.Context, sample Sampler, start time.Time, duration time.Duration) (cores map[string]float64, warnings []string) {
	var samples [2]map[string]Metrics
	var sampleTimes [2]time.Time
	for index, instant := range []time.Time{start, start.Add(duration)} {
		err := retry.Sleep(ctx, time.Until(instant))
		if err == nil {
			sampleCtx, cancel := context.WithTimeout(ctx, sampleTimeout)
			sampleTimes[index] = time.Now()
			samples[index], err = sample(sampleCtx)
			cancel()
		}
		if err != nil {
			return nil, []string{"CPU use was not measured: " + err.Error()}
		}
	}
	cores = map[string]float64{}
	for node := range samples[1] {
		if before, after := samples[0][node][MetricCPUSeconds], samples[1][node][MetricCPUSeconds]; before > 0 && after >= before {
			cores[node] = (after - before) / sampleTimes[1].Sub(sampleTimes[0]).Seconds()
		} else {
			warnings = append(warnings, "CPU use excludes node "+node+", which was down or restarted")
		}
	}
	return cores, warnings
}
