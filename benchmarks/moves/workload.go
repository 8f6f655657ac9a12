package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

// The first MiB of a volume is a circular log, the rest of its first half holds the working set, and the second half is cold.
const (
	logBytes  = 1 << 20
	pageBytes = 16 << 10
	// thinkTime separates the requests of one client, so that 0.7% of misses over 30 ms cost 10% of the throughput.
	thinkTime       = 2 * time.Millisecond
	scannerCount    = 8
	scanRequestSize = 64 << 10
	// scatterPrime spreads the ranks of the working set over its region.
	scatterPrime = 2654435761
)

// workload verifies every read against the content that the source has written.
type workload struct {
	options
	volumeName string
	export     *nbd.Client
	readCount  atomic.Uint64
	isHydrated atomic.Bool
	// slowHotReadCount counts the reads of the working set that took a round trip or more.
	slowHotReadCount atomic.Uint64
}

func connectToCluster(o options, name string) (*client.Client, error) {
	configuration, err := config.LoadClient(o.configPath)
	if err != nil {
		return nil, err
	}
	cluster, err := configuration.SelectCluster(name)
	if err != nil {
		return nil, err
	}
	return client.New(cluster)
}

func attachWorkload(ctx context.Context, o options, cluster *client.Client, volumeIndex int) (*workload, error) {
	w := &workload{options: o, volumeName: o.getVolumeName(volumeIndex)}
	attachment, err := cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: w.volumeName, Node: o.node})
	if err == nil {
		w.export, err = nbd.Dial(ctx, attachment.NbdUri)
	}
	return w, err
}

func generateBlock(buffer []byte, volumeName string, number uint64) {
	seed := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte(volumeName), number))
	_, _ = rand.NewChaCha8(seed).Read(buffer) // It never fails.
}

func (w *workload) generateContent(offset block.Offset, length int) []byte {
	content, index := make([]byte, length), offset.Index()
	for buffer := range slices.Chunk(content, block.Size) {
		number := uint64(index)
		if w.isSynthetic {
			number = w.getSyntheticNumber(index)
		}
		generateBlock(buffer, w.volumeName, number)
		index++
	}
	return content
}

func (w *workload) readRange(ctx context.Context, offset block.Offset, length int) (latency time.Duration, err error) {
	actual, start := make([]byte, length), time.Now()
	// A canceled request would close the connection under the other clients.
	if err := w.export.Read(context.WithoutCancel(ctx), offset, actual); err != nil {
		return 0, err
	}
	latency = time.Since(start)
	if !bytes.Equal(actual, w.generateContent(offset, length)) {
		return 0, fmt.Errorf("the %d bytes at offset %d of %s are wrong", length, offset, w.volumeName)
	}
	return latency, nil
}

func (w *workload) readHotPage(ctx context.Context, rank uint64) error {
	page := rank * scatterPrime % ((w.sizeBytes/2 - logBytes) / pageBytes)
	latency, err := w.readRange(ctx, block.Offset(logBytes+page*pageBytes), pageBytes)
	if w.readCount.Add(1); latency >= w.roundTrip {
		w.slowHotReadCount.Add(1)
	}
	return err
}

// runReaders sends half of the reads to an eighth of the working set, until ctx ends.
func (w *workload) runReaders(ctx context.Context) error {
	return runConcurrently(uint64(w.readerCount), w.readerCount, func(uint64) error {
		for retry.Sleep(ctx, thinkTime) == nil {
			draw := rand.Float64()
			if err := w.readHotPage(ctx, uint64(draw*draw*draw*float64(w.hotBytes/pageBytes))); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *workload) writeLogBlock(ctx context.Context, position uint64) error {
	content := make([]byte, block.Size)
	generateBlock(content, "log", rand.Uint64())
	return w.export.Write(context.WithoutCancel(ctx), block.Offset(position*block.Size%logBytes), content)
}

// runLogWriter returns the time of its last acknowledged write.
func (w *workload) runLogWriter(ctx context.Context, recordLatency func(time.Duration)) (lastWrite time.Time, err error) {
	for position := uint64(0); retry.Sleep(ctx, thinkTime) == nil; position++ {
		start := time.Now()
		if err := w.writeLogBlock(ctx, position); err != nil {
			return lastWrite, err
		}
		lastWrite = time.Now()
		recordLatency(lastWrite.Sub(start))
	}
	return lastWrite, nil
}

// runScanners reads the end of the volume sequentially with several clients at once.
func (w *workload) runScanners(ctx context.Context) error {
	return runConcurrently(scannerCount, scannerCount, func(uint64) error {
		for offset := w.sizeBytes - w.hotBytes; offset+scanRequestSize <= w.sizeBytes; offset += scanRequestSize {
			if _, err := w.readRange(ctx, block.Offset(offset), scanRequestSize); err != nil {
				return err
			}
		}
		return nil
	})
}

func runConcurrently(count uint64, limit int, run func(index uint64) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
