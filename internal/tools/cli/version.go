package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/base/version"
)

func newVersionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  varve version --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": version.Get(), "go_version": runtime.Version(), "platform": platform}
			return app.printResult(result, func(w io.Writer) {
				fmt.Fprintln(w, "varve", version.Get(), runtime.Version(), platform)
			})
		},
	}
}
