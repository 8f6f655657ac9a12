// Command pebbleindex compares Pebble with internal/store/hashindex as the hash index of a node.
// Run it once with -load, and then without or with -puts, to measure the index that it left in -directory.
// journal/measurements/hash-index.md has the results.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

const (
	batchSize     = 256
	flushInterval = 1 << 17
	// In a cluster of 400, a node owns about 128 of the 16,384 partitions.
	partitionBits       = 14
	ownedPartitionCount = 128
)

var (
	usePebble   = flag.Bool("pebble", false, "use Pebble instead of internal/store/hashindex")
	directory   = flag.String("directory", "index", "directory of the index")
	shouldLoad  = flag.Bool("load", false, "insert the keys")
	putCount    = flag.Int("puts", 0, "look up and insert this many keys after the existing ones")
	keyCount    = flag.Int("keys", 200_000_000, "number of keys")
	cachePerKey = flag.Float64("cache", 2, "Pebble's block cache, in bytes per key")
	duration    = flag.Duration("duration", 2*time.Second, "length of each measurement")
	warmUp      = flag.Duration("warm-up", 5*time.Second, "time to fill the caches")

	ownedPartitions = rand.New(rand.NewPCG(1, 1)).Perm(1 << partitionBits)[:ownedPartitionCount]
)

func makeEntry(number int) hashindex.Entry {
	entry := hashindex.Entry{
		Pack: uint32(number >> 16), Offset: uint32(number&0xffff) * 4149, StoredSize: block.Size + 1, ContentSize: block.Size, Stamp: 1,
	}
	random := rand.NewPCG(uint64(number), 1)
	binary.BigEndian.PutUint64(entry.Hash[:],
		uint64(ownedPartitions[random.Uint64()%ownedPartitionCount])<<(64-partitionBits)|random.Uint64()>>partitionBits)
	for offset := 8; offset < block.HashSize; offset += 8 {
		binary.LittleEndian.PutUint64(entry.Hash[offset:], random.Uint64())
	}
	return entry
}

func main() {
	flag.Parse()
	var x index
	isWriting := *shouldLoad || *putCount > 0
	err := measurePhase("open", func() (_ int, _ []time.Duration, err error) {
		if *usePebble {
			x, err = openPebbleIndex(*directory, int64(*cachePerKey*float64(*keyCount)), !isWriting)
		} else {
			x, err = openTieredIndex(*directory)
		}
		return 1, nil, err
	})
	if err == nil && isWriting {
		err = loadKeys(x)
	} else if err == nil {
		err = measureReads(x)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// measurePhase prints the costs of the whole process per operation of run.
func measurePhase(name string, run func() (operationCount int, latencies []time.Duration, err error)) error {
	var before, after unix.Rusage
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	ioBefore, err := process.IO()
	if err := errors.Join(err, unix.Getrusage(unix.RUSAGE_SELF, &before)); err != nil {
		return err
	}
	start := time.Now()
	operationCount, latencies, runError := run()
	elapsed, count := time.Since(start), float64(operationCount)
	ioAfter, err := process.IO()
	if err := errors.Join(runError, err, unix.Getrusage(unix.RUSAGE_SELF, &after)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	cpuNanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	fmt.Printf("%-14s %7.2f s %9.0f/s  CPU %.2f µs  read calls %.4f  from disk %.0f B  peak RSS %d MiB", name, elapsed.Seconds(),
		count/elapsed.Seconds(), float64(cpuNanoseconds)/1e3/count, float64(ioAfter.SyscR-ioBefore.SyscR)/count,
		float64(ioAfter.ReadBytes-ioBefore.ReadBytes)/count, after.Maxrss>>10)
	if slices.Sort(latencies); len(latencies) > 0 {
		fmt.Printf("  p50 %v  p99 %v  max %v", latencies[len(latencies)/2], latencies[len(latencies)*99/100], slices.Max(latencies))
	}
	fmt.Println()
	return nil
}

// loadKeys includes the merges that the new keys cause.
func loadKeys(x index) error {
	name, first, end := "insert", 0, *keyCount
	if !*shouldLoad {
		name, first, end = "put", *keyCount, *keyCount+*putCount
	}
	err := measurePhase(name, func() (count int, latencies []time.Duration, err error) {
		changes := make([]hashindex.Change, batchSize)
		for number := first; number < end && err == nil; number += batchSize {
			start := time.Now()
			if !*shouldLoad {
				err = lookUpAbsentKeys(x, number)
			}
			for i := range changes {
				changes[i].Entry = makeEntry(number + i)
			}
			if err = errors.Join(err, x.applyChanges(changes)); (number-first+batchSize)%flushInterval == 0 {
				err = errors.Join(err, x.startFlush())
			}
			latencies = append(latencies, time.Since(start))
		}
		return end - first, latencies, errors.Join(err, x.startFlush(), x.waitForMerges())
	})
	writtenBytes, closeError := x.finishAndClose()
	fmt.Printf("written per key: %d B\n", writtenBytes/uint64(end-first))
	return errors.Join(err, closeError)
}

func lookUpAbsentKeys(x index, firstNumber int) error {
	hashes := make([]block.Hash, batchSize)
	for i := range hashes {
		hashes[i] = makeEntry(firstNumber + i).Hash
	}
	if *usePebble { // Pebble's iterator is faster on ascending keys.
		slices.SortFunc(hashes, block.Hash.Compare)
	}
	entries, err := x.GetMany(hashes)
	if slices.ContainsFunc(entries, func(entry hashindex.Entry) bool { return entry.Exists() }) {
		return fmt.Errorf("the batch from key %d has a key that was not inserted", firstNumber)
	}
	return err
}

func measureReads(x index) error {
	getKey := func() error {
		expected := makeEntry(rand.IntN(*keyCount))
		entry, err := x.Get(expected.Hash)
		if err == nil && entry != expected {
			return fmt.Errorf("lookup returned %v, expected %v", entry, expected)
		}
		return err
	}
	getAbsentKeys := func() error { return lookUpAbsentKeys(x, 1<<40+rand.IntN(1<<40)) }
	err := errors.Join(
		repeatCall("warm-up", *warmUp, 32, 1, getKey),
		repeatCall("get, depth 1", *duration, 1, 1, getKey),
		repeatCall("get, depth 32", *duration, 32, 1, getKey),
		repeatCall("warm-up", *warmUp/2, 4, batchSize, getAbsentKeys),
		repeatCall("absent key", *duration, 1, batchSize, getAbsentKeys),
		measurePhase("scan", func() (int, []time.Duration, error) {
			count, err := x.countEntries(1<<58 - 1)
			return count, nil, err
		}))
	_, closeError := x.finishAndClose()
	return errors.Join(err, closeError)
}

func repeatCall(name string, length time.Duration, depth, keysPerCall int, call func() error) error {
	return measurePhase(name, func() (int, []time.Duration, error) {
		var workers errgroup.Group
		latencies, deadline := make([][]time.Duration, depth), time.Now().Add(length)
		for i := range latencies {
			workers.Go(func() (err error) {
				for start := time.Now(); err == nil && start.Before(deadline); start = time.Now() {
					err = call()
					latencies[i] = append(latencies[i], time.Since(start))
				}
				return err
			})
		}
		err := workers.Wait()
		all := slices.Concat(latencies...)
		return len(all) * keysPerCall, all, err
	})
}
