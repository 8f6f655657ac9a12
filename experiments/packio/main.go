// Command packio compares ways to write packs by their CPU cost, their throughput,
// and the latency of a write log on the same disk. journal/pack-io.md has the results.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	packSize    = 256 << 20
	logInterval = time.Millisecond
)

var (
	directory    = flag.String("directory", ".", "directory for the temporary files")
	roundCount   = flag.Int("rounds", 8, "number of alternating rounds")
	duration     = flag.Duration("duration", 500*time.Millisecond, "time per strategy and round")
	commitSize   = flag.Int("commit-bytes", 1<<20, "bytes per sync of the pack")
	mibPerSecond = flag.Float64("rate", 120, "pack writes in MiB/s")
)

type strategy struct {
	name                                 string
	writeSize                            int
	isDirect, isPreallocated, isRecycled bool

	latencies, roundP99s []time.Duration
	cpuTime, elapsed     time.Duration
	writtenBytes         int64
}

func main() {
	flag.Parse()
	strategies := []*strategy{{name: "idle"}}
	for _, size := range []int{64 << 10, 256 << 10, *commitSize} {
		strategies = append(strategies,
			&strategy{name: "buffered", writeSize: size},
			&strategy{name: "direct", writeSize: size, isDirect: true},
			&strategy{name: "direct, preallocated", writeSize: size, isDirect: true, isPreallocated: true},
			&strategy{name: "direct, recycled", writeSize: size, isDirect: true, isRecycled: true})
	}
	if err := runRounds(strategies); err != nil {
		log.Fatal(err)
	}
	fmt.Println("strategy              write KiB   MiB/s  CPU µs/4KiB  log p50 µs  p99 of a round: min median max")
	for _, s := range strategies {
		fmt.Printf("%-22s %8d %7.0f %12.2f %11d %19d %6d %6d\n", s.name, s.writeSize>>10,
			float64(s.writtenBytes>>20)/s.elapsed.Seconds(), float64(s.cpuTime.Microseconds())/float64(max(s.writtenBytes>>12, 1)),
			getPercentile(s.latencies, 50).Microseconds(), slices.Min(s.roundP99s).Microseconds(),
			getPercentile(s.roundP99s, 50).Microseconds(), slices.Max(s.roundP99s).Microseconds())
	}
}

func getPercentile(values []time.Duration, percent int) time.Duration {
	slices.Sort(values)
	return values[len(values)*percent/100]
}

func runRounds(strategies []*strategy) (err error) {
	root, err := os.MkdirTemp(*directory, "packio")
	if err != nil {
		return err
	}
	// Files are removed at the end, because their discards would disturb the next strategy.
	defer func() { err = errors.Join(err, os.RemoveAll(root)) }()
	for round := range *roundCount + 1 {
		for i, s := range strategies {
			packName := fmt.Sprint(i, "-", round)
			if s.isRecycled {
				packName = fmt.Sprint(i)
			}
			if round == 0 { // This round only writes the files to recycle.
				if !s.isRecycled {
					continue
				}
				s = new(*s)
			}
			if err := s.runRound(filepath.Join(root, packName), filepath.Join(root, "log")); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *strategy) runRound(packPath, logPath string) error {
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	start := time.Now()
	var tasks errgroup.Group
	if s.writeSize > 0 {
		tasks.Go(func() error {
			defer cancel()
			return useFile(packPath, s.isDirect, func(file vfs.File) error { return s.writePack(ctx, file) })
		})
	}
	tasks.Go(func() error {
		return useFile(logPath, true, func(file vfs.File) error { return s.writeLog(ctx, file) })
	})
	err := tasks.Wait()
	s.elapsed += time.Since(start)
	return err
}

func useFile(path string, isDirect bool, use func(vfs.File) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if isDirect {
		err = fileio.EnableDirectIO(file)
	}
	if err == nil {
		err = use(file)
	}
	return errors.Join(err, file.Close())
}

// sleepUntil is more precise than time.Sleep.
func sleepUntil(deadline time.Time) {
	for time.Until(deadline) > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(deadline)))), nil) // The loop repeats an interrupted sleep.
	}
}

func readThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only on invalid arguments.
	return time.Duration(now.Nano())
}

// writeLog measures each overwrite and sync from its scheduled time.
func (s *strategy) writeLog(ctx context.Context, file vfs.File) error {
	page := fileio.AllocateAligned(fileio.Alignment)
	var latencies []time.Duration
	for scheduled := time.Now(); ctx.Err() == nil || len(latencies) == 0; scheduled = scheduled.Add(logInterval) {
		sleepUntil(scheduled)
		_, err := file.WriteAt(page, 0)
		if err := errors.Join(err, file.SyncData()); err != nil {
			return err
		}
		latencies = append(latencies, time.Since(scheduled))
	}
	s.latencies, s.roundP99s = append(s.latencies, latencies...), append(s.roundP99s, getPercentile(latencies, 99))
	return nil
}

func (s *strategy) writePack(ctx context.Context, file vfs.File) (err error) {
	buffer := fileio.AllocateAligned(s.writeSize)
	_, _ = rand.Read(buffer)
	start, startCPUTime := time.Now(), readThreadCPUTime()
	if s.isPreallocated {
		err = unix.Fallocate(int(file.Fd()), 0, 0, packSize)
	}
	var offset int64
	for err == nil && ctx.Err() == nil && offset < packSize {
		if _, err := file.WriteAt(buffer, offset); err != nil {
			return err
		}
		if offset += int64(len(buffer)); offset%int64(*commitSize) == 0 {
			err = file.SyncData()
			sleepUntil(start.Add(time.Duration(float64(offset) / (*mibPerSecond * (1 << 20)) * float64(time.Second))))
		} else if !s.isDirect {
			_, err = file.SyncTo(offset)
		}
	}
	s.writtenBytes, s.cpuTime = s.writtenBytes+offset, s.cpuTime+readThreadCPUTime()-startCPUTime
	return err
}
