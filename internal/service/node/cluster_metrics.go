package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/notify"
)

const (
	// statusRefreshInterval is the least time between two cluster statuses that scrapes cause.
	statusRefreshInterval = 30 * time.Second
	// maxStatusAge is the age at which a cluster status is no longer exported.
	maxStatusAge = 3 * time.Minute
)

type statusGauge struct {
	description *prometheus.Desc
	getValue    func(*varvev1.ClusterStatus) float64
}

func newStatusGauge(name, help string, getValue func(*varvev1.ClusterStatus) float64) statusGauge {
	return statusGauge{description: prometheus.NewDesc(name, help, nil, nil), getValue: getValue}
}

var statusGauges = []statusGauge{
	newStatusGauge("varve_cluster_healthy", "1 if every retained block and log record is known to have three copies.",
		func(s *varvev1.ClusterStatus) float64 { return convertBool(s.Healthy) }),
	newStatusGauge("varve_cluster_catalog_available", "1 if this voter can read the catalog through a quorum.",
		func(s *varvev1.ClusterStatus) float64 { return convertBool(s.CatalogAvailable) }),
	newStatusGauge("varve_cluster_warnings", "Warnings in the cluster status.",
		func(s *varvev1.ClusterStatus) float64 { return float64(len(s.Warnings)) }),
	newStatusGauge("varve_cluster_waiting_recoveries", "Recoveries that wait for a node to return or be declared destroyed.",
		func(s *varvev1.ClusterStatus) float64 { return float64(len(s.WaitingRecoveries)) }),
	newStatusGauge("varve_cluster_unique_bytes", "Size of the distinct blocks, uncompressed, one copy.",
		func(s *varvev1.ClusterStatus) float64 { return float64(s.UniqueBytes) }),
	newStatusGauge("varve_cluster_last_gc_timestamp_seconds", "End of the last complete garbage collection, or 0 before the first.",
		func(s *varvev1.ClusterStatus) float64 { return float64(s.LastCollectionTime.GetSeconds()) }),
	newStatusGauge("varve_cluster_standby_lag_seconds", "Largest lag among the standbys whose first copy is complete.",
		func(s *varvev1.ClusterStatus) float64 { return s.MaxStandbyLagSeconds }),
	newStatusGauge("varve_cluster_failed_standbys", "Standbys that are interrupted, blocked or stopped.",
		func(s *varvev1.ClusterStatus) float64 { return float64(s.FailedStandbyCount) }),
	newStatusGauge("varve_cluster_guarded_standbys", "Standbys that keep history that their source has changed.",
		func(s *varvev1.ClusterStatus) float64 { return float64(s.GuardedStandbyCount) }),
	newStatusGauge("varve_cluster_locked", "1 while no credential can destroy history early.",
		func(s *varvev1.ClusterStatus) float64 { return convertBool(s.Locked) }),
	newStatusGauge("varve_cluster_unlock_timestamp_seconds", "End of the lock while an unlock is pending, or 0.",
		func(s *varvev1.ClusterStatus) float64 { return float64(s.UnlockTime.GetSeconds()) }),
	newStatusGauge("varve_cluster_down_nodes", "Nodes that do not answer this voter.", func(s *varvev1.ClusterStatus) (count float64) {
		for _, node := range s.Nodes {
			count += convertBool(node.State == stateDown || node.State == stateUnresponsive)
		}
		return count
	}),
}

type timedStatus struct {
	status        *varvev1.ClusterStatus
	volumeMetrics []prometheus.Metric
	time          time.Time
}

// statusCollector exports the cluster status. A status queries every node, so only voters
// compute it, only while they are scraped, and in the background: a scrape never waits for it.
type statusCollector struct {
	service         *clusterService
	refreshRequests chan struct{}
	latest          atomic.Pointer[timedStatus]
}

func (s *clusterService) startClusterMetrics() {
	factory := promauto.With(s.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_node_ready", Help: "1 once this node has joined the cluster.",
	}, func() float64 { return convertBool(s.IsStarted()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_volume_lost_logs", Help: "Volumes attached to this node whose writer cannot start because acknowledged writes are lost.",
	}, func() float64 { return float64(len(s.volumes.ListLostLogs())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_volume_stalls", Help: "Volumes and views on this node that the cluster status reports as stalled.",
	}, func() float64 { return float64(len(s.volumes.DetectStalls())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_clock_error_bound_seconds", Help: "Bound on the error of this node's estimate of cluster time.",
	}, func() float64 { return s.clock.ReadInterval().ErrorBound().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_clock_offset_seconds", Help: "Cluster time minus this machine's system time.",
	}, func() float64 { return time.Until(s.clock.ReadInterval().Midpoint().Time()).Seconds() })

	collector := &statusCollector{service: s, refreshRequests: make(chan struct{}, 1)}
	s.registry.MustRegister(collector)
	s.startTask("cluster metrics", collector.runRefreshes)
}

func (c *statusCollector) runRefreshes(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.refreshRequests:
		}
		if c.getStatus(statusRefreshInterval) == nil {
			observed := c.service.observeCluster(ctx)
			c.latest.Store(&timedStatus{status: observed.computeStatus(), volumeMetrics: computeVolumeMetrics(observed.volumes), time: time.Now()})
		}
	}
}

// getStatus returns nil if there is no status younger than maxAge.
func (c *statusCollector) getStatus(maxAge time.Duration) *timedStatus {
	if latest := c.latest.Load(); latest != nil && time.Since(latest.time) < maxAge {
		return latest
	}
	return nil
}

func (c *statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range statusGauges {
		descriptions <- gauge.description
	}
	for _, gauge := range volumeGauges {
		descriptions <- gauge.description
	}
}

func (c *statusCollector) Collect(metrics chan<- prometheus.Metric) {
	if self, _ := c.service.members.GetSnapshot().GetNode(c.service.self.Name); !self.Voter {
		return
	}
	notify.Send(c.refreshRequests)
	if latest := c.getStatus(maxStatusAge); latest != nil {
		for _, gauge := range statusGauges {
			metrics <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, gauge.getValue(latest.status))
		}
		for _, metric := range latest.volumeMetrics {
			metrics <- metric
		}
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
