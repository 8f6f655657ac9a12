package gc

import (
	"context"
	"math"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
)

// Estimates decide only when a cycle starts. No safety rule depends on them.

const (
	// checksPerInterval is also the factor by which a nearly full store shortens the interval.
	checksPerInterval = 10
	maxCheckInterval  = 10 * time.Second
	// fastCheckInterval applies while the pool would be full within Config.Interval.
	fastCheckInterval = 2 * time.Second
	// The fill rate is a peak that decays with the time constant rateWindow, because a cycle hides the writes beside it.
	rateWindow = time.Minute
	// minFillRate, in bytes per second, ends the urgency of a pool that stays full.
	minFillRate = 64 << 10
	// idleRatio limits automatic cycles to a quarter of the time, unless the pool is about to fill.
	idleRatio = 3
	// A cycle is urgent if the pool will be full within urgencyFactor times the time that the last one took.
	urgencyFactor = 3
	// A cycle that takes minCostlyDuration or more waits until the estimated garbage is minGarbageShare of the retained data.
	// Each deleted copy then costs about 25 scanned ones at any size.
	minCostlyDuration = time.Minute
	minGarbageShare   = 0.04
	// maxCrashWait bounds the wait for the check of repair after a power loss.
	maxCrashWait = 15 * time.Minute

	// The floor delay lets publishers finish what they put under the previous
	// generation. A publisher that is slower puts its blocks again.
	requestedFloorDelay    = 200 * time.Millisecond
	urgentFloorDelay       = 2 * time.Second
	maxAutomaticFloorDelay = 30 * time.Second
)

// MaxIdleInterval is the age of the last cycle at which one runs although nothing has changed, so that a greater age shows a fault.
const MaxIdleInterval = 24 * time.Hour

// schedule is the coordinator's memory between two checks.
type schedule struct {
	sampleTime     time.Time
	sampleLevel    space.Level
	bytesPerSecond float64
	// isFillingFast and isUrgent are the results of the last check.
	isFillingFast, isUrgent bool
	// horizon is the time until the pool is full below which a cycle is urgent.
	horizon time.Duration
	// crashWaitTime is the first of the consecutive checks that have found unchecked crashes, or zero.
	crashWaitTime time.Time
	// nextRootsTime limits how often the roots are listed.
	nextRootsTime time.Time
}

// projectFillSeconds returns the time until the pool is full, or infinity.
func (s *schedule) projectFillSeconds(level space.Level, now time.Time) float64 {
	previous, seconds := s.sampleLevel, now.Sub(s.sampleTime).Seconds()
	s.sampleLevel, s.sampleTime = level, now
	s.bytesPerSecond *= math.Exp(-seconds / rateWindow.Seconds())
	if level.IsKnown && previous.IsKnown && seconds > 0 {
		// Other programs can take free space too, but no cycle returns that.
		s.bytesPerSecond = max(s.bytesPerSecond, float64(getStoredBytes(level)-getStoredBytes(previous))/seconds)
	}
	if !level.IsKnown || s.bytesPerSecond < minFillRate {
		return math.Inf(1)
	}
	return float64(level.FreeBytes) / s.bytesPerSecond
}

func getStoredBytes(level space.Level) int64 { return level.CapacityBytes - level.FreeBytes }

// computeOverhead returns the stored bytes per block that the volumes retain, or zero if that is unknown. It rises with the garbage.
func computeOverhead(level space.Level, roots catalog.Roots) float64 {
	retainedCount := int64(1)
	for _, volume := range roots.Volumes {
		if volume.Usage != nil {
			retainedCount += max(volume.Usage.RetainedBlocks, 0)
		}
	}
	return float64(getStoredBytes(level)) / float64(retainedCount)
}

func (c *coordinator) getCheckInterval() time.Duration {
	if c.schedule.isFillingFast {
		return min(c.config.Interval/checksPerInterval, fastCheckInterval)
	}
	return min(c.config.Interval/checksPerInterval, maxCheckInterval)
}

// updateUrgency samples the fill level, and returns schedule.isUrgent.
func (c *coordinator) updateUrgency() bool {
	s := &c.schedule
	fillSeconds := s.projectFillSeconds(c.config.GetLevel(), time.Now())
	s.isFillingFast, s.isUrgent = fillSeconds < c.config.Interval.Seconds(), fillSeconds < s.horizon.Seconds()
	return s.isUrgent
}

// waitForFloorDelay ends early once the pool is about to fill, which the first samples of a load do not show.
func (c *cycle) waitForFloorDelay(ctx context.Context) error {
	for remaining := c.floorDelay; remaining > 0; remaining -= urgentFloorDelay {
		if err := retry.Sleep(ctx, min(remaining, urgentFloorDelay)); err != nil {
			return err
		}
		if c.isUrgent = c.isUrgent || c.updateUrgency != nil && c.updateUrgency(); c.isUrgent {
			break
		}
	}
	return nil
}

func (c *coordinator) awaitsCrashCheck(now time.Time) bool {
	if c.config.HasUncheckedLosses == nil || !c.config.HasUncheckedLosses() {
		c.schedule.crashWaitTime = time.Time{}
		return false
	}
	if c.schedule.crashWaitTime.IsZero() {
		c.schedule.crashWaitTime = now
	}
	return now.Sub(c.schedule.crashWaitTime) < maxCrashWait
}

// isCycleDue reports whether a cycle could find garbage, and either the pool is about to fill or that garbage is worth the cycle.
func (c *coordinator) isCycleDue(ctx context.Context) (bool, error) {
	last, err := GetLastReport(ctx, c.config.Catalog)
	if err != nil {
		return false, err
	}
	now, level := time.Now(), c.config.GetLevel()
	elapsed, interval := now.Sub(last.EndTime.Time()).Abs(), max(c.config.Interval, idleRatio*last.Duration)
	// The next cycle has the writes since the last one to walk and sweep, so it may take as long as they took.
	c.schedule.horizon = max(urgencyFactor*(last.Duration+maxCheckInterval), min(elapsed, interval))
	c.updateUrgency()
	isNearlyFull := c.config.Store.GetUsage().NearlyFull // Placement fills all nodes evenly.
	if isNearlyFull {
		interval /= checksPerInterval
	}
	if elapsed < min(interval, fastCheckInterval) || !c.schedule.isUrgent && (elapsed < interval || now.Before(c.schedule.nextRootsTime)) {
		return false, nil
	}
	if !c.schedule.isUrgent && !isNearlyFull && c.awaitsCrashCheck(now) {
		return false, nil
	}
	awaitsGarbage := last.Duration >= minCostlyDuration && last.Overhead > 0 && level.IsKnown && !c.schedule.isUrgent && !isNearlyFull
	if last.Failure != "" || elapsed > MaxIdleInterval || !awaitsGarbage && (len(last.Problems) > 0 || last.Recent.BlockCount > 0) {
		return true, nil
	}
	c.schedule.nextRootsTime = now.Add(c.config.Interval / checksPerInterval)
	roots, err := c.config.Catalog.ListRoots(ctx)
	if err != nil {
		return false, err
	}
	if awaitsGarbage {
		return computeOverhead(level, roots) >= last.Overhead*(1+minGarbageShare), nil
	}
	return computeInputDigest(c.config, groupRootsByVolume(roots)) != last.InputDigest || findOldestBackupTime(roots.Pins) != last.OldestBackupTime, nil
}
