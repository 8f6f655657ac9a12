package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

const (
	maxWritesFlag     = "max-writes-per-second"
	maxWriteBytesFlag = "max-write-bytes-per-second"
)

func newVolumeSetLimitsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "set-limits NAME",
		Short: "Limit the write rate of a volume",
		Example: "  varve volume set-limits import --max-writes-per-second 5000 --max-write-bytes-per-second 100MiB\n" +
			"  varve volume set-limits import --max-writes-per-second 0",
		Args: acceptNames(cobra.ExactArgs(1)),
	}
	var writesPerSecond, bytesPerSecond uint64
	addWriteLimitFlags(command, &writesPerSecond, &bytesPerSecond)
	command.MarkFlagsOneRequired(maxWritesFlag, maxWriteBytesFlag)
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		request := &varvev1.SetWriteLimitsRequest{Name: arguments[0]}
		if command.Flags().Changed(maxWritesFlag) {
			request.MaxWritesPerSecond = &writesPerSecond
		}
		if command.Flags().Changed(maxWriteBytesFlag) {
			request.MaxWriteBytesPerSecond = &bytesPerSecond
		}
		return cluster.SetWriteLimits(ctx, request)
	})
	return command
}

func addWriteLimitFlags(command *cobra.Command, writesPerSecond, bytesPerSecond *uint64) {
	command.Flags().Uint64Var(writesPerSecond, maxWritesFlag, 0, "delay writes and trims beyond `COUNT` per second; 0 means no limit")
	addParsedFlag(command, parsedFlag[uint64]{target: bytesPerSecond, parse: units.ParseBytes, typeName: "BYTES"},
		maxWriteBytesFlag, "", "delay writes beyond this many bytes per second, such as 100MiB; 0 means no limit")
}

func describeWriteLimits(volume *varvev1.Volume) string {
	var limits []string
	if volume.MaxWritesPerSecond > 0 {
		limits = append(limits, fmt.Sprintf("%d writes/s", volume.MaxWritesPerSecond))
	}
	if volume.MaxWriteBytesPerSecond > 0 {
		limits = append(limits, units.FormatBytes(volume.MaxWriteBytesPerSecond)+"/s")
	}
	return cmp.Or(strings.Join(limits, ", "), "-")
}
