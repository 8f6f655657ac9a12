package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/anomaly"
)

// groupFindings is the result of `volume history` with a selector.
type groupFindings struct {
	anomaly.Report
	VolumeCount uint64            `json:"volume_count"`
	Errors      map[string]string `json:"errors"`
	// RestoreTime precedes every possible encryption that is not restored.
	RestoreTime anomaly.Time `json:"restore_time,omitzero"`
}

func (app *application) printGroupFindings(ctx context.Context, cluster *client.Client, selector string) error {
	response, err := cluster.ListAllFindings(ctx, selector)
	if err != nil {
		return err
	}
	if response.VolumeCount == 0 && selector != "" {
		return newNoMatchError(selector)
	}
	result := groupFindings{
		Report:      anomaly.Report{Findings: []anomaly.Finding{}, OmittedCount: int(response.OmittedFindingCount)},
		VolumeCount: response.VolumeCount, Errors: response.Errors,
	}
	for _, message := range response.Findings {
		finding := anomaly.NewFinding(message, cluster.GetClusterName())
		result.Findings = append(result.Findings, finding)
		isEarliest := result.RestoreTime.IsZero() || finding.RestoreTime.Before(result.RestoreTime.Time)
		if finding.Kind == anomaly.KindPossibleEncryption && !finding.IsRestored && isEarliest {
			result.RestoreTime = finding.RestoreTime
		}
	}
	slices.SortStableFunc(result.Findings, func(a, b anomaly.Finding) int { return a.StartTime.Compare(b.StartTime.Time) })
	if len(result.Errors) > 0 {
		name := slices.Min(slices.Collect(maps.Keys(result.Errors)))
		fmt.Fprintf(app.stderr, "Warning: findings may be missing for %d of %d volumes, such as %s: %s\n", len(result.Errors), result.VolumeCount, name, result.Errors[name])
	}
	return app.printResult(result, result.printText)
}

func (g groupFindings) printText(w io.Writer) {
	if len(g.Findings) == 0 {
		fmt.Fprintf(w, "No findings in %d volumes.\n", g.VolumeCount)
		return
	}
	fmt.Fprintln(w, "START\tVOLUME\tKIND\tWRITTEN\tINSTANT TO RESTORE")
	affected := map[string]bool{}
	for _, finding := range g.Findings {
		affected[finding.Volume] = true
		instant := finding.RestoreTime.String()
		if finding.IsRestored {
			instant = "already restored"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", finding.StartTime, finding.Volume, finding.Kind, units.FormatBytes(finding.WrittenBytes), instant)
	}
	fmt.Fprintf(w, "\n%d of %d volumes have findings.\n", len(affected), g.VolumeCount)
	if !g.RestoreTime.IsZero() {
		fmt.Fprintf(w, "The instant before all possible encryption that is not restored: %s\n", g.RestoreTime)
	}
	printFindingNotes(w, g.Report)
}
