package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/retry"
)

const cpuSampleTimeout = 15 * time.Second

// CPUSampler returns the CPU seconds that each node's process has used, by node name.
// The value of a node that did not answer is 0.
type CPUSampler func(ctx context.Context) (map[string]float64, error)

// NewStatusSampler samples all nodes through the cluster status.
func NewStatusSampler(cluster varvev1.ClusterServiceClient) CPUSampler {
	return func(ctx context.Context) (map[string]float64, error) {
		status, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
		seconds := map[string]float64{}
		for _, node := range status.GetNodes() {
			seconds[node.Name] = node.CpuSeconds
		}
		return seconds, err
	}
}

// NewMetricsSampler samples one node through its Prometheus endpoint. Unlike the cluster
// status, its cost does not grow with the size of the cluster.
func NewMetricsSampler(node, metricsURL string) CPUSampler {
	return func(ctx context.Context) (map[string]float64, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, metricsURL, nil)
		if err != nil {
			return nil, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer func() { _ = response.Body.Close() }()
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", metricsURL, err)
		}
		series := families["process_cpu_seconds_total"].GetMetric()
		if len(series) == 0 {
			return nil, fmt.Errorf("%s has no metric process_cpu_seconds_total", metricsURL)
		}
		return map[string]float64{node: series[0].GetCounter().GetValue()}, nil
	}
}

// measureCPU returns the mean number of cores that each node used during an interval. A node
// that missed a sample or restarted is omitted with a warning; the latencies remain valid.
func measureCPU(ctx context.Context, sample CPUSampler, start time.Time, duration time.Duration) (cores map[string]float64, warnings []string) {
	var samples [2]map[string]float64
	var sampleTimes [2]time.Time
	for index, instant := range []time.Time{start, start.Add(duration)} {
		err := retry.Sleep(ctx, time.Until(instant))
		if err == nil {
			sampleCtx, cancel := context.WithTimeout(ctx, cpuSampleTimeout)
			sampleTimes[index] = time.Now()
			samples[index], err = sample(sampleCtx)
			cancel()
		}
		if err != nil {
			return nil, []string{"CPU use was not measured: " + err.Error()}
		}
	}
	cores = map[string]float64{}
	for node, after := range samples[1] {
		if before := samples[0][node]; before > 0 && after >= before {
			cores[node] = (after - before) / sampleTimes[1].Sub(sampleTimes[0]).Seconds()
		} else {
			warnings = append(warnings, "CPU use excludes node "+node+", which was down or restarted")
		}
	}
	return cores, warnings
}
