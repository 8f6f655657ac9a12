package space

import "time"

// measureTimeout is how long a report waits for its measurement.
const measureTimeout = 50 * time.Millisecond

// measurer keeps a stalled disk from delaying reports, and with them the writes that other nodes' disks could take.
type measurer struct {
	measure   func() *Measurement
	results   chan *Measurement
	isRunning bool
	latest    *Measurement
}

func newMeasurer(measure func() *Measurement) *measurer {
	return &measurer{measure: measure, results: make(chan *Measurement, 1)}
}

// getMeasurement returns a new measurement, or after measureTimeout the previous one.
func (m *measurer) getMeasurement() *Measurement {
	if !m.isRunning {
		m.isRunning = true
		go func() { m.results <- m.measure() }()
	}
	select {
	case m.latest = <-m.results:
		m.isRunning = false
	case <-time.After(measureTimeout):
	}
	return m.latest
}

func (m *measurer) waitUntilIdle() {
	if m.isRunning {
		<-m.results
	}
}
