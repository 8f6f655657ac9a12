// Package bench generates a verified, open-loop load on NBD exports.
//
// Invariants:
//   - The schedule depends only on Config, never on how fast replies arrive, and a latency
//     counts from the request's scheduled time. ClosedLoop, which finds maximum rates, is the exception.
//   - No two written blocks are equal, within a run or between runs, and none is compressible.
//   - Every read is verified, and so is every block after the last write.
package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
)

// Limits of a Config. Verification takes 8 bytes of memory per block.
const (
	minVolumeSize  = 4 << 20
	maxTotalSize   = 1 << 40
	maxVolumeCount = 20000
	maxRequestRate = 10e6
	maxRunDuration = 30 * 24 * time.Hour
	minPhaseFactor = 0.01
)

// The mean load of one node.
const (
	VolumesPerNode   = 10
	WriteRatePerNode = 208
)

// Shape is the access pattern of a volume.
type Shape string

// The shapes. docs/benchmarking.md gives their request mixes.
const (
	ShapeDatabase Shape = "database"
	ShapeQueue    Shape = "queue"
	ShapeIdle     Shape = "idle"
	ShapeRandom   Shape = "random"
)

var allShapes = []Shape{ShapeDatabase, ShapeQueue, ShapeIdle, ShapeRandom}

// DefaultShapes is the mix of the mean load.
var DefaultShapes = []Shape{ShapeDatabase, ShapeQueue, ShapeDatabase, ShapeIdle, ShapeIdle}

// Config describes a workload.
type Config struct {
	VolumeCount int
	// VolumeSize is the number of bytes in use at the start of each volume.
	VolumeSize uint64
	// Shapes are assigned to the volumes cyclically, in descending order of Zipf weight.
	Shapes []Shape
	// WriteRate is the mean number of write requests per second, over all volumes, outside bursts.
	WriteRate float64
	// ReadRatio is the number of reads per write.
	ReadRatio float64
	// BurstFactor multiplies the rates during the last BurstLength of each BurstPeriod.
	BurstFactor              float64
	BurstPeriod, BurstLength time.Duration
	// Warmup precedes Duration. Its requests are verified but not measured.
	Warmup, Duration time.Duration
	// Phases follow each other from the start of Duration. Outside them the factor is 1.
	Phases []Phase
	// DrainTimeout, unless zero, makes the run sample the nodes every second, and wait this long
	// for their backlog to drain after the prefill and after the load.
	DrainTimeout time.Duration
	// Prefill writes every block first, so that no read finds a hole.
	Prefill bool
	// StartAt, unless zero, is the start of the warm-up. It aligns runs on separate machines.
	StartAt time.Time
	// OnSchedule, unless nil, is called before the warm-up with the time at which Duration begins.
	OnSchedule func(measurementStart time.Time)
	// Seed determines the schedule. It does not affect the data.
	Seed uint64
}

// Validate reports the first field that is out of range.
func (c Config) Validate() error {
	for _, shape := range c.Shapes {
		if !slices.Contains(allShapes, shape) {
			return fmt.Errorf("shape %q is not one of %q", shape, allShapes)
		}
	}
	peakFactor := 1.0
	for _, phase := range c.Phases {
		if isValid := phase.Factor >= minPhaseFactor && phase.Duration > 0; !isValid {
			return fmt.Errorf("a phase needs a factor of at least %g and a positive duration, not %g and %s", minPhaseFactor, phase.Factor, phase.Duration)
		}
		peakFactor = max(peakFactor, phase.Factor)
	}
	// These comparisons are false for NaN.
	hasValidRates := c.WriteRate >= 1 && c.ReadRatio >= 0 && c.BurstFactor >= 1 && c.WriteRate*(1+c.ReadRatio)*c.BurstFactor*peakFactor <= maxRequestRate
	switch {
	case len(c.Shapes) == 0:
		return fmt.Errorf("the list of shapes is empty; choose from %q", allShapes)
	case c.VolumeCount < 1 || c.VolumeCount > maxVolumeCount:
		return fmt.Errorf("volume count %d is not between 1 and %d", c.VolumeCount, maxVolumeCount)
	case c.VolumeSize < minVolumeSize || c.VolumeSize%block.Size != 0 || c.VolumeSize > maxTotalSize/uint64(c.VolumeCount):
		return fmt.Errorf("volume size %d must be a multiple of 4 KiB, at least 4 MiB, and at most 1 TiB summed over all volumes", c.VolumeSize)
	case !hasValidRates:
		return fmt.Errorf("rate %g and burst factor %g must be at least 1, read ratio %g at least 0, and the peak at most %g requests/s",
			c.WriteRate, c.BurstFactor, c.ReadRatio, maxRequestRate)
	case c.BurstLength <= 0 || c.BurstLength > c.BurstPeriod:
		return fmt.Errorf("burst length %s must be positive and at most the burst period %s", c.BurstLength, c.BurstPeriod)
	case c.Duration <= 0 || c.Warmup < 0:
		return fmt.Errorf("duration %s must be positive, and warm-up %s must not be negative", c.Duration, c.Warmup)
	case c.Duration > maxRunDuration-c.Warmup:
		return fmt.Errorf("duration %s and warm-up %s exceed %s", c.Duration, c.Warmup, maxRunDuration)
	}
	return nil
}

func (c Config) getBlockCount() block.Index { return block.Offset(c.VolumeSize).Index() }
