// Package kernelnbd repeats the tests of block devices in a guest whose kernel has the NBD driver.
package kernelnbd

import (
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/guest"
)

const guestScript = `
modprobe -a nbd loop ext4 xfs
dmesg --console-off
cp -r /shared/* /tmp
/tmp/device.test -test.v -test.timeout 5m
mkdir -p /tmp/test/devices
cd /tmp/test/devices # A test reads ../../docs.
export GOMAXPROCS=1 # Waking another emulated CPU costs more than it gains.
XDG_CACHE_HOME=/tmp VARVE_TEST_BINARY=/tmp/varve /tmp/devices.test -test.v -test.timeout 35m -test.parallel 1 -full-size \
  -test.run "$(cat /shared/pattern)"
`

var (
	useGuest    = flag.Bool("guest", false, "run the test, which downloads a kernel from Debian")
	testPattern = flag.String("guest-run", "FileSystem|MountSurvives(Restarts|Crashes|Upgrade)|FencedDevice|LostDevice", "tests of test/devices to run in the guest")
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func TestKernelNBDInGuest(t *testing.T) {
	if !*useGuest {
		t.Skip("needs the flag -guest")
	}
	directory := t.TempDir()
	harness.RunProgram(t, "cp", harness.GetBinary(t), filepath.Join(directory, "varve"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "pattern"), []byte(*testPattern), 0o600))
	require.NoError(t, os.CopyFS(filepath.Join(directory, "docs"), os.DirFS("../../../docs")))
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	previousBinary := harness.GetPreviousReleaseBinary(t)
	harness.RunProgram(t, "install", "-D", previousBinary, filepath.Join(directory, strings.TrimPrefix(previousBinary, cacheDirectory)))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", directory, "..", "../../../internal/export/device").CombinedOutput()
	require.NoError(t, err, "%s", output)
	var console strings.Builder
	config := guest.Config{Script: guestScript, SharedDirectory: directory, MemoryMiB: 4096, Console: io.MultiWriter(&console, t.Output())}
	require.NoError(t, guest.Start(t, config).Wait(t.Context()))
	require.Contains(t, console.String(), "the device is /dev/nbd")
}
