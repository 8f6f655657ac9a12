// Command moves measures a move under load. journal/measurements/moves.md describes the method.
//
// By default it starts two local clusters with an emulated link. With -role source and
// -role destination it runs beside one node of each of two existing clusters, and -role
// report combines the two outputs.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/varve-storage/varve/internal/base/units"
)

// options are equal on both sides, except for those that select the cluster.
type options struct {
	name                        string
	sizeBytes, hotBytes         uint64
	volumeCount, readerCount    int
	workload                    string
	isSynthetic, hasStandby     bool
	promotedSource              string
	syntheticRunLength          uint64
	fillPart, fillPartCount     uint64
	warmTime, observeTime       time.Duration
	neighborRate                float64
	bitsPerSecond               uint64
	roundTrip                   time.Duration
	configPath, joinPath, node  string
	metricsURLs, without, varve string
	directory                   string
}

func (o options) getVolumeName(index int) string { return fmt.Sprintf("%s-%d", o.name, index) }

func addQuantityFlag(target *uint64, parse func(string) (uint64, error), name, usage string) {
	flag.Func(name, usage, func(text string) (err error) {
		*target, err = parse(text)
		return err
	})
}

func main() {
	o := options{sizeBytes: 3 << 30, hotBytes: 1e9, bitsPerSecond: 500e6}
	role := flag.String("role", "local", "local, fill, source, destination or report")
	flag.StringVar(&o.name, "name", "moved", "prefix of the volume names, and the seed of their content")
	addQuantityFlag(&o.sizeBytes, units.ParseSize, "size", "`size` of each volume, which is written completely (default 3GiB)")
	addQuantityFlag(&o.hotBytes, units.ParseSize, "hot", "`size` of the working set, or of the scan (default 1GB)")
	addQuantityFlag(&o.bitsPerSecond, units.ParseRate, "wan-rate", "`rate` and budget of the link (default 500Mbit)")
	flag.DurationVar(&o.roundTrip, "wan-rtt", 30*time.Millisecond, "round trip of the link")
	flag.IntVar(&o.volumeCount, "volumes", 1, "volumes that move together; the first has the workload")
	flag.IntVar(&o.readerCount, "readers", 8, "clients of the database workload")
	flag.StringVar(&o.workload, "workload", "database", "database, or scan: eight readers of one cold range")
	flag.BoolVar(&o.isSynthetic, "synthetic", false, "build a full map of repeating blocks directly, instead of writing the volume")
	flag.Uint64Var(&o.syntheticRunLength, "synthetic-run-length", 256, "adjacent equal blocks of -synthetic; its index pages compress by up to this factor. With 0, all blocks are distinct")
	flag.Uint64Var(&o.fillPartCount, "fill-parts", 1, "machines that put the blocks of -synthetic with -role fill, before the source starts")
	flag.Uint64Var(&o.fillPart, "fill-part", 0, "fill: this machine's index among those")
	flag.BoolVar(&o.hasStandby, "standby", false, "create standbys first, so that the move is a switch-over")
	flag.StringVar(&o.promotedSource, "promote", "", "local: promote standbys instead of a move, with a source that is killed or running")
	flag.DurationVar(&o.warmTime, "warm", 20*time.Second, "longest warm-up")
	flag.DurationVar(&o.observeTime, "observe", time.Minute, "longest observation at the destination")
	flag.Float64Var(&o.neighborRate, "neighbor-rate", 0, "writes per second of ten other volumes at the source")
	flag.StringVar(&o.without, "without", "", "local: `optimizations` to disable (hydration, merging, prefetch, priorities)")
	flag.StringVar(&o.varve, "varve", "./varve", "local: `path` of the varve binary")
	flag.StringVar(&o.directory, "directory", "", "local: parent `directory` of the clusters")
	flag.StringVar(&o.configPath, "config", "", "source, destination: client configuration with the paired clusters a and b")
	flag.StringVar(&o.joinPath, "join", "", "fill, source: join file of cluster a, for -synthetic")
	flag.StringVar(&o.node, "node", "", "source, destination: the node on this machine")
	flag.StringVar(&o.metricsURLs, "metrics", "", "destination: comma-separated metrics `URLs` of all nodes of cluster b")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	result, err := runRole(ctx, *role, o)
	stop()
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "moves:", err)
		os.Exit(1)
	}
}

func runRole(ctx context.Context, role string, o options) (any, error) {
	if o.hotBytes < 1<<20 || o.hotBytes > o.sizeBytes/2 || o.workload != "database" && o.workload != "scan" {
		return nil, errors.New("-hot must be between 1MiB and half of -size, and -workload must be database or scan")
	}
	if o.fillPart >= o.fillPartCount {
		return nil, errors.New("-fill-part must be below -fill-parts")
	}
	if o.promotedSource != "" && (role != "local" || o.promotedSource != sourceKilled && o.promotedSource != sourceRunning) {
		return nil, errors.New("-promote must be killed or running, and needs -role local")
	}
	switch role {
	case "local":
		return runLocally(ctx, o)
	case "fill":
		return struct{}{}, fillSyntheticVolume(ctx, o, o.getVolumeName(0))
	case "source":
		return runSource(ctx, o)
	case "destination":
		return runDestination(ctx, o)
	case "report":
		var source sourceResult
		var destination destinationResult
		decoder := json.NewDecoder(os.Stdin)
		if err := errors.Join(decoder.Decode(&source), decoder.Decode(&destination)); err != nil {
			return nil, fmt.Errorf("standard input must hold the output of the source, then that of the destination: %w", err)
		}
		return buildReport(o, source, destination), nil
	}
	return nil, fmt.Errorf("role %q is not local, fill, source, destination or report", role)
}
