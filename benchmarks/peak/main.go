// Command peak measures commit latency at peak load, under faults and beside other work, and
// compares each figure with its reference and goal. docs/benchmarking.md describes the method.
//
// Invariants:
//   - Every run has a new cluster, and verifies its data. A failed run is reported, never omitted.
//   - Separate machines share only their flags and the time of day: each run has a fixed time slot.
package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/benchmarks/internal/program"
	"github.com/varve-storage/varve/internal/service/config"
)

type binary struct{ name, path string }

type options struct {
	binaries                        []binary
	rows                            []string
	roundCount                      int
	duration, warmup, drainTimeout  time.Duration
	dataDirectory, outputDirectory  string
	destinationDirectory            string
	dataMiB, diskCapMiB, minFreeGiB uint64
	prefill, measuresReferences     bool
	savesProfiles, isScorecard      bool
	bulkWriterCount                 int

	p99Limit                  time.Duration
	capacityLoads, capacities []float64

	addresses        []string
	machineIndex     int
	clusterDirectory string
	startUnixTime    int64
	setupTime        time.Duration
}

func main() { program.RunCommand(newCommand()) }

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "peak [flags] [NAME=]BINARY...", Short: "Measure varve binaries in alternating runs", Args: cobra.MinimumNArgs(1), SilenceUsage: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			if o.isScorecard {
				if err := applyScorecardDefaults(command.Flags()); err != nil {
					return err
				}
			}
			if err := errors.Join(o.parseBinaries(arguments), o.validate()); err != nil {
				return err
			}
			if o.isSeparate() && !command.Flags().Changed("p99-limit") {
				o.p99Limit = 25 * time.Millisecond
			}
			s := series{options: &o, nextSlot: time.Unix(o.startUnixTime, 0), progress: command.ErrOrStderr()}
			err := s.runRounds(command.Context())
			return errors.Join(err, writeReport(command.OutOrStdout(), s.records, &o, false))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.rows, "rows", nil, "rows to measure (default all): "+strings.Join(listRowNames(), ","))
	flags.BoolVar(&o.isScorecard, "scorecard", false, "default to one short round of the main rows, and print one line per figure")
	flags.IntVar(&o.bulkWriterCount, "bulk-writers", 1, "volumes that write 1 MiB requests in the row bulk")
	flags.IntVar(&o.roundCount, "rounds", 3, "runs of each binary in each scenario")
	flags.BoolVar(&o.measuresReferences, "references", true, "also run the scenarios with which the rows are compared")
	flags.DurationVar(&o.duration, "duration", time.Minute, "length of a run; the other times of a scenario scale with it")
	flags.DurationVar(&o.warmup, "warmup", 5*time.Second, "load before each measurement")
	flags.DurationVar(&o.drainTimeout, "drain-timeout", time.Minute, "longest wait for the backlog and for background work; 0 skips the costs")
	flags.StringVar(&o.dataDirectory, "dir", os.TempDir(), "directory on the disk under test")
	flags.StringVar(&o.destinationDirectory, "destination-dir", "/dev/shm", "directory of the destination's nodes in the row move, which must not load the source's disk")
	command.PersistentFlags().StringVar(&o.outputDirectory, "output", "", "directory for each run's JSON record and node logs, and each scenario's SVG plot")
	flags.BoolVar(&o.savesProfiles, "profile", false, "also save a CPU profile of this machine's first node in --output")
	flags.Uint64Var(&o.dataMiB, "data-mib", 512, "data per writing node that move, gc, scrub and repair work on; the row limits uses twice as much")
	flags.Uint64Var(&o.diskCapMiB, "disk-cap-mib", 20, "MiB/s per node in the row capped; 0 if another tool caps the disks")
	flags.Uint64Var(&o.minFreeGiB, "min-free-gib", 4, "fail a run when --dir has less space")
	flags.BoolVar(&o.prefill, "prefill", true, "on one machine, write every block and drain before the warm-up")
	flags.DurationVar(&o.p99Limit, "p99-limit", 10*time.Millisecond, "commit p99 that limits the capacity; 25ms on separate machines")
	flags.Float64SliceVar(&o.capacityLoads, "capacity-loads", nil, "multiples of the mean load to try, instead of a search")
	flags.Float64SliceVar(&o.capacities, "capacities", nil, "known capacity of each binary as a multiple of the mean load, for the row overload")
	flags.StringSliceVar(&o.addresses, "addresses", nil, "separate machines: HOST:PORT of every node, voters first")
	flags.IntVar(&o.machineIndex, "index", 0, "separate machines: index of this one in --addresses")
	flags.StringVar(&o.clusterDirectory, "cluster-dir", "", "separate machines: output directory of varve cluster init")
	flags.Int64Var(&o.startUnixTime, "start-at", 0, "separate machines: Unix time at which the first nodes start")
	flags.DurationVar(&o.setupTime, "setup-time", time.Minute, "separate machines: time for a new cluster to become healthy and attach its volumes")
	command.MarkFlagsRequiredTogether("addresses", "index", "cluster-dir", "start-at")
	command.AddCommand(&cobra.Command{
		Use: "report DIRECTORY...", Short: "Merge the records of all machines and print the figures", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			records, err := loadRecords(directories)
			if err != nil {
				return err
			}
			return writeReport(command.OutOrStdout(), records, &o, true)
		},
	})
	return command
}

func (o *options) parseBinaries(arguments []string) error {
	for _, argument := range arguments {
		name, path, hasName := strings.Cut(argument, "=")
		if !hasName {
			path = name
		}
		name = filepath.Base(name)
		if _, err := exec.LookPath(path); err != nil {
			return err
		}
		if slices.ContainsFunc(o.binaries, func(other binary) bool { return other.name == name }) {
			return fmt.Errorf("two binaries are named %s; write NAME=BINARY", name)
		}
		o.binaries = append(o.binaries, binary{name, path})
	}
	return nil
}

func (o *options) validate() error {
	for _, name := range o.rows {
		if !slices.Contains(listRowNames(), name) {
			return fmt.Errorf("row %q is not one of %s", name, strings.Join(listRowNames(), ","))
		}
	}
	scenarios := o.listScenarioNames()
	switch {
	case min(o.roundCount, o.bulkWriterCount, int(o.dataMiB)) < 1 || o.duration < 2*time.Second:
		return errors.New("--rounds, --bulk-writers and --data-mib must be at least 1, and --duration at least 2s")
	case len(o.capacities) > 0 && len(o.capacities) != len(o.binaries):
		return errors.New("--capacities needs one value per binary")
	case o.drainTimeout <= 0 && slices.Contains(scenarios, scenarioCapacity):
		return errors.New("measuring the capacity requires a positive --drain-timeout")
	case !o.isSeparate():
		return nil
	case len(o.addresses) < config.VoterCount || o.machineIndex < 0 || o.machineIndex >= len(o.addresses) || o.outputDirectory == "":
		return errors.New("separate machines require at least five --addresses, an --index among them, and --output")
	case slices.Contains(scenarios, scenarioMove) || slices.Contains(scenarios, scenarioLimits):
		return errors.New("the rows move and limits run only on one machine; select others with --rows")
	case slices.Contains(scenarios, scenarioCapacity) && (len(o.capacityLoads) == 0 || slices.Contains(scenarios, scenarioOverload) && len(o.capacities) == 0):
		return errors.New("on separate machines, the row capacity requires --capacity-loads, and the row overload --capacities")
	}
	return nil
}

func (o *options) isSeparate() bool { return len(o.addresses) > 0 }

func (o *options) getNodeCount() int { return max(len(o.addresses), config.VoterCount) }
