package volume_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// A slot is not aligned to blocks, so each write has partial and whole blocks.
const (
	slotBytes = 2*block.Size + 520
	slotCount = 16
	loadDepth = 8
)

// counterLoad writes the numbers 1, 2, ... in order, each filling slot number%slotCount.
// The content of the volume thus identifies a prefix of the writes.
type counterLoad struct {
	fixture              *fixture
	issued, acknowledged atomic.Uint64
	failure              atomic.Pointer[error]
	isStopping           atomic.Bool
	tasks                sync.WaitGroup
}

// prefixBounds is an instant with the writes that its state must and may contain.
type prefixBounds struct {
	instant              volume.Instant
	acknowledged, issued uint64
}

func startCounterLoad(target disk, last uint64) *counterLoad {
	load := &counterLoad{fixture: target.fixture}
	load.issued.Store(last)
	load.acknowledged.Store(last)
	slots := make(chan struct{}, loadDepth)
	load.tasks.Go(func() {
		for !load.isStopping.Load() && load.failure.Load() == nil {
			slots <- struct{}{}
			number := load.issued.Add(1)
			load.tasks.Add(1)
			target.StartWrite(nil, block.Offset(number%slotCount*slotBytes), encodeSlot(number), func(err error) {
				if err != nil {
					load.failure.Store(&err)
				} else {
					load.acknowledged.Store(number)
				}
				<-slots
				load.tasks.Done()
			})
			target.Dispatch()
			if number%loadDepth == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	})
	return load
}

func encodeSlot(number uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, number), slotBytes/8)
}

// stopWrites returns the error of a failed write, if there was one.
func (l *counterLoad) stopWrites() error {
	l.isStopping.Store(true)
	l.tasks.Wait()
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (l *counterLoad) waitForWrites(count uint64) {
	target := l.issued.Load() + count
	l.fixture.waitUntil("writes complete", func() bool {
		if failure := l.failure.Load(); failure != nil {
			require.NoError(l.fixture.t, *failure)
		}
		return l.acknowledged.Load() >= target
	})
}

func (l *counterLoad) sampleBounds() prefixBounds {
	return prefixBounds{acknowledged: l.acknowledged.Load(), instant: l.fixture.readInstant(), issued: l.issued.Load()}
}

// checkPrefix returns the length of the prefix of writes that content is the result of.
func (b prefixBounds) checkPrefix(content []byte) (uint64, error) {
	var last uint64
	for slot := range slotCount {
		last = max(last, binary.LittleEndian.Uint64(content[slot*slotBytes:]))
	}
	if last < b.acknowledged || last > b.issued {
		return 0, fmt.Errorf("last write is %d, expected %d to %d", last, b.acknowledged, b.issued)
	}
	expected := make([]byte, len(content))
	for number := last; number > 0 && number+slotCount > last; number-- {
		copy(expected[number%slotCount*slotBytes:], encodeSlot(number))
	}
	if !bytes.Equal(expected, content) {
		return 0, fmt.Errorf("content is not the result of writes 1 to %d", last)
	}
	return last, nil
}

func (b prefixBounds) requirePrefix(t require.TestingT, content []byte) uint64 {
	last, err := b.checkPrefix(content)
	require.NoError(t, err)
	return last
}

// requireCurrentPrefix checks that read returns an atomic state between its start and its end.
func (l *counterLoad) requireCurrentPrefix(read func() []byte) {
	bounds := l.sampleBounds()
	content := read()
	bounds.issued = l.issued.Load()
	bounds.requirePrefix(l.fixture.t, content)
}

func TestInstantsAreExactPrefixes(t *testing.T) {
	for _, clockError := range []time.Duration{0, 300 * time.Microsecond, -300 * time.Microsecond, 15 * time.Millisecond, -15 * time.Millisecond} {
		t.Run(fmt.Sprint("clock error ", clockError), func(t *testing.T) {
			f := newFixture(t, volumetest.Options{Limits: smallLimits, ClockErrors: []time.Duration{clockError, 0, 0, 0, -clockError}})
			source := f.createDisk("source")
			load := startCounterLoad(source, 0)
			var samples []prefixBounds
			for index := range 8 {
				load.waitForWrites(10)
				load.requireCurrentPrefix(source.readAll)
				load.requireCurrentPrefix(source.readAll)
				bounds, name := load.sampleBounds(), fmt.Sprint("clone-", index)
				_, err := f.manager.Clone(f.ctx, volume.CloneRequest{Source: "source", Name: name, At: bounds.instant})
				require.NoError(t, err)
				bounds.requirePrefix(t, f.attachVolume(name, 1).readAll())
				samples = append(samples, bounds)
			}
			for _, bounds := range append([]prefixBounds{load.sampleBounds()}, samples...) {
				f.restoreVolume("source", bounds.instant)
				bounds.requirePrefix(t, f.attachVolume("source", 2).readAll())
			}
			f.waitUntil("the fenced writer fails a write", func() bool { return load.failure.Load() != nil })
			require.Error(t, load.stopWrites())
		})
	}
}

func TestPrefixesSurviveFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFixture(t, volumetest.Options{Limits: smallLimits, ClockErrors: []time.Duration{time.Millisecond, -time.Millisecond}})
			random := rand.New(rand.NewPCG(seed, 0))
			writerIndex, target := 0, f.createDisk("data")
			load := startCounterLoad(target, 0)
			var samples []prefixBounds
			for range 6 {
				load.waitForWrites(uint64(1 + random.IntN(50)))
				samples = append(samples, load.sampleBounds())
				f.IsolateNode(writerIndex)
				if random.IntN(3) > 0 {
					load.requireCurrentPrefix(func() []byte { return f.readAt("data", volume.Instant{}) })
				}
				f.collectGarbage()
				samples = append(samples, load.sampleBounds())
				if random.IntN(2) == 0 {
					f.Heal()
					load.requireCurrentPrefix(target.readAll)
					load.requireCurrentPrefix(target.readAll)
					continue
				}
				writerIndex = (writerIndex + 1) % 4
				previous := target
				target = f.attachVolume("data", writerIndex)
				f.Heal()
				previous.requireFenced()
				require.Error(t, load.stopWrites())
				load = startCounterLoad(target, load.sampleBounds().requirePrefix(t, target.readAll()))
			}
			require.NoError(t, load.stopWrites())
			for _, bounds := range samples {
				bounds.requirePrefix(t, f.readAt("data", bounds.instant))
			}
		})
	}
}
