package testbed

import (
	"errors"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// Workload is a running workload of `varve verify`.
type Workload struct {
	cluster    *Cluster
	recordPath string
	resumed    []verify.Record
	stop, done chan struct{}
	err        error
}

// NewWorkloadConfig returns a workload without operator actions, whose volumes are attached to writerNodes.
func (c *Cluster) NewWorkloadConfig(writerNodes ...*Node) verify.Config {
	target := verify.Cluster{Name: c.options.Name, Client: c.Client}
	for _, node := range writerNodes {
		target.LocalNodes = append(target.LocalNodes, node.Name)
	}
	return verify.Config{
		Clusters: []verify.Cluster{target}, VolumeCount: 4, RequestRate: 100,
		Retention: time.Hour, ActionInterval: 500 * time.Millisecond, StallTimeout: harness.Timeout,
	}
}

// StartWorkload starts a workload and waits until it has started as many sessions as it has volumes.
func (c *Cluster) StartWorkload(config verify.Config) *Workload {
	record, err := os.CreateTemp(c.directory, "record-*.jsonl")
	require.NoError(c.t, err)
	w := &Workload{cluster: c, recordPath: record.Name(), resumed: config.Resume, stop: make(chan struct{}), done: make(chan struct{})}
	go func() {
		w.err = errors.Join(verify.RecordWorkload(c.t.Context(), config, record, w.stop), record.Close())
		close(w.done)
	}()
	c.t.Cleanup(func() { <-w.done })
	harness.WaitUntil(c.t, "the record has a header", func() bool {
		info, err := os.Stat(w.recordPath)
		return err == nil && info.Size() > 0
	})
	scanCount := config.VolumeCount
	if len(w.resumed) > 0 {
		scanCount += w.checkRecords(w.resumed).Requests[verify.KindScan].SuccessCount
	}
	w.waitForSuccessCount(verify.KindScan, scanCount)
	return w
}

// LoadRecords returns what this run has recorded so far.
func (w *Workload) LoadRecords() []verify.Record {
	records, err := verify.LoadRecords(w.recordPath)
	require.NoError(w.cluster.t, err)
	return records
}

// CheckRecord checks what has been recorded so far, together with the runs that this one resumes.
func (w *Workload) CheckRecord() *verify.Report {
	return w.checkRecords(slices.Concat(w.resumed, w.LoadRecords()))
}

func (w *Workload) checkRecords(records []verify.Record) *verify.Report {
	report, err := verify.CheckRecords(records, 0)
	require.NoError(w.cluster.t, err)
	return report
}

// RequireRunning fails the test if the workload has given up.
func (w *Workload) RequireRunning() {
	select {
	case <-w.done:
		require.NoError(w.cluster.t, errors.Join(w.err, w.CheckRecord().Err()))
	default:
	}
}

// WaitForWrites waits until count more writes are acknowledged.
func (w *Workload) WaitForWrites(count int) {
	w.waitForSuccessCount(verify.KindWrite, w.CheckRecord().Requests[verify.KindWrite].SuccessCount+count)
}

func (w *Workload) waitForSuccessCount(kind verify.Kind, count int) {
	harness.WaitUntil(w.cluster.t, "requests of kind "+string(kind)+" succeed", func() bool {
		w.RequireRunning()
		return w.CheckRecord().Requests[kind].SuccessCount >= count
	})
}

// Stop ends the workload with a last scan of each volume, and logs the report. The error is that of the workload.
func (w *Workload) Stop() (*verify.Report, error) {
	close(w.stop)
	<-w.done
	report := w.CheckRecord()
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	report.WriteText(table)
	require.NoError(w.cluster.t, table.Flush())
	w.cluster.Logf("report:\n%s", &text)
	return report, w.err
}

// RequirePromises is Stop, and fails the test if a promise was violated or the workload could not finish.
func (w *Workload) RequirePromises() *verify.Report {
	w.cluster.t.Helper()
	report, err := w.Stop()
	require.NoError(w.cluster.t, errors.Join(report.Err(), err))
	return report
}

// RequireNoTimeout fails the test if any request of the record has timed out.
func (w *Workload) RequireNoTimeout() {
	records, err := verify.LoadRecords(w.recordPath)
	require.NoError(w.cluster.t, err)
	for _, operation := range records[0].Operations {
		require.NotEqual(w.cluster.t, codes.DeadlineExceeded.String(), operation.Code, "%s", operation)
	}
}
