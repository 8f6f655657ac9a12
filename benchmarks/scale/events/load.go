package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	blocksPerWrite  = 256
	fillDepth       = 8
	probeBlockCount = 1 << 16
)

// fillBlock makes a block that is distinct for each tag and index, and compresses to a few bytes. The rest of data must be zero.
func fillBlock(data []byte, tag, index uint64) {
	binary.BigEndian.PutUint64(data, tag)
	binary.BigEndian.PutUint64(data[8:], index+1)
}

// fillVolumeBlock is fillBlock, with the rest of the block derived from its start if --incompressible is set.
func (o *options) fillVolumeBlock(data []byte, tag, index uint64) {
	const headerSize = 16
	if fillBlock(data, tag, index); o.isIncompressible {
		var seed [32]byte
		copy(seed[:], data[:headerSize])
		_, _ = rand.NewChaCha8(seed).Read(data[headerSize:block.Size]) // It never fails.
	}
}

// writeBlocks writes the first blockCount blocks, a multiple of blocksPerWrite.
func (o *options) writeBlocks(ctx context.Context, export *nbd.Client, tag, blockCount uint64) error {
	var writers errgroup.Group
	for writer := range uint64(fillDepth) {
		writers.Go(func() (err error) {
			data := make([]byte, blocksPerWrite*block.Size)
			for first := writer * blocksPerWrite; first < blockCount && err == nil; first += fillDepth * blocksPerWrite {
				for index := range uint64(blocksPerWrite) {
					o.fillVolumeBlock(data[index*block.Size:], tag, first+index)
				}
				err = export.Write(ctx, block.Offset(first*block.Size), data)
			}
			return err
		})
	}
	return writers.Wait()
}

// checkBlocks compares readCount random blocks with those of writeBlocks.
func (o *options) checkBlocks(ctx context.Context, export *nbd.Client, tag, blockCount uint64, readCount int) (latencies bench.Histogram, err error) {
	actual, expected := make([]byte, block.Size), make([]byte, block.Size)
	for range readCount {
		index, startTime := rand.Uint64N(blockCount), time.Now()
		if err := export.Read(ctx, block.Offset(index*block.Size), actual); err != nil {
			return latencies, err
		}
		latencies.RecordLatency(time.Since(startTime))
		if o.fillVolumeBlock(expected, tag, index); !bytes.Equal(actual, expected) {
			return latencies, fmt.Errorf("block %d starts with %x, expected %x", index, actual[:16], expected[:16])
		}
	}
	return latencies, nil
}

// probeSet sends open-loop commits to volumes, and reconnects after the restart of their node.
type probeSet struct {
	rate float64
	uris []string

	mutex      sync.Mutex
	latencies  bench.Histogram
	errorCount int
}

func (p *probeSet) resetResults() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latencies, p.errorCount = bench.Histogram{}, 0
}

func (p *probeSet) getResults() (latencies bench.Percentiles, errorCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latencies.ComputePercentiles(), p.errorCount
}

func (p *probeSet) startProbes(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	for _, uri := range p.uris {
		probes.Go(func() {
			for ctx.Err() == nil {
				if p.sendCommits(ctx, uri) != nil {
					_ = retry.Sleep(ctx, pollInterval)
				}
			}
		})
	}
	return func() {
		cancel()
		probes.Wait()
	}
}

// sendCommits returns after the first error, once no write is in flight.
func (p *probeSet) sendCommits(ctx context.Context, uri string) error {
	export, err := nbd.Dial(ctx, uri)
	if err != nil {
		return err
	}
	var writes sync.WaitGroup
	defer writes.Wait()
	defer func() { _ = export.Close() }() // It fails the writes in flight.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pacer, err := bench.NewPacer(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = pacer.Close() }()
	for dueTime := time.Now(); ctx.Err() == nil; dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / p.rate * float64(time.Second))) {
		if err := pacer.SleepUntil(dueTime); err != nil {
			return err
		}
		data, scheduledTime := make([]byte, block.Size), dueTime
		fillBlock(data, rand.Uint64(), 0)
		writes.Add(1)
		export.StartWrite(block.Offset(rand.Uint64N(probeBlockCount)*block.Size), data, func(err error) {
			defer writes.Done()
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.latencies.RecordLatency(time.Since(scheduledTime)); err != nil {
				p.errorCount++
				cancel()
			}
		})
	}
	return ctx.Err()
}
