package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/sys/atomicfile"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

func newNodeSaveZoneCommand(app *application) *cobra.Command {
	var label, outputPath, kubeconfigPath string
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "save-zone NODE --out FILE",
		Short:   "Write the zone label of a Kubernetes node to a file for --zone-file",
		Long:    "Write the zone label of a Kubernetes node to a file for \"node run --zone-file\". If the label\ncannot be read, an existing file stays, so that storage starts without the API server.",
		Example: "  varve node save-zone n1 --out /var/lib/varve/zone",
		Args:    acceptNames(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := applyTimeout(command.Context(), timeout)
			defer cancel()
			zone, readErr := readZoneLabel(ctx, kubeconfigPath, arguments[0], label)
			saved, err := readZoneFile(outputPath)
			switch {
			case readErr != nil && err != nil:
				return fmt.Errorf("read label %s of node %s: %w", label, arguments[0], readErr)
			case readErr != nil:
				fmt.Fprintf(app.stderr, "Keeping the zone in %s: %v\n", outputPath, readErr)
				zone = saved
			case err != nil || zone != saved: // An unchanged zone needs no space on a full disk.
				if err := atomicfile.Write(outputPath, []byte(zone+"\n")); err != nil {
					return err
				}
			}
			return app.printResult(map[string]string{"zone": zone}, func(w io.Writer) { fmt.Fprintf(w, "Zone: %q\n", zone) })
		},
	}
	command.Flags().StringVar(&label, "label", "topology.kubernetes.io/zone", "`KEY` of the label")
	command.Flags().StringVar(&outputPath, "out", "", "`FILE` to write")
	command.Flags().StringVar(&kubeconfigPath, "kubeconfig", "", "kubeconfig `FILE`, for use outside a pod")
	addTimeoutFlag(command, &timeout, "10s")
	requireFlags(command, "out")
	return command
}

// readZoneLabel maps any label value to a valid zone name.
func readZoneLabel(ctx context.Context, kubeconfigPath, nodeName, label string) (string, error) {
	client, err := kubernetes.NewClient(kubeconfigPath)
	if err != nil {
		return "", err
	}
	value, err := client.GetNodeLabel(ctx, nodeName, label)
	return strings.ReplaceAll(strings.ToLower(value), "_", "-"), err
}

func readZoneFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	return strings.TrimSpace(string(content)), err
}
