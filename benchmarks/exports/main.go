// Command exports sends the load of `varve bench` to the NBD exports of any storage system on this machine, and
// prints lines of a measure, a tab and a value for benchmarks/compare.sh. It destroys the content of the exports.
//
// Invariant: all costs are the kernel's counts, from the start of the warm-up until the reported backlog has drained.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/spf13/pflag"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const nodeCount = 5

func main() {
	config := bench.Config{
		VolumeSize: 16 << 20, Shapes: bench.DefaultShapes, ReadRatio: 0.25, BurstFactor: 1, BurstPeriod: time.Second, BurstLength: time.Second,
		DrainTimeout: 2 * time.Minute, Prefill: true,
	}
	var machine machineSampler
	load := pflag.Float64("load", 1, "multiple of the mean rate of five nodes")
	pflag.DurationVar(&config.Duration, "duration", time.Minute, "length of the measurement")
	p99Limit := pflag.Duration("p99-limit", 0, "also report whether the rate is within the capacity for this commit p99")
	pflag.DurationVar(&config.Warmup, "warmup", 2*time.Second, "length of the load before the measurement")
	pflag.Uint64Var(&config.Seed, "seed", 1, "seed of the schedule")
	pflag.StringVar(&machine.directory, "directory", ".", "a directory on the disk under test")
	pflag.StringSliceVar(&machine.serverPIDs, "servers", nil, "process IDs of the servers")
	pflag.StringSliceVar(&machine.gatewayPIDs, "gateways", nil, "process IDs of the NBD gateways")
	pflag.StringSliceVar(&machine.metricsURLs, "metrics-urls", nil, "Prometheus endpoints that report the backlog")
	pflag.Parse()
	config.VolumeCount, config.WriteRate = pflag.NArg(), *load*nodeCount*bench.WriteRatePerNode
	if *p99Limit == 0 {
		config.OnSchedule = func(start time.Time) { machine.suspendScrapes(start.Add(config.Duration)) }
	}
	var targets []bench.Target
	for _, uri := range pflag.Args() {
		targets = append(targets, bench.Target{Name: uri, URI: uri})
	}
	result, err := bench.Run(context.Background(), config, targets, machine.sampleMetrics, io.Discard)
	if errors.Is(err, bench.ErrOverloaded) {
		log.Print(err)
		fmt.Println("abandoned as overloaded\t1")
		return
	}
	if err != nil {
		log.Fatal(err)
	}
	if err := result.Err(); err != nil {
		log.Print(err) // The table gets the count.
	}
	printFigures(os.Stdout, result)
	if *p99Limit > 0 {
		violations := result.ListCapacityViolations(*p99Limit)
		log.Printf("capacity violations: %q", violations)
		fmt.Printf("capacity violations\t%d\n", len(violations))
	}
}

func printFigures(output io.Writer, result bench.Result) {
	printFigure := func(measure string, value float64) { fmt.Fprintf(output, "%s\t%.3f\n", measure, value) }
	usage, commit := result.NodeUsage[machineName], result.Commit.ComputePercentiles()
	writeCount, writtenBytes := float64(result.AllWrites.RequestCount), float64(result.AllWrites.BlockCount*block.Size)
	printFigure("writes/s", result.WritesPerSecond)
	printFigure("commit p50 µs", float64(commit.P50))
	printFigure("commit p99 µs", float64(commit.P99))
	printFigure("commit p99 µs of low-rate volumes", float64(result.LowRateCommit.ComputePercentiles().P99))
	printFigure("read p99 µs", float64(result.Read.ComputePercentiles().P99))
	printFigure("server CPU µs per write", result.Cost.CPUMicrosecondsPerWrite)
	printFigure("the same without the drain", result.CPUMicrosecondsPerWrite)
	if seconds, exists := usage.Counters[metricGatewaySeconds]; exists {
		printFigure("gateway and client library CPU µs per write", 1e6*seconds/writeCount)
	}
	printFigure("servers' disk bytes per byte", result.Cost.DiskBytesPerByte)
	printFigure("device's bytes per byte", usage.Counters[metricDeviceBytes]/writtenBytes)
	if growth := usage.PoolBytes[len(usage.PoolBytes)-1] - usage.PoolBytes[0]; growth > 0 {
		printFigure("pool bytes per byte", growth/writtenBytes)
		printFigure("drain seconds", float64(result.Cost.DrainSeconds))
	}
	printFigure("seconds of steal time", usage.Counters[metricStealSeconds])
	printFigure("failed requests", float64(result.ErrorCount))
	// The check expects overlapping writes in flight to take effect in order. Varve promises that, but NBD does not.
	printFigure("unexpected blocks", float64(result.MismatchCount))
}
