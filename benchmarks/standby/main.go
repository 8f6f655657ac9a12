// Command standby measures the lag of standbys, their cost to the source, and the catch-up after an outage.
// Every run has two new clusters, protects every volume of the load of `varve bench`, and verifies its data.
// A --warmup below 25 s omits most destage from the row "unprotected".
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/benchmarks/internal/program"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/devcluster/wan"
)

const rowUnprotected, rowProtected, rowCatchUp = "unprotected", "protected", "catch-up"

var allRows = []string{rowUnprotected, rowProtected, rowCatchUp}

type options struct {
	rows                        []string
	roundCount, nodeCount       int
	load                        bench.Config
	link                        wan.Shape
	directory, standbyDirectory string
}

func main() { program.RunCommand(newCommand()) }

func newCommand() *cobra.Command {
	o := options{load: bench.Config{
		VolumeSize: 16 << 20, Shapes: bench.DefaultShapes, ReadRatio: 0.25, BurstFactor: 1, BurstPeriod: 10 * time.Second, BurstLength: time.Second,
	}}
	command := &cobra.Command{Use: "standby [flags] BINARY...", Short: "Measure standbys in alternating runs", Args: cobra.MinimumNArgs(1), SilenceUsage: true}
	flags := command.Flags()
	flags.StringSliceVar(&o.rows, "rows", allRows, "rows to measure")
	flags.IntVar(&o.roundCount, "rounds", 3, "runs of each binary in each row")
	flags.IntVar(&o.nodeCount, "nodes", 5, "nodes of each cluster")
	flags.IntVar(&o.load.VolumeCount, "volumes", 100, "volumes, all of which are protected")
	flags.Float64Var(&o.load.WriteRate, "rate", 5*bench.WriteRatePerNode, "writes per second of all volumes")
	flags.Float64Var(&o.load.BurstFactor, "burst-factor", 1, "factor of the rate in every tenth second")
	flags.DurationVar(&o.load.Duration, "duration", time.Minute, "length of a run, and of the outage in the row catch-up")
	flags.DurationVar(&o.load.Warmup, "warmup", 5*time.Second, "load before each measurement")
	flags.DurationVar(&o.link.RoundTrip, "wan-rtt", 30*time.Millisecond, "round trip of the link")
	linkRate := flags.String("wan-rate", "500Mbit", "rate and budget of the link")
	flags.StringVar(&o.directory, "dir", os.TempDir(), "directory on the disk of the source")
	flags.StringVar(&o.standbyDirectory, "standby-dir", "/dev/shm", "directory of the standby's nodes, which must not load the source's disk")
	command.RunE = func(command *cobra.Command, binaries []string) (err error) {
		if o.link.BitsPerSecond, err = units.ParseRate(*linkRate); err != nil {
			return err
		}
		if slices.ContainsFunc(o.rows, func(row string) bool { return !slices.Contains(allRows, row) }) {
			return fmt.Errorf("--rows is %q, expected some of %q", o.rows, allRows)
		}
		if err := o.load.Validate(); err != nil {
			return err
		}
		for o.load.Seed = 0; o.load.Seed < uint64(o.roundCount); o.load.Seed++ {
			for _, row := range o.rows {
				for _, binary := range binaries {
					figures, err := (&run{options: o, row: row}).measureOnNewClusters(command.Context(), binary)
					if err != nil {
						return fmt.Errorf("row %s of %s: %w", row, binary, err)
					}
					fmt.Fprintf(command.OutOrStdout(), "%s %s: %s\n", filepath.Base(binary), row, figures)
				}
			}
		}
		return nil
	}
	return command
}
