// Command bulkfloor measures the commit latency that one disk allows beside a bulk writer. It issues the disk writes
// of five nodes in the row bulk of benchmarks/peak, without a socket, a hash or an index. journal/bulk-window.md has the results.
//
//	go run ./experiments/bulkfloor --dir /var/tmp --write-kib 624,128
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	flag "github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	nodeCount, copyCount = 5, 3
	commitRate           = 200
	// packBytesPerMiB is one node's share of three copies of 1 MiB, with their headers.
	packBytesPerMiB = 624 << 10
	fileSize        = 64 << 20
	turnDuration    = 250 * time.Millisecond
	allWindows      = -1
)

type options struct {
	directory, layout string
	rate              int
	writeSizes        []int
	duration, window  time.Duration
}

type sampleKey struct{ windowIndex, writeKiB int }

type samples struct{ commits, bulkWrites bench.Histogram }

type results struct {
	*options
	startTime time.Time
	mutex     sync.Mutex
	samples   map[sampleKey]*samples
}

// cyclicFile is written sequentially. At fileSize, the layout overwrite continues at its start, and the others in a new file.
type cyclicFile struct {
	*os.File
	directory, layout string
	offset            int64
}

func main() {
	var o options
	flag.StringVar(&o.directory, "dir", os.TempDir(), "directory on the disk under test")
	flag.StringVar(&o.layout, "layout", "append", "how packs get their space: append, preallocate or overwrite")
	flag.IntVar(&o.rate, "rate", 100, "highest rate of the bulk writer in MiB/s; 0 measures the commits alone")
	flag.IntSliceVar(&o.writeSizes, "write-kib", []int{packBytesPerMiB >> 10}, "sizes of a pack write, multiples of 4, which take turns")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of the run")
	flag.DurationVar(&o.window, "window", 5*time.Second, "interval of each output line")
	flag.Parse()
	if err := o.measureFloor(); err != nil {
		log.Fatal(err)
	}
}

func (o *options) measureFloor() (err error) {
	directory, err := os.MkdirTemp(o.directory, "bulkfloor-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	data := fileio.GetDirectBuffer(1 << 20).Bytes
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	logs, err := createFiles(directory, "overwrite", copyCount, data)
	if err != nil {
		return err
	}
	packs, err := createFiles(directory, o.layout, nodeCount, data)
	if err != nil {
		return err
	}
	var group errgroup.Group
	r := &results{options: o, startTime: time.Now(), samples: map[sampleKey]*samples{}}
	group.Go(func() error {
		return o.runAtRate(r.startTime, o.rate, func(time.Time) error {
			startTime := time.Now()
			err := writeAll(packs, data[:packBytesPerMiB], r.getKey(startTime).writeKiB<<10)
			r.addSample(startTime, func(s *samples) *bench.Histogram { return &s.bulkWrites })
			return err
		})
	})
	group.Go(func() error {
		return o.runAtRate(r.startTime, commitRate, func(scheduledTime time.Time) error {
			err := writeAll(logs, data[:fileio.Alignment], fileio.Alignment)
			r.addSample(scheduledTime, func(s *samples) *bench.Histogram { return &s.commits })
			return err
		})
	})
	err = group.Wait()
	r.printTable()
	return err
}

func (r *results) getKey(now time.Time) sampleKey {
	elapsed := now.Sub(r.startTime)
	return sampleKey{int(elapsed / r.window), r.writeSizes[int(elapsed/turnDuration)%len(r.writeSizes)]}
}

// addSample records the time since startTime in its window and in the total.
func (r *results) addSample(startTime time.Time, selectHistogram func(*samples) *bench.Histogram) {
	latency, key := time.Since(startTime), r.getKey(startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range []sampleKey{key, {allWindows, key.writeKiB}} {
		if r.samples[key] == nil {
			r.samples[key] = new(samples)
		}
		selectHistogram(r.samples[key]).RecordLatency(latency)
	}
}

func (r *results) printTable() {
	fmt.Printf("Per window, and last in total, for writes of %v KiB: p50 of 1 MiB; p50, p99 and maximum of a commit, in ms\n", r.writeSizes)
	printRow := func(windowIndex int) {
		for _, writeKiB := range r.writeSizes {
			s := cmp.Or(r.samples[sampleKey{windowIndex, writeKiB}], new(samples))
			commits := s.commits.ComputePercentiles()
			fmt.Printf("| %.1f; %.2f %.1f %.0f ", float64(s.bulkWrites.ComputePercentiles().P50)/1000, float64(commits.P50)/1000, float64(commits.P99)/1000, float64(commits.Max)/1000)
		}
		fmt.Println()
	}
	for windowIndex := range int(r.duration / r.window) {
		printRow(windowIndex)
	}
	printRow(allWindows)
}

// runAtRate calls run at a random time within each of rate intervals per second, or at once if it is late.
func (o *options) runAtRate(startTime time.Time, rate int, run func(scheduledTime time.Time) error) (err error) {
	pacer, err := bench.NewPacer(context.Background())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pacer.Close()) }()
	for index := 0.0; index < float64(rate)*o.duration.Seconds() && time.Since(startTime) < o.duration && err == nil; index++ {
		scheduledTime := startTime.Add(time.Duration((index + rand.Float64()/2) / float64(rate) * float64(time.Second)))
		if err = pacer.SleepUntil(scheduledTime); err == nil {
			err = run(scheduledTime)
		}
	}
	return err
}

func createFiles(directory, layout string, count int, data []byte) (files []*cyclicFile, err error) {
	for len(files) < count && err == nil {
		f := &cyclicFile{directory: directory, layout: layout}
		files, err = append(files, f), f.createFile()
		for layout == "overwrite" && f.offset < fileSize && err == nil {
			err = f.writeSynced(data, len(data))
		}
	}
	return files, err
}

func (f *cyclicFile) createFile() (err error) {
	path := filepath.Join(f.directory, fmt.Sprint(rand.Uint64()))
	if f.File, err = os.OpenFile(path, os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600); err == nil && f.layout == "preallocate" {
		err = unix.Fallocate(int(f.Fd()), 0, 0, fileSize)
	}
	return err
}

// writeAll writes and syncs data in all files concurrently.
func writeAll(files []*cyclicFile, data []byte, writeSize int) error {
	var group sync.WaitGroup
	errs := make([]error, len(files))
	for index, f := range files {
		group.Go(func() { errs[index] = f.writeSynced(data, writeSize) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (f *cyclicFile) writeSynced(data []byte, writeSize int) error {
	if f.offset+int64(len(data)) > fileSize {
		if f.offset = 0; f.layout != "overwrite" {
			if err := errors.Join(f.Close(), f.createFile()); err != nil {
				return err
			}
		}
	}
	for len(data) > 0 {
		length, err := f.WriteAt(data[:min(writeSize, len(data))], f.offset)
		if err != nil {
			return err
		}
		data, f.offset = data[length:], f.offset+int64(length)
	}
	return unix.Fdatasync(int(f.Fd()))
}
