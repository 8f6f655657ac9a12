package bench

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
)

// Parameters of the shapes. Lengths are in blocks.
const (
	zipfExponent = 1.01 // rand.Zipf requires more than 1.
	idleWeight   = 0.01

	databaseCommitShare = 0.6
	checkpointPageCount = 32
	queueWritesPerBulk  = 256
	queueBulkLength     = 256
	queueReadLength     = 16
	// logDivisor makes the first quarter of a volume its circular log.
	logDivisor = 4
	// scatterPrime exceeds every block count, so multiplying by it permutes the blocks.
	scatterPrime = 2654435761
)

// class is a kind of request with its own latency distribution.
type class uint8

const (
	classCommit class = iota // a 4 KiB write that an application waits for
	classBulk                // a checkpoint page or a queue segment
	classRead
	classCount
)

// operation is one scheduled request.
type operation struct {
	scheduledAt time.Duration // since the start of the warm-up
	first       block.Index
	length      int32 // in blocks
	volumeIndex int32
	class       class
	measured    bool
}

// generateSchedule yields the operations of a workload in time order. Arrivals are a Poisson process.
func generateSchedule(config Config) iter.Seq[operation] {
	return func(yield func(operation) bool) {
		random := rand.New(rand.NewPCG(config.Seed, 0))
		patterns, cumulativeWeights := newPatterns(config, random)
		var batch []operation
		for arrival := drawArrival(config, random, 0); arrival < config.Warmup+config.Duration; arrival = drawArrival(config, random, arrival) {
			index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*cumulativeWeights[len(patterns)-1])
			if random.Float64()*(1+config.ReadRatio) < 1 {
				batch = patterns[index].appendWrites(batch[:0])
			} else {
				batch = append(batch[:0], patterns[index].drawRead())
			}
			for _, next := range batch {
				next.scheduledAt, next.volumeIndex, next.measured = arrival, int32(index), arrival >= config.Warmup
				if !yield(next) {
					return
				}
			}
		}
	}
}

// ScheduledWrite is a write of a workload.
type ScheduledWrite struct {
	// Time counts from the start of the warm-up.
	Time                time.Duration
	VolumeIndex, Length int
	IsCommit            bool
}

// GenerateWrites yields the writes of a valid config in time order.
func GenerateWrites(config Config) iter.Seq[ScheduledWrite] {
	return func(yield func(ScheduledWrite) bool) {
		for next := range generateSchedule(config) {
			write := ScheduledWrite{next.scheduledAt, int(next.volumeIndex), int(next.length) * block.Size, next.class == classCommit}
			if next.class != classRead && !yield(write) {
				return
			}
		}
	}
}

// drawArrival returns the arrival after previous, for a rate that is constant between the edges of bursts and phases.
func drawArrival(config Config, random *rand.Rand, previous time.Duration) time.Duration {
	for {
		rate := config.WriteRate * (1 + config.ReadRatio)
		edge := previous.Truncate(config.BurstPeriod) + config.BurstPeriod - config.BurstLength
		if previous >= edge {
			rate, edge = rate*config.BurstFactor, edge+config.BurstLength
		}
		factor, phaseEnd := config.findPhase(previous)
		rate, edge = rate*factor, min(edge, phaseEnd)
		if arrival := previous + time.Duration(random.ExpFloat64()/rate*float64(time.Second)); arrival < edge {
			return arrival
		}
		previous = edge // The exponential distribution is memoryless.
	}
}

// pattern chooses the offsets and lengths of one volume's requests.
type pattern struct {
	shape      Shape
	random     *rand.Rand
	zipf       *rand.Zipf
	blockCount block.Index

	logPosition, bulkPosition, readPosition block.Index
	dirtyPageCount                          int
}

func (c Config) getShape(volumeIndex int) Shape { return c.Shapes[volumeIndex%len(c.Shapes)] }

func newPatterns(config Config, random *rand.Rand) (patterns []pattern, cumulativeWeights []float64) {
	zipf := rand.NewZipf(random, zipfExponent, 1, uint64(config.getBlockCount()-1))
	var totalWeight float64
	for index := range config.VolumeCount {
		weight := 1 / float64(index+1)
		if config.getShape(index) == ShapeIdle {
			weight *= idleWeight
		}
		totalWeight += weight
		cumulativeWeights = append(cumulativeWeights, totalWeight)
		patterns = append(patterns, pattern{
			shape: config.getShape(index), random: random, zipf: zipf, blockCount: config.getBlockCount(),
			dirtyPageCount: random.IntN(checkpointPageCount), // The mean rate holds from the start.
		})
	}
	return patterns, cumulativeWeights
}

// appendWrites handles one arrival. A database defers its pages until a checkpoint is full,
// so the mean is one write per arrival.
func (p *pattern) appendWrites(batch []operation) []operation {
	logLength := p.blockCount / logDivisor
	switch p.shape {
	case ShapeDatabase:
		if p.random.Float64() >= databaseCommitShare {
			return p.appendCheckpoint(batch)
		}
		p.logPosition += block.Index(p.random.IntN(2)) // Half of the commits rewrite the last block.
	case ShapeQueue:
		if p.random.IntN(queueWritesPerBulk) == 0 {
			p.bulkPosition++
			return append(batch, p.locateInData(classBulk, p.bulkPosition, queueBulkLength))
		}
		p.logPosition++
	default:
		return append(batch, operation{class: classCommit, first: p.drawSkewedPosition() % p.blockCount, length: 1})
	}
	return append(batch, operation{class: classCommit, first: p.logPosition % logLength, length: 1})
}

func (p *pattern) appendCheckpoint(batch []operation) []operation {
	if p.dirtyPageCount++; p.dirtyPageCount < checkpointPageCount {
		return batch
	}
	for ; p.dirtyPageCount > 0; p.dirtyPageCount-- {
		length := block.Index(2)
		if p.dirtyPageCount%4 == 0 {
			length = 4
		}
		batch = append(batch, p.locateInData(classBulk, p.drawSkewedPosition(), length))
	}
	return batch
}

// drawRead chooses half of the random reads uniformly, since applications cache their hottest pages.
func (p *pattern) drawRead() operation {
	if p.shape == ShapeQueue {
		p.readPosition++
		return p.locateInData(classRead, p.readPosition, queueReadLength)
	}
	position := block.Index(p.random.Uint64())
	if p.random.IntN(2) == 0 {
		position = p.drawSkewedPosition()
	}
	if p.shape == ShapeDatabase {
		return p.locateInData(classRead, position, 2)
	}
	return operation{class: classRead, first: position % p.blockCount, length: 1}
}

// drawSkewedPosition returns a Zipf-distributed position; popular ones are not adjacent.
func (p *pattern) drawSkewedPosition() block.Index {
	return block.Index(p.zipf.Uint64() * scatterPrime)
}

// locateInData maps position cyclically to a unit of length blocks in the region after the log.
func (p *pattern) locateInData(kind class, position, length block.Index) operation {
	logLength := p.blockCount / logDivisor
	unitCount := (p.blockCount - logLength) / length
	return operation{class: kind, first: logLength + position%unitCount*length, length: int32(length)}
}
