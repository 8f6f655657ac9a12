// Command diskreplay measures the commit latency that one disk allows under the load of varve bench. It replays the
// writes as group commits, without a socket, a network or an index, and alternates several layouts of the log in short
// turns. journal/commit-latency.md has the results.
//
//	go run ./experiments/diskreplay -dir /var/tmp -load 5
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	nodeCount     = 5
	fileSize      = 64 << 20
	maxGroupBytes = 1 << 20
	// A write is bulk if it makes its volume's unacknowledged bytes exceed maxCommitBytes.
	maxCommitBytes    = 64 << 10
	destageWriteBytes = 256 << 10
	turnDuration      = 300 * time.Millisecond
)

type layout struct {
	name string
	// logCount is the number of nodes that hold logs.
	logCount int
	// isCoded stores a third of each bulk write on all five nodes.
	isCoded, skipsBulk, hasOneLane, destages bool
}

var layouts = []layout{
	{name: "three of five logs", logCount: nodeCount},
	{name: "with destage", logCount: nodeCount, destages: true},
	{name: "commits only", logCount: nodeCount, skipsBulk: true},
	{name: "no bulk lane", logCount: nodeCount, hasOneLane: true},
	{name: "three logs", logCount: 3},
	{name: "coded bulk", logCount: nodeCount, isCoded: true},
}

type write struct {
	bench.ScheduledWrite
	layoutIndex, missingCount int
}

type volume struct {
	pending     []*write
	queuedBytes int
}

type logCopy struct {
	write     *write
	byteCount int
}

// lane has one group in flight.
type lane struct {
	file   vfs.File
	offset int
	queue  []logCopy
	isBusy bool
}

// replay is guarded by mutex.
type replay struct {
	mutex                   sync.Mutex
	startTime               time.Time
	data                    []byte
	small, bulk, pool       [nodeCount]lane
	volumes                 []volume
	latencies               [][]time.Duration
	undestagedBytes         int
	destageCount, copyCount int
}

func main() {
	directory := flag.String("dir", os.TempDir(), "directory on the disk under test")
	load := flag.Float64("load", 5, "multiple of the mean load of five nodes")
	duration := flag.Duration("duration", 30*time.Second, "length of the run")
	flag.Parse()
	if err := runReplay(*directory, *load, *duration); err != nil {
		log.Fatal(err)
	}
}

func runReplay(parent string, load float64, duration time.Duration) (err error) {
	config := bench.Config{
		VolumeCount: nodeCount * bench.VolumesPerNode, VolumeSize: 16 << 20, Shapes: bench.DefaultShapes, Duration: duration,
		WriteRate: load * nodeCount * bench.WriteRatePerNode, BurstFactor: 1, BurstPeriod: time.Second, BurstLength: time.Second,
	}
	if err := config.Validate(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(parent, "diskreplay-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	r := &replay{data: fileio.AllocateAligned(maxGroupBytes), volumes: make([]volume, config.VolumeCount), latencies: make([][]time.Duration, len(layouts))}
	_, _ = rand.NewChaCha8([32]byte{}).Read(r.data) // It never fails.
	for node := range nodeCount {
		for index, created := range []*lane{&r.small[node], &r.bulk[node], &r.pool[node]} {
			if created.file, err = r.createFile(filepath.Join(directory, fmt.Sprint(node, "-", index))); err != nil {
				return err
			}
		}
	}
	r.startTime = time.Now()
	// A spinning thread delays the kernel worker that completes a synced write, which raised p99 to over 4 ms.
	pacer, err := bench.NewPacer(context.Background())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pacer.Close()) }()
	for scheduled := range bench.GenerateWrites(config) {
		if err := pacer.SleepUntil(r.startTime.Add(scheduled.Time)); err != nil {
			return err
		}
		poller.NoteRequest(false)
		scheduled.Time = time.Since(r.startTime) // The wake-up is not the disk's latency.
		r.startWrite(scheduled)
	}
	for !r.isIdle() {
		time.Sleep(time.Millisecond)
	}
	for index, latencies := range r.latencies {
		if slices.Sort(latencies); len(latencies) > 0 {
			fmt.Printf("%-20s p50 %5d µs, p99 %5d µs\n", layouts[index].name, latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds())
		}
	}
	return nil
}

func (r *replay) createFile(path string) (vfs.File, error) {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	for offset := 0; offset < fileSize && err == nil; offset += len(r.data) {
		_, err = file.Write(r.data)
	}
	return file, errors.Join(err, file.Sync())
}

func (r *replay) isIdle() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.copyCount == 0
}

func (r *replay) startWrite(scheduled bench.ScheduledWrite) {
	added := &write{ScheduledWrite: scheduled, layoutIndex: int(scheduled.Time/turnDuration) % len(layouts), missingCount: 3}
	current := layouts[added.layoutIndex]
	if current.skipsBulk && !added.IsCommit {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target, lanes, byteCount := &r.volumes[added.VolumeIndex], &r.small, added.Length
	target.pending, target.queuedBytes = append(target.pending, added), target.queuedBytes+added.Length
	if !added.IsCommit && target.queuedBytes > maxCommitBytes && !current.hasOneLane {
		if lanes = &r.bulk; current.isCoded {
			added.missingCount, byteCount = nodeCount, byteCount/3
		}
	}
	for index := range added.missingCount {
		r.enqueueCopy(&lanes[(added.VolumeIndex+index)%current.logCount], logCopy{added, byteCount})
	}
	if current.destages {
		for r.undestagedBytes += 3 * added.Length; r.undestagedBytes >= destageWriteBytes; r.undestagedBytes -= destageWriteBytes {
			r.destageCount++
			r.enqueueCopy(&r.pool[r.destageCount%nodeCount], logCopy{byteCount: destageWriteBytes})
		}
	}
}

func (r *replay) enqueueCopy(l *lane, added logCopy) {
	l.queue, r.copyCount = append(l.queue, added), r.copyCount+1
	r.startGroup(l)
}

func (r *replay) startGroup(l *lane) {
	if l.isBusy || len(l.queue) == 0 {
		return
	}
	count, length := 0, 0
	for ; count < len(l.queue) && length+l.queue[count].byteCount <= maxGroupBytes; count++ {
		length += l.queue[count].byteCount
	}
	if length = (length + fileio.Alignment - 1) &^ (fileio.Alignment - 1); l.offset+length > fileSize {
		l.offset = 0
	}
	group, offset := l.queue[:count], l.offset
	l.queue, l.offset, l.isBusy = l.queue[count:], offset+length, true
	if isStarted := fileio.StartSyncedWrite(l.file, r.data[:length], int64(offset), func(err error) { r.finishGroup(l, group, err) }); !isStarted {
		log.Fatal("the file system does not accept asynchronous writes")
	}
}

func (r *replay) finishGroup(l *lane, group []logCopy, err error) {
	if err != nil {
		log.Fatal(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.startTime)
	for _, stored := range group {
		if r.copyCount--; stored.write == nil {
			continue
		}
		stored.write.missingCount--
		for target := &r.volumes[stored.write.VolumeIndex]; len(target.pending) > 0 && target.pending[0].missingCount == 0; target.pending = target.pending[1:] {
			first := target.pending[0]
			if target.queuedBytes -= first.Length; first.IsCommit {
				r.latencies[first.layoutIndex] = append(r.latencies[first.layoutIndex], now-first.Time)
			}
		}
	}
	l.isBusy = false
	r.startGroup(l)
}
