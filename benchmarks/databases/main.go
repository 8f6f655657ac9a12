// Command databases measures PostgreSQL, MariaDB, etcd and Redis on file systems on block devices, and bulk jobs beside them.
// docs/benchmarking.md describes the method.
//
// Invariants:
//   - Every run has a new file system and database, and a new cluster if its device is a volume.
//   - After each scenario, the database must hold every acknowledged commit. A failed run is reported, never omitted.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/benchmarks/internal/program"
	"github.com/varve-storage/varve/internal/tools/cli"
)

type options struct {
	databaseNames, scenarioNames, filesystemSpecs []string
	devicePaths, exportURIs                       map[string]string
	measuresLocal                                 bool
	roundCount, dataMiB                           int
	duration                                      time.Duration
	rateFactor, neighborRate                      float64
	dataDirectory                                 string

	// parseArguments sets these.
	targets     []target
	filesystems []filesystem
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "device" { // A device.Set runs its own binary.
		os.Exit(cli.Run(context.Background(), os.Args[1:], os.Stdout, os.Stderr))
	}
	program.RunCommand(newCommand())
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "databases [flags] [[NAME=]BINARY...]", Short: "Measure databases on varve binaries and other devices in alternating runs", SilenceUsage: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := errors.Join(o.validate(), o.parseArguments(arguments)); err != nil {
				return err
			}
			var results report
			err := o.runRounds(command.Context(), &results, command.ErrOrStderr())
			return errors.Join(err, results.writeTable(command.OutOrStdout(), o.targets, o.roundCount))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.databaseNames, "databases", slices.Sorted(maps.Keys(databases)), "databases to measure")
	flags.StringSliceVar(&o.scenarioNames, "scenarios", defaultScenarioNames, "scenarios, which run in this order on one database")
	flags.StringArrayVar(&o.filesystemSpecs, "filesystem", []string{"ext4", "xfs"},
		"`TYPE[:MKFS_OPTIONS[:MOUNT_OPTIONS]]`, where the options add to those of the CSI driver; may be repeated")
	flags.StringToStringVar(&o.devicePaths, "overwrite-device", nil, "also measure the block device `NAME=PATH`, and destroy its content")
	flags.StringToStringVar(&o.exportURIs, "overwrite-export", nil, "also measure the NBD export `NAME=URI` through the device driver of a volume, and destroy its content")
	flags.BoolVar(&o.measuresLocal, "local", true, "also measure one local copy: a loop device with direct I/O on a file in --dir")
	flags.IntVar(&o.roundCount, "rounds", 3, "runs of each database on each file system and target")
	flags.DurationVar(&o.duration, "duration", time.Minute, "length of a measurement; the other times of a scenario scale with it")
	flags.IntVar(&o.dataMiB, "data-mib", 512, "payload of PostgreSQL and MariaDB, whose caches have 32 MiB; etcd and Redis get an eighth")
	flags.Float64Var(&o.rateFactor, "rate-factor", 1, "multiplies the fixed commit rate of each database")
	flags.Float64Var(&o.neighborRate, "neighbor-rate", 50, "commits per second beside the scenarios queue, import, restore and index")
	flags.StringVar(&o.dataDirectory, "dir", os.TempDir(), "directory on the disk under test")
	return command
}

func (o *options) validate() error {
	if o.roundCount < 1 || o.dataMiB < 1 || o.duration <= 0 || !(o.rateFactor > 0) || !(o.neighborRate > 0) {
		return errors.New("--rounds, --data-mib, --duration, --rate-factor and --neighbor-rate must be positive")
	}
	return errors.Join(checkNames("database", o.databaseNames, databases), checkNames("scenario", o.scenarioNames, scenarios))
}

func checkNames[Value any](kind string, names []string, known map[string]Value) error {
	for _, name := range names {
		if _, isKnown := known[name]; !isKnown {
			return fmt.Errorf("%s %q is not one of %q", kind, name, slices.Sorted(maps.Keys(known)))
		}
	}
	return nil
}

func (o *options) parseArguments(binaries []string) error {
	if o.measuresLocal {
		o.targets = append(o.targets, target{name: "local", openStorage: openLocalStorage})
	}
	for _, name := range slices.Sorted(maps.Keys(o.devicePaths)) {
		o.targets = append(o.targets, target{name: name, path: o.devicePaths[name], openStorage: openGivenDevice})
	}
	for _, name := range slices.Sorted(maps.Keys(o.exportURIs)) {
		o.targets = append(o.targets, target{name: name, path: o.exportURIs[name], openStorage: openExport})
	}
	for _, argument := range binaries {
		name, _, _ := strings.Cut(argument, "=")
		path, err := exec.LookPath(strings.TrimPrefix(argument, name+"="))
		if err != nil {
			return err
		}
		name = filepath.Base(name)
		if slices.ContainsFunc(o.targets, func(other target) bool { return other.name == name }) {
			return fmt.Errorf("two targets are named %s; write NAME=BINARY", name)
		}
		o.targets = append(o.targets, target{name: name, path: path, openStorage: openVolume})
	}
	for _, spec := range o.filesystemSpecs {
		parsed, err := parseFilesystem(spec)
		if err != nil {
			return err
		}
		o.filesystems = append(o.filesystems, parsed)
	}
	return nil
}

func (o *options) runRounds(ctx context.Context, results *report, progress io.Writer) (err error) {
	for round := range o.roundCount {
		for _, name := range o.databaseNames {
			for _, filesystem := range o.filesystems {
				for index := range o.targets {
					if ctx.Err() != nil {
						return errors.Join(err, ctx.Err())
					}
					r := &run{options: o, database: databases[name], filesystem: filesystem, target: o.targets[(index+round)%len(o.targets)]}
					label := fmt.Sprintf("round %d, %s on %s on %s", round+1, name, filesystem.spec, r.target.name)
					r.recordFigure = func(figure string, value float64) {
						fmt.Fprintf(progress, "%s: %s %.5g\n", label, figure, value)
						results.addValue(cell{row{name, filesystem.spec, figure}, r.target.name, round}, value)
					}
					if runErr := r.measureScenarios(ctx); runErr != nil {
						fmt.Fprintf(progress, "%s: failed: %v\n", label, runErr)
						err = errors.Join(err, fmt.Errorf("%s: %w", label, runErr))
					}
				}
			}
		}
	}
	return err
}
