package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/tools/demo"
)

func newDemoCommand(app *application) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "demo",
		Short: "Show a recovery from ransomware and two node crashes, and a move, on temporary clusters",
		Long: "Starts two clusters in a temporary directory, writes a volume through NBD, overwrites it with encrypted\n" +
			"data, kills two nodes, restores the instant before the overwrite, moves the volume to the other\n" +
			"cluster, verifies every byte and cleans up.",
		Example: "  varve demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			ctx, cancel := applyTimeout(command.Context(), timeout)
			defer cancel()
			output := app.stdout
			if app.jsonOutput {
				output = app.stderr
			}
			result, err := demo.Run(ctx, executable, output)
			if err != nil {
				return err
			}
			return app.printResult(result, func(w io.Writer) {
				fmt.Fprintf(w, "\nAll %d bytes equal the content before the overwrite, in another cluster, with two nodes down. Total: %.1f s.\n",
					result.VerifiedBytes, result.TotalSeconds)
			})
		},
	}
	addTimeoutFlag(command, &timeout, "5m")
	return command
}
