package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/volumes/anomaly"
)

const (
	// alertDuration is how long after its last write a finding that nobody restores stays open.
	alertDuration       = 24 * time.Hour
	maxWarningNameCount = 3
)

var (
	openDescription = prometheus.NewDesc("varve_findings_open_volumes",
		"Volumes with a finding of the last 24 hours that no restore has reverted. 0 on all nodes but the one that scans the volumes.", []string{"kind"}, nil)
	failedDescription = prometheus.NewDesc("varve_findings_failed_volumes",
		"Volumes that the last scan could not analyze. 0 on all nodes but the one that scans the volumes.", nil, nil)
)

// affectedVolume has the start of the first open finding of a volume.
type affectedVolume struct {
	name  string
	start clock.Timestamp
}

// listAffectedVolumes returns the volumes with an open finding of kind, earliest first.
func (s resultSet) listAffectedVolumes(kind anomaly.Kind, now clock.Timestamp) (volumes []affectedVolume) {
	isOpen := func(incident anomaly.Incident) bool {
		return incident.Kind == kind && incident.RevertedTime == 0 && now.Sub(incident.End) < alertDuration
	}
	for _, result := range s {
		if index := slices.IndexFunc(result.Incidents, isOpen); index >= 0 {
			volumes = append(volumes, affectedVolume{result.Name, result.Incidents[index].Start})
		}
	}
	slices.SortFunc(volumes, func(a, b affectedVolume) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.name, b.name))
	})
	return volumes
}

// ListEncryptedVolumes returns the names of the volumes that may have been encrypted, earliest first. It does no I/O.
func (m *Monitor) ListEncryptedVolumes() (names []string) {
	for _, affected := range m.getResults().listAffectedVolumes(anomaly.KindPossibleEncryption, m.config.Clock.ReadInterval().Earliest) {
		names = append(names, affected.name)
	}
	return names
}

// ListWarnings returns at most one warning, for all volumes that may have been encrypted. It does no I/O.
func (m *Monitor) ListWarnings() []string {
	results := m.getResults()
	volumes := results.listAffectedVolumes(anomaly.KindPossibleEncryption, m.config.Clock.ReadInterval().Earliest)
	if len(volumes) == 0 {
		return nil
	}
	var names []string
	for _, affected := range volumes[:min(len(volumes), maxWarningNameCount)] {
		names = append(names, affected.name)
	}
	return []string{fmt.Sprintf("possible encryption of %d of %d volumes since %s, starting with %s; run `varve cluster hold`, and then `varve volume history --all`",
		len(volumes), len(results), volumes[0].start, strings.Join(names, ", "))}
}

type collector struct{ monitor *Monitor }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- openDescription
	descriptions <- failedDescription
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	results := c.monitor.getResults()
	now := c.monitor.config.Clock.ReadInterval().Earliest
	for _, kind := range []anomaly.Kind{anomaly.KindPossibleEncryption, anomaly.KindIncompressibleData, anomaly.KindWriteBurst} {
		metrics <- prometheus.MustNewConstMetric(openDescription, prometheus.GaugeValue, float64(len(results.listAffectedVolumes(kind, now))), string(kind))
	}
	var failedCount float64
	for _, result := range results {
		if result.Failure != "" {
			failedCount++
		}
	}
	metrics <- prometheus.MustNewConstMetric(failedDescription, prometheus.GaugeValue, failedCount)
}
