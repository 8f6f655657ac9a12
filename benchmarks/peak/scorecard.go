package main

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"github.com/spf13/pflag"

	"github.com/varve-storage/varve/internal/tools/bench"
)

// scorecardDefaults make a comparison of two binaries take about three minutes.
var scorecardDefaults = map[string]string{
	"rows": "1x,5x,10x,bulk,limits", "rounds": "1", "duration": "10s", "warmup": "2s", "drain-timeout": "0", "prefill": "false",
}

func applyScorecardDefaults(flags *pflag.FlagSet) error {
	for name, value := range scorecardDefaults {
		if !flags.Changed(name) {
			if err := flags.Set(name, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeScorecard prints one line per measured figure, with one column per binary.
func (r report) writeScorecard(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FIGURE\t"+strings.Join(r.binaries, "\t"))
	for _, f := range figures {
		cells, hasValue := []string{f.scenario + " " + f.measure.name}, false
		for _, binary := range r.binaries {
			values := r.listValues(f.measure, f.scenario, binary)
			cells, hasValue = append(cells, bench.FormatValues(values)), hasValue || !math.IsNaN(values[0])
		}
		if hasValue {
			fmt.Fprintln(table, strings.Join(cells, "\t"))
		}
	}
	highestSteal := 0.0
	for _, run := range r.records {
		highestSteal = max(highestSteal, run.Processors.Steal)
	}
	fmt.Fprintf(table, "highest steal time, %%\t%.1f\n", 100*highestSteal)
	return table.Flush()
}
