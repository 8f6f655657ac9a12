package scheduling

import "time"

const (
	baselineTimeConstant = 10 * time.Second
	baselineRiseTime     = time.Minute
)

// movingAverage is the mean of its samples until they cover its time constant, and then exponential.
type movingAverage struct {
	value    float64
	duration time.Duration
}

func (a *movingAverage) addSample(value float64, duration, timeConstant time.Duration) {
	a.duration = min(a.duration+duration, timeConstant)
	a.value += (value - a.value) * min(float64(duration)/float64(a.duration), 1)
}

// baseline is the usual level of a measurement. It falls with the average, but rises so slowly that a transient stays unusual.
type baseline struct {
	value   float64
	average movingAverage
}

func (b *baseline) addSample(value float64, duration time.Duration) {
	b.average.addSample(value, duration, baselineTimeConstant)
}

// advanceTime lets b rise at most e-fold per baselineRiseTime, once its samples cover minDuration.
func (b *baseline) advanceTime(elapsed, minDuration time.Duration) {
	if b.average.duration < minDuration || b.value == 0 {
		b.value = b.average.value
	}
	b.value = min(b.average.value, b.value*(1+float64(elapsed)/float64(baselineRiseTime)))
}
