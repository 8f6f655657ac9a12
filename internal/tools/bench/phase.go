package bench

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/units"
)

// Phase multiplies the rates by Factor for Duration.
type Phase struct {
	Factor   float64
	Duration time.Duration
}

// ParsePhases parses a list such as "1x:20s,10x:80s". Config.Validate checks the ranges.
func ParsePhases(text string) (phases []Phase, err error) {
	for item := range strings.SplitSeq(text, ",") {
		factorText, durationText, _ := strings.Cut(item, ":")
		factor, factorErr := strconv.ParseFloat(strings.Trim(factorText, " xX"), 64)
		duration, durationErr := units.ParseDuration(durationText)
		if err := cmp.Or(factorErr, durationErr); err != nil {
			return nil, fmt.Errorf("phase %q is not FACTOR:DURATION, such as 10x:80s: %w", item, err)
		}
		phases = append(phases, Phase{factor, duration})
	}
	return phases, nil
}

// SumDurations returns the length of all phases.
func SumDurations(phases []Phase) (total time.Duration) {
	for _, phase := range phases {
		total += phase.Duration
	}
	return total
}

// findPhase returns the factor at a time since the start of the warm-up, and until when it applies.
func (c Config) findPhase(elapsed time.Duration) (factor float64, end time.Duration) {
	if elapsed < c.Warmup {
		return 1, c.Warmup
	}
	end = c.Warmup
	for _, phase := range c.Phases {
		end += phase.Duration
		if elapsed < end {
			return phase.Factor, end
		}
	}
	return 1, math.MaxInt64
}
