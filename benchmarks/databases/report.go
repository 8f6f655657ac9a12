package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/varve-storage/varve/internal/tools/bench"
)

type row struct{ database, filesystem, figure string }

type cell struct {
	row
	target string
	round  int
}

// report holds the figures of all runs. The zero value is empty.
type report struct {
	rows   []row
	values map[cell]float64
}

func (r *report) addValue(key cell, value float64) {
	if r.values == nil {
		r.values = map[cell]float64{}
	}
	if !slices.Contains(r.rows, key.row) {
		r.rows = append(r.rows, key.row)
	}
	r.values[key] = value
}

// writeTable compares each median with that of the first target which has the figure.
func (r *report) writeTable(w io.Writer, targets []target, roundCount int) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "DATABASE\tFILE SYSTEM\tFIGURE\tTARGET\tEACH ROUND\tRATIO OF MEDIANS")
	for _, row := range r.rows {
		var medians []float64
		for _, target := range targets {
			values := slices.Repeat([]float64{math.NaN()}, roundCount)
			for round := range values {
				if value, isMeasured := r.values[cell{row, target.name, round}]; isMeasured {
					values[round] = value
				}
			}
			measured := slices.DeleteFunc(slices.Sorted(slices.Values(values)), math.IsNaN)
			if len(measured) == 0 {
				continue
			}
			median := (measured[(len(measured)-1)/2] + measured[len(measured)/2]) / 2
			medians = append(medians, median)
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n",
				row.database, row.filesystem, row.figure, target.name, bench.FormatValues(values), bench.FormatValues([]float64{median / medians[0]}))
		}
	}
	return table.Flush()
}
