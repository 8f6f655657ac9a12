// Package indexload generates the write traffic of the time index experiments.
package indexload

import (
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	// logFraction is the inverse of the share of the volume that the circular log takes: 4 GiB of 2 TiB.
	logFraction = 512
	// scatterPrime spreads Zipf ranks over the volume, so that hot blocks are not adjacent.
	scatterPrime = 2654435761
	// journalLength is the size of the journal in blocks: 2 MiB.
	journalLength = 512
)

// NewGenerator returns a function that yields the block of each successive write.
// The shape "uniform" selects all blocks equally often. The shape "database" sends
// 40% of the writes to a circular log, and 60% to blocks of Zipf exponent 1. The
// shape "journal" cycles through a few blocks, so that its history is compact.
func NewGenerator(shape string, blockCount, seed uint64) (func() uint64, error) {
	if blockCount < logFraction || blockCount > math.MaxUint32 {
		return nil, fmt.Errorf("block count %d is not between %d and %d", blockCount, logFraction, uint64(math.MaxUint32))
	}
	random := rand.New(rand.NewPCG(seed, 0))
	switch shape {
	case "uniform":
		return func() uint64 { return random.Uint64N(blockCount) }, nil
	case "journal":
		var position uint64
		return func() uint64 {
			position++
			return position % journalLength
		}, nil
	case "database":
		logLength, logPosition := blockCount/logFraction, uint64(0)
		maxLogRank := math.Log(float64(blockCount - logLength))
		return func() uint64 {
			if random.IntN(10) < 4 {
				logPosition++
				return logPosition % logLength
			}
			rank := uint64(math.Exp(random.Float64() * maxLogRank))
			return logLength + rank*scatterPrime%(blockCount-logLength)
		}, nil
	}
	return nil, fmt.Errorf("shape %q is not database, uniform or journal", shape)
}
