// Package systemd follows the runbooks with the Debian package, in a guest whose process 1 is systemd.
package systemd

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
	"github.com/varve-storage/varve/test/guest"
)

const guestTimeout = 15 * time.Minute

var packageDirectory = flag.String("package-directory", "", "directory with the Debian packages that run.sh prepares")

//go:embed runbooks.sh
var runbooksScript string

func TestMain(m *testing.M) { testbed.RunTests(m) }

// startOtherNodes starts four voters and one further node on this machine. The guest is the fifth voter.
func startOtherNodes(t *testing.T, configDirectory, guestAddress string, firstPort int) {
	addresses := []string{guestAddress + ":7400"}
	for index := range 5 {
		addresses = append(addresses, fmt.Sprintf("%s:%d", guest.GatewayAddress, firstPort+index))
	}
	harness.CLI{}.Run(t, "cluster", "init", "east", "--voters", strings.Join(addresses[:5], ","), "--partitions=256", "--out", configDirectory)
	for _, address := range addresses[1:] {
		harness.StartDaemon(t, harness.GetBinary(t), "node", "run", "--join", filepath.Join(configDirectory, "join.yaml"),
			"--advertise", address, "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir(), "--log-preallocation=4MiB")
	}
}

func TestRunbooks(t *testing.T) {
	if *packageDirectory == "" {
		t.Skip("run test/release/systemd/run.sh")
	}
	network := guest.CreateNetwork(t)
	for index, driver := range []string{"nbd", "loop"} {
		networkInterface := network.AddInterface(t)
		t.Run(driver, func(t *testing.T) {
			t.Parallel()
			config := guest.Config{SharedDirectory: t.TempDir(), Interface: networkInterface, DiskPath: filepath.Join(t.TempDir(), "disk"), UseSystemd: true}
			harness.RunProgram(t, "mkfs.ext4", "-q", config.DiskPath, "4G")
			harness.RunProgram(t, "cp", "-rT", *packageDirectory, config.SharedDirectory)
			startOtherNodes(t, filepath.Join(config.SharedDirectory, "east"), networkInterface.Address, 7401+10*index)
			for _, function := range []string{"run_first_boot", "run_second_boot"} {
				config.Script = fmt.Sprintf("driver=%s node=%s\n%s\n%s", driver, networkInterface.Address, runbooksScript, function)
				ctx, cancel := context.WithTimeout(t.Context(), guestTimeout)
				t.Cleanup(cancel)
				require.NoError(t, guest.Start(t, config).Wait(ctx), function)
			}
		})
	}
}
