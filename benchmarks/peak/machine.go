package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

// processorUsage has shares of a machine's processor time during the measurement.
type processorUsage struct {
	Busy float64 `json:"busy"`
	// Steal is the time that the cores of a virtual machine waited for their host.
	Steal float64 `json:"steal"`
}

func (r *run) measureProcessorUsage(ctx context.Context) error {
	var busy, steal, idle [2]float64
	for index, sampleTime := range []time.Time{r.measurementStart, r.getMeasurementEnd()} {
		if err := retry.Sleep(ctx, time.Until(sampleTime)); err != nil {
			return err
		}
		files, err := procfs.NewDefaultFS()
		if err != nil {
			return err
		}
		stat, err := files.Stat()
		if err != nil {
			return err
		}
		cpu := stat.CPUTotal
		busy[index], steal[index], idle[index] = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal, cpu.Idle+cpu.Iowait
	}
	if total := busy[1] + steal[1] + idle[1] - busy[0] - steal[0] - idle[0]; total > 0 {
		r.record.Processors = processorUsage{Busy: (busy[1] - busy[0]) / total, Steal: (steal[1] - steal[0]) / total}
	}
	return nil
}

// saveProfile records the CPU profile of node during the measurement.
func (r *run) saveProfile(ctx context.Context, node devcluster.NodeStatus) error {
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", strings.TrimSuffix(node.MetricsURL, "/metrics"), r.config.Duration.Seconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err := errors.Join(err, retry.Sleep(ctx, time.Until(r.measurementStart))); err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("get %s: %s", url, response.Status)
	}
	return errors.Join(err, response.Body.Close(), r.saveNodeFile(node, "pprof", content))
}

func (r *run) saveNodeLogs() (err error) {
	for _, node := range r.listNodes() {
		content, readErr := os.ReadFile(node.LogFile)
		err = errors.Join(err, readErr, r.saveNodeFile(node, "log", content))
	}
	return err
}

func (r *run) saveNodeFile(node devcluster.NodeStatus, extension string, content []byte) error {
	return saveOutput(r.outputDirectory, fmt.Sprintf("%s-%s.%s", r.record.runKey, node.Name, extension), content)
}

// saveOutput does nothing if directory is empty.
func saveOutput(directory, name string, content []byte) error {
	if directory == "" {
		return nil
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, name), content, 0o644)
}
