package scheduling

import "time"

const (
	// A burst is more than burstFactor times the usual requests per second, plus burstMarginRate, over about burstWindow.
	// The log absorbs it for at most maxBurstDuration.
	burstFactor      = 2.0
	burstMarginRate  = 640
	burstWindow      = 60 * time.Millisecond
	maxBurstDuration = 90 * time.Second
	// After loadEndTimeout without commits, the next loadStartDuration sets the usual rate.
	// It must have minLoadRate throughout, or the few requests of an attach would make the whole load a burst.
	loadEndTimeout, loadStartDuration = time.Second, 4 * time.Second
	minLoadRate                       = 100
)

// burstDetector compares the recent rate of requests with the usual one. It reacts before any queue has formed.
type burstDetector struct {
	intervalCount float64
	recentRate    movingAverage
	usualRate     baseline
	// duration is the time in bursts, less the time between them.
	duration time.Duration
}

func (d *burstDetector) isLoadStarting() bool {
	return d.usualRate.average.duration < loadStartDuration
}

func (d *burstDetector) isActive() bool {
	return !d.isLoadStarting() && d.recentRate.value > burstFactor*d.usualRate.value+burstMarginRate
}

func (d *burstDetector) finishInterval(elapsed time.Duration) {
	requestRate := d.intervalCount / elapsed.Seconds()
	d.intervalCount = 0
	d.recentRate.addSample(requestRate, elapsed, burstWindow)
	if d.isLoadStarting() && d.recentRate.value < minLoadRate {
		d.usualRate = baseline{}
		return
	}
	d.usualRate.addSample(requestRate, elapsed)
	switch {
	case !d.isActive():
		d.usualRate.advanceTime(elapsed, loadStartDuration)
		d.duration = max(d.duration-elapsed, 0)
	case d.duration < maxBurstDuration:
		d.duration += elapsed
	default:
		d.usualRate.value = d.usualRate.average.value
	}
}
