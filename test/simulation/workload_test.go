package simulation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/tools/verify"
)

// workload is a series of runs of `varve verify` on the same volumes.
type workload struct {
	*simulation
	name        string
	config      verify.Config
	recordPaths []string
}

// newWorkload returns a workload on both clusters, with all operator actions.
func (s *simulation) newWorkload(name string) *workload {
	config := verify.Config{
		VolumeCount: 8, RequestRate: 8, Retention: time.Hour, Actions: verify.ListActions(), ActionInterval: 2 * time.Second,
		// A short timeout interrupts commands at every step.
		AttemptTimeout: selectElement(s.random, 20*time.Millisecond, time.Second, 5*time.Second),
		StallTimeout:   *recoveryTimeout, DialExport: s.dialExport, Seed: s.random.Uint64(),
	}
	for _, c := range s.clusters {
		config.Clusters = append(config.Clusters, verify.Cluster{Name: c.name, Client: c.client, LocalNodes: c.listNames()})
	}
	return &workload{simulation: s, name: name, config: config}
}

func (s *simulation) dialExport(ctx context.Context, uri string) (*nbd.Client, error) {
	socketPath, exportName, err := nbd.ParseURI(uri)
	if err != nil {
		return nil, err
	}
	socket, err := s.operator.Dial(ctx, socketPath)
	if err != nil {
		return nil, err
	}
	return nbd.NewClient(ctx, socket, exportName)
}

// startRun resumes the earlier runs. finish reads each volume a last time, and checks all records.
func (w *workload) startRun() (finish func() *verify.Report) {
	config := w.config
	config.Resume = w.loadRecords()
	file := w.createFile(fmt.Sprintf("%s-%d.jsonl", w.name, len(w.recordPaths)))
	w.recordPaths = append(w.recordPaths, file.Name())
	stop, reports := make(chan struct{}), make(chan *verify.Report, 1)
	go func() {
		output := bufio.NewWriterSize(file, 64<<10)
		err := errors.Join(verify.RecordWorkload(w.workloadContext, config, output, stop), output.Flush())
		report := w.checkRecords() // A violation explains more than the stall that it has caused.
		if w.workloadContext.Err() == nil {
			w.requireNoError(err, "run workload "+w.name)
			reports <- report
		}
	}()
	return func() *verify.Report {
		close(stop)
		return <-reports
	}
}

func (w *workload) loadRecords() []verify.Record {
	records, err := verify.LoadRecords(w.recordPaths...)
	w.requireNoError(err, "load the records")
	return records
}

func (w *workload) checkRecords() *verify.Report {
	records := w.loadRecords()
	for _, record := range records {
		for _, operation := range record.Operations {
			if operation.Code == codes.OutOfRange.String() && w.clockStops.explainsRefusal(operation.Message) {
				operation.Code = codes.Unavailable.String()
			}
		}
	}
	report, err := verify.CheckRecords(records, 0)
	w.requireNoError(err, "merge the records")
	w.requireNoError(report.Err(), "check the records")
	return report
}

func (s *simulation) countChecks(report *verify.Report) {
	for promise, result := range report.Promises {
		s.addCount("checks of "+string(promise), result.CheckCount)
	}
	for kind, counts := range report.Requests {
		s.addCount("successful requests of kind "+string(kind), counts.SuccessCount)
	}
}
