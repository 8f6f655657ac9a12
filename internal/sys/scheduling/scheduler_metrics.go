package scheduling

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (s *Scheduler) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	waitSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "varve_scheduler_wait_seconds_total", Help: "Time that quanta of work waited for the scheduler.",
	}, []string{"class"})
	grantedBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "varve_scheduler_granted_bytes_total", Help: "Work that the scheduler has granted.",
	}, []string{"class"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_scheduler_shared_bytes_per_second", Help: "Rate that the commit latency permits beside foreground requests, without the floors.",
	}, func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.controller.getSharedRate(time.Now())
	})
	for class := range classCount {
		s.classes[class].waitSeconds, s.classes[class].grantedBytes = waitSeconds.WithLabelValues(class.String()), grantedBytes.WithLabelValues(class.String())
	}
	for cause, applies := range map[string]func(*controller, time.Time) bool{
		"burst":   func(c *controller, _ time.Time) bool { return c.burst.isActive() },
		"latency": func(c *controller, _ time.Time) bool { return c.hasSlowCommits },
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_scheduler_congested", Help: "1 while this cause defers destage.", ConstLabels: prometheus.Labels{"cause": cause},
		}, func() float64 {
			if s.HasCommits() && s.queryController(applies) {
				return 1
			}
			return 0
		})
	}
}
