package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const (
	// pacedBatchCount is the length of a paced phase: 10 s.
	pacedBatchCount = 100
	// hotBlockCount is the working set of the warm lookups. Its pages fit the default cache.
	hotBlockCount = 256
)

// measurement collects named samples at one size of the history.
type measurement struct {
	*volume
	selectBlock func() uint64
	// referenceModel is the model after referenceCount entries.
	referenceModel []byte
	referenceCount uint64

	mutex   sync.Mutex
	samples map[string][]float64
}

// countingBlocks counts the requests and the pages that an operation reads.
type countingBlocks struct {
	*pageFile
	requestCount, pageCount int
}

func (c *countingBlocks) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(int, []byte)) error {
	c.requestCount++
	c.pageCount += len(hashes)
	return c.pageFile.GetMany(ctx, hashes, options, deliver)
}

// measureIndex prints the costs of all operations while the volume takes 100,000 writes/s in real time.
func (v *volume) measureIndex(ctx context.Context, selectBlock func() uint64) error {
	m := &measurement{
		volume: v, selectBlock: selectBlock, samples: map[string][]float64{},
		referenceModel: slices.Clone(v.model), referenceCount: v.entryCount.Load(),
	}
	cpuBefore := readCPUTime()
	if err := m.writePaced(ctx); err != nil {
		return err
	}
	m.addDuration("CPU per entry", (readCPUTime()-cpuBefore)/(pacedBatchCount*batchSize))
	for _, operation := range []func(context.Context) error{m.measureWarmLookups, m.measureColdOperations} {
		if err := m.repeatDuringWrites(ctx, operation); err != nil {
			return err
		}
	}
	m.printSamples()
	return m.verifyViews(ctx)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (m *measurement) addSample(name string, value float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples[name] = append(m.samples[name], value)
}

func (m *measurement) addDuration(name string, duration time.Duration) {
	m.addSample(name+", µs", float64(duration)/float64(time.Microsecond))
}

func (m *measurement) printSamples() {
	count := m.entryCount.Load()
	fmt.Printf("== %d entries written, %d retained\n", count-m.fillCount, count-m.getHorizon(count))
	for _, name := range slices.Sorted(maps.Keys(m.samples)) {
		values := slices.Sorted(slices.Values(m.samples[name]))
		fmt.Printf("%-28s n %-8d p50 %-10.2f p99 %-10.2f max %.2f\n",
			name, len(values), values[len(values)/2], values[len(values)*99/100], values[len(values)-1])
	}
}

// writePaced publishes on an open-loop schedule, and never waits for a merge.
func (m *measurement) writePaced(ctx context.Context) error {
	start := time.Now()
	for i := range pacedBatchCount {
		scheduled := start.Add(time.Duration(i*batchSize) * entryInterval)
		delay := max(0, time.Since(scheduled))
		time.Sleep(time.Until(scheduled))
		duration, err := m.publishBatch(ctx, m.selectBlock)
		if err != nil {
			return err
		}
		m.addDuration("publish", delay+duration)
	}
	return nil
}

func (m *measurement) repeatDuringWrites(ctx context.Context, operation func(context.Context) error) error {
	var isFinished atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer isFinished.Store(true)
		return m.writePaced(ctx)
	})
	group.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			err = operation(ctx)
		}
		return err
	})
	return group.Wait()
}

// measureWarmLookups reads a fixed set of blocks through the writer's own index.
func (m *measurement) measureWarmLookups(ctx context.Context) error {
	random, hashes := rand.New(rand.NewPCG(2, 2)), make([]block.Hash, 1)
	for range hotBlockCount {
		target := block.Index(random.Uint64N(m.blockCount))
		start := time.Now()
		if err := m.index.GetView().Lookup(ctx, target, hashes); err != nil {
			return err
		}
		m.addDuration("warm lookup", time.Since(start))
	}
	return nil
}

// measureColdOperations opens the current root with an empty cache, and runs each operation once.
func (m *measurement) measureColdOperations(ctx context.Context) error {
	m.catalogMutex.Lock()
	root, count := m.index.GetRoot(), m.entryCount.Load()
	m.catalogMutex.Unlock()
	horizon, blocks := m.getHorizon(count), &countingBlocks{pageFile: m.pages}
	var index *timeindex.Index
	for _, operation := range []struct {
		name string
		run  func() error
	}{
		{"open", func() (err error) {
			index, err = timeindex.NewStore(timeindex.Config{CacheBytes: 1}).Open(ctx, blocks, root)
			return err
		}},
		{"restore", func() error {
			view, err := index.GetViewAt(ctx, getEntryTime(horizon+rand.Uint64N(count-horizon)))
			if err == nil {
				_, err = index.Prepare(ctx, timeindex.Change{RestoreTo: view})
			}
			return err
		}},
		{"trim", func() error {
			_, err := index.Prepare(ctx, timeindex.Change{TrimBefore: getEntryTime(horizon + 1 + rand.Uint64N(trimInterval))})
			return err
		}},
		{"history", func() error {
			from, to := getEntryTime(horizon), getEntryTime(count)
			_, err := index.ReadHistory(ctx, from, to, to.Sub(from)/100)
			return err
		}},
	} {
		if err := m.measureOperation(operation.name, blocks, operation.run); err != nil {
			return err
		}
	}
	for range 100 {
		err := m.measureOperation("cold lookup", blocks, func() error {
			return index.GetView().Lookup(ctx, block.Index(rand.Uint64N(m.blockCount)), make([]block.Hash, 1))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *measurement) measureOperation(name string, blocks *countingBlocks, run func() error) error {
	blocks.requestCount, blocks.pageCount = 0, 0
	start := time.Now()
	err := run()
	m.addDuration(name, time.Since(start))
	m.addSample(name+", requests", float64(blocks.requestCount))
	m.addSample(name+", pages", float64(blocks.pageCount))
	return err
}

// verifyViews compares the newest state, and that at the start of the measurement, with the model.
func (m *measurement) verifyViews(ctx context.Context) error {
	hashes := make([]block.Hash, 1)
	for count, model := range map[uint64][]byte{m.referenceCount: m.referenceModel, m.entryCount.Load(): m.model} {
		view, err := m.index.GetViewAt(ctx, getEntryTime(count))
		if err != nil {
			return err
		}
		for range 20_000 {
			i := rand.IntN(len(model))
			if err := view.Lookup(ctx, block.Index(i*modelStride), hashes); err != nil {
				return err
			}
			if expected := makeHash(model[i]); hashes[0] != expected {
				return fmt.Errorf("block %d after %d entries has hash %s, expected %s", i*modelStride, count, hashes[0], expected)
			}
		}
	}
	return nil
}
