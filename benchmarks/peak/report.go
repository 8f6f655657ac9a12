package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/varve-storage/varve/internal/tools/bench"
)

// report has one merged record per run.
type report struct {
	records    []record
	binaries   []string
	roundCount int
}

// writeReport prints the figures, saves the plots, and returns the errors of the runs. A missed goal is no error.
func writeReport(w io.Writer, records []record, o *options, requiresAllMachines bool) (err error) {
	var keys []runKey
	partsByKey := map[runKey][]record{}
	for _, part := range records {
		keys = appendDistinct(keys, part.runKey)
		partsByKey[part.runKey] = append(partsByKey[part.runKey], part)
	}
	var r report
	for _, key := range keys {
		merged := mergeMachines(partsByKey[key], requiresAllMachines)
		r.records, r.binaries, r.roundCount = append(r.records, merged), appendDistinct(r.binaries, key.Binary), max(r.roundCount, key.Round)
		if merged.Error != "" {
			err = errors.Join(err, errors.New(merged.summarizeRun()))
		}
	}
	if len(records) == 0 || records[0].MachineCount > 1 && !requiresAllMachines {
		return err // One machine's share has no figures.
	}
	err = errors.Join(err, r.savePlots(o.outputDirectory))
	if o.isScorecard {
		return errors.Join(err, r.writeScorecard(w))
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROW\tFIGURE\tBINARY\tEACH ROUND\tREFERENCE\tRATIO\tGOAL")
	reported := slices.Clone(figures)
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		for _, condition := range conditions {
			if name != scenarioLimits {
				reported = append(reported, figure{scenario: name, measure: condition})
			}
		}
	}
	for _, f := range reported {
		for _, binary := range r.binaries {
			if slices.ContainsFunc(keys, func(key runKey) bool { return key.Scenario == f.scenario && key.Binary == binary }) {
				r.writeFigure(table, f, binary)
			}
		}
	}
	return errors.Join(err, table.Flush())
}

func (r report) listValues(m measure, scenario, binary string) []float64 {
	values := slices.Repeat([]float64{math.NaN()}, r.roundCount)
	for index := range values {
		if found, exists := findRecord(r.records, scenario, binary, index+1); exists {
			values[index] = m.read(found)
		}
	}
	return values
}

func (r report) writeFigure(w io.Writer, f figure, binary string) {
	values := r.listValues(f.measure, f.scenario, binary)
	var referenceText, ratioText, goalText string
	switch {
	case f.reference == "":
		goalText = r.judgeGoal(f, values)
	case f.reference != firstBinary || binary != r.binaries[0]:
		label, references := f.reference, r.listValues(f.measure, f.reference, binary)
		if f.reference == firstBinary {
			label, references = r.binaries[0], r.listValues(f.measure, f.scenario, r.binaries[0])
		}
		ratios := make([]float64, len(values))
		for index := range ratios {
			ratios[index] = values[index] / references[index]
			if math.IsInf(references[index], 1) {
				ratios[index] = math.NaN()
			}
		}
		referenceText, ratioText, goalText = label+": "+bench.FormatValues(references), bench.FormatValues(ratios), r.judgeGoal(f, ratios)
	}
	fmt.Fprintln(w, strings.Join([]string{f.scenario, f.measure.name, binary, bench.FormatValues(values), referenceText, ratioText, goalText}, "\t"))
}

// judgeGoal counts the rounds that meet the goal. A round without a value does not.
func (r report) judgeGoal(f figure, values []float64) string {
	if r.records[0].MachineCount > 1 {
		f.maximum = cmp.Or(f.separateMaximum, f.maximum)
	}
	metCount := 0
	for _, value := range values {
		if value >= f.minimum && value <= cmp.Or(f.maximum, math.MaxFloat64) {
			metCount++
		}
	}
	switch {
	case !slices.ContainsFunc(values, func(value float64) bool { return !math.IsNaN(value) }):
		return "no value"
	case f.maximum > 0:
		return fmt.Sprintf("<= %.3g: met in %d of %d", f.maximum, metCount, len(values))
	case f.minimum > 0:
		return fmt.Sprintf(">= %.3g: met in %d of %d", f.minimum, metCount, len(values))
	}
	return ""
}

// savePlots writes one file per scenario, with one color per binary.
func (r report) savePlots(directory string) error {
	if directory == "" {
		return nil
	}
	plots := map[string][]bench.Series{}
	for _, run := range r.records {
		if !run.isValid() || run.Result == nil {
			continue
		}
		if plots[run.Scenario] == nil {
			plots[run.Scenario] = make([]bench.Series, len(r.binaries))
		}
		series := &plots[run.Scenario][slices.Index(r.binaries, run.Binary)]
		series.Label, series.Timelines = run.Binary, append(series.Timelines, run.Result.Timeline)
	}
	err := os.MkdirAll(directory, 0o755)
	for name := range scenarios {
		if plots[name] != nil {
			err = errors.Join(err, bench.SavePlot(filepath.Join(directory, name+".svg"), plots[name]))
		}
	}
	return err
}
