package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const httpHeaderTimeout = 10 * time.Second

func (p *process) openMonitoring() error {
	if !p.environment.IsProcessShared {
		p.startPauseMonitor()
	}
	if p.options.MetricsAddress == "" {
		return nil
	}
	p.registerProcessMetrics()
	return p.startMetricsServer(p.newMonitoringHandler())
}

func (p *process) startMetricsServer(handler http.Handler) error {
	listener, err := p.environment.Listen(p.options.MetricsAddress)
	if err != nil {
		return fmt.Errorf("%w; change --metrics-address", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: httpHeaderTimeout}
	p.startTask("metrics server", func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = server.Close() })()
		return server.Serve(listener)
	})
	return nil
}

func (p *process) startPauseMonitor() {
	pauses := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "varve_node_pauses_total", Help: "Times that this process did not run for at least " + scheduling.StallThreshold.String() + " while it served requests.",
	})
	p.registry.MustRegister(pauses)
	p.startTask("pause monitor", scheduling.NewStallReporter(p.logger, "process was paused", pauses).ReportPauses)
}

func (p *process) registerProcessMetrics() {
	p.registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_node_info", Help: "Identity of this node. The value is 1.",
			ConstLabels: prometheus.Labels{"cluster": p.join.Cluster, "node": string(p.self.Name), "version": version.Get()},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_node_credential_expiry_timestamp_seconds", Help: "Unix time at which this node's certificate expires.",
		}, func() float64 { return float64(p.credential.Load().identity.NotAfter.Unix()) }),
	)
}

func (p *process) newMonitoringHandler() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(p.registry, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	routes.HandleFunc("GET /readyz", p.serveReadiness)
	if config.IsLoopback(p.options.MetricsAddress) {
		routes.HandleFunc("GET /debug/pprof/", pprof.Index)
		routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return routes
}
