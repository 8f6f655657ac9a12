package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newVolumeMapCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "map NAME --offset BYTES",
		Short:   "Print the hash of the block at an offset",
		Long:    "Print the hash of the block at an offset. A block of zeros has a hash of 64 zeros.\n\n" + timeHelp,
		Example: "  varve volume map orders --offset 8192\n  varve volume map orders --offset 1MiB --at @1767225600.25",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	request := &varvev1.MapOffsetRequest{}
	var at units.Instant
	addParsedFlag(command, parsedFlag[uint64]{target: &request.Offset, parse: units.ParseBytes, typeName: "BYTES"},
		"offset", "", "position of any byte of the block")
	addInstantFlag(command, &at, "at", "instant to read (default: the present)")
	requireFlags(command, "offset")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
		request.Name = arguments[0]
		if request.At, err = app.resolveAndReportInstant(ctx, cluster, at); err != nil {
			return err
		}
		response, err := cluster.MapOffset(ctx, request)
		if err != nil {
			return err
		}
		return app.printResult(response, func(w io.Writer) { fmt.Fprintln(w, response.Hash) })
	})
	return command
}

type diffReport struct {
	ChangedBytes uint64      `json:"changed_bytes"`
	Ranges       []byteRange `json:"ranges"`
}

type byteRange struct {
	Offset uint64 `json:"offset"`
	Length uint64 `json:"length"`
}

func newVolumeDiffCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "diff NAME --from TIME",
		Short:   "List the byte ranges that differ between two instants",
		Long:    "List the byte ranges that differ between two instants.\n\n" + timeHelp,
		Example: "  varve volume diff orders --from \"1h ago\"\n  varve volume diff orders --from monday --to tuesday --json",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	var from units.Instant
	to := units.Instant{Kind: units.InstantRelative} // The present, fixed once for all pages.
	addInstantFlag(command, &from, "from", "first instant")
	addInstantFlag(command, &to, "to", "second instant (default: the present)")
	requireFlags(command, "from")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
		request := &varvev1.DiffVolumeRequest{Name: arguments[0]}
		if request.From, err = app.resolveAndReportInstant(ctx, cluster, from); err != nil {
			return err
		}
		if request.To, err = app.resolveAndReportInstant(ctx, cluster, to); err != nil {
			return err
		}
		report, err := collectDiff(ctx, cluster, request)
		if err != nil {
			return err
		}
		return app.printResult(report, func(w io.Writer) {
			fmt.Fprintln(w, "OFFSET\tLENGTH")
			for _, changed := range report.Ranges {
				fmt.Fprintf(w, "%d\t%d\n", changed.Offset, changed.Length)
			}
			fmt.Fprintln(w, "Changed in total:", units.FormatBytes(report.ChangedBytes))
		})
	})
	return command
}

func collectDiff(ctx context.Context, cluster *client.Client, request *varvev1.DiffVolumeRequest) (diffReport, error) {
	report := diffReport{Ranges: []byteRange{}}
	for {
		page, err := cluster.DiffVolume(ctx, request)
		if err != nil {
			return diffReport{}, err
		}
		for _, changed := range page.Ranges {
			report.Ranges = append(report.Ranges, byteRange{Offset: changed.Offset, Length: changed.Length})
			report.ChangedBytes += changed.Length
		}
		if page.NextOffset == nil {
			return report, nil
		}
		request.StartOffset = page.GetNextOffset()
	}
}
