package logstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

type metrics struct {
	commitSeconds  prometheus.Histogram
	slowCommits    *scheduling.StallReporter
	commitFailures prometheus.Counter
	writtenBytes   prometheus.Counter
	relocatedBytes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, store *Store) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_logstore_live_bytes", Help: "Size of the stored batches that are not yet published.",
	}, func() float64 { return float64(store.GetUsage().LiveBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_logstore_file_bytes", Help: "Size of all log files, spare ones included.",
	}, func() float64 { return float64(store.GetUsage().FileBytes) })
	return &metrics{
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "varve_logstore_commit_seconds", Help: "Time to write and sync one commit group.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 2, 16),
		}),
		slowCommits: scheduling.NewStallReporter(store.config.Logger, "log commit was slow", factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_logstore_slow_commits_total", Help: "Commit groups whose write and sync took at least " + scheduling.StallThreshold.String() + ".",
		})),
		commitFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_logstore_commit_failures_total", Help: "Commit groups that could not be written or synced.",
		}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_logstore_written_bytes_total", Help: "Size of all commit groups, with padding.",
		}),
		relocatedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_logstore_relocated_bytes_total", Help: "Size of the batches copied out of sparse files.",
		}),
	}
}
