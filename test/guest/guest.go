// Package guest runs a script in a QEMU guest with Debian's kernel, for tests that need a
// module which this machine lacks, or that change settings of the whole machine.
//
// The guest sees this machine's /usr below a writable overlay, so it can run every installed
// program, and modprobe loads any module. Everything else is in memory.
//
// Invariant: the guest can change only Config.SharedDirectory and Config.DiskPath, and has no
// network without Config.Interface.
package guest

import (
	"cmp"
	"context"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

var (
	//go:embed build.sh
	buildScript string
	//go:embed init.sh
	initScript string
)

// Config describes a guest.
type Config struct {
	// Script runs as root under `bash -euo pipefail`. The guest powers off when it ends.
	Script string
	// SharedDirectory is /shared in the guest.
	SharedDirectory string
	// MemoryMiB defaults to 3072.
	MemoryMiB int
	// Interface, if set, is eth0 in the guest.
	Interface *Interface
	// DiskPath, if set, is a file that is /dev/vda in the guest once virtio_blk is loaded.
	DiskPath string
	// UseSystemd makes systemd process 1. Script then runs in a service, and an orderly shutdown follows.
	UseSystemd bool
	// Console defaults to the output of the test.
	Console io.Writer
}

// Guest is a running guest. It is killed when the test ends.
type Guest struct {
	statusPath string
	cancel     context.CancelFunc
	exited     chan struct{}
	exitError  error
}

// Start boots a guest. The first call on a machine downloads about 110 MB into the user's cache directory.
func Start(t testing.TB, config Config) *Guest {
	t.Helper()
	qemu, image, controlDirectory := testenv.RequireProgram(t, "qemu-system-x86_64"), buildImage(t), t.TempDir()
	var deviceArguments []string
	if config.Interface != nil {
		deviceArguments, config.Script = config.Interface.formatQEMUArguments(), config.Interface.formatSetupScript()+config.Script
	}
	if config.DiskPath != "" {
		deviceArguments = append(deviceArguments, "-drive", "if=virtio,format=raw,file="+escapeOptionValue(config.DiskPath))
	}
	require.NoError(t, os.WriteFile(filepath.Join(controlDirectory, "script"), []byte(config.Script), 0o600))
	arguments := slices.Concat([]string{
		qemu, "-accel", "tcg", "-smp", strconv.Itoa(min(runtime.NumCPU(), 4)), "-m", strconv.Itoa(cmp.Or(config.MemoryMiB, 3072)),
		"-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot",
		"-kernel", filepath.Join(image, "vmlinuz"), "-initrd", filepath.Join(image, "initramfs"),
		// Under load the watchdog would replace the TSC with a clock that needs emulated I/O for each reading.
		"-append", "console=ttyS0 quiet panic=-1 no_timer_check maxcpus=1 tsc=reliable net.ifnames=0 use_systemd=" + strconv.FormatBool(config.UseSystemd),
	},
		formatShare("usr", "/usr", true),
		formatShare("alternatives", "/etc/alternatives", true),
		formatShare("modules", filepath.Join(image, "modules"), true),
		formatShare("control", controlDirectory, false),
		formatShare("shared", config.SharedDirectory, false),
		deviceArguments,
	)
	ctx, cancel := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout = cmp.Or(config.Console, t.Output())
	command.Stderr, command.SysProcAttr = command.Stdout, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	g := &Guest{statusPath: filepath.Join(controlDirectory, "status"), cancel: cancel, exited: make(chan struct{})}
	go func() {
		runtime.LockOSThread() // Pdeathsig fires when the parent thread exits.
		defer runtime.UnlockOSThread()
		g.exitError = command.Run()
		close(g.exited)
	}()
	t.Cleanup(func() { <-g.exited })
	return g
}

// CutPower kills the guest and waits until it has exited.
func (g *Guest) CutPower() {
	g.cancel()
	<-g.exited
}

// Wait waits until the guest has powered off, and returns an error unless its script succeeded.
func (g *Guest) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-g.exited:
	}
	content, err := os.ReadFile(g.statusPath)
	if err := cmp.Or(g.exitError, err); err != nil {
		return fmt.Errorf("guest ended before its script: %w", err)
	}
	if status := strings.TrimSpace(string(content)); status != "0" {
		return fmt.Errorf("guest script exited with status %s", status)
	}
	return nil
}

func escapeOptionValue(value string) string { return strings.ReplaceAll(value, ",", ",,") }

func formatShare(tag, path string, readOnly bool) []string {
	option := fmt.Sprintf("local,mount_tag=%s,path=%s,security_model=none,multidevs=remap", tag, escapeOptionValue(path))
	if readOnly {
		option += ",readonly=on"
	}
	return []string{"-virtfs", option}
}

// buildImage returns the cached output directory of build.sh.
func buildImage(t testing.TB) string {
	if runtime.GOARCH != "amd64" {
		testenv.ReportMissing(t, "architecture amd64")
	}
	for _, program := range []string{"apt-get", "depmod", "xz"} {
		testenv.RequireProgram(t, program)
	}
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	image := filepath.Join(cacheDirectory, "varve-guest", fmt.Sprintf("%.8x", sha256.Sum256([]byte(buildScript+initScript))))
	if _, err := os.Stat(image); err == nil {
		return image
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(image), 0o755))
	outputDirectory, err := os.MkdirTemp(filepath.Dir(image), "incomplete-")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(outputDirectory)) }()
	output, err := exec.CommandContext(t.Context(), "sh", "-c", buildScript, "build.sh", outputDirectory, initScript).CombinedOutput()
	require.NoError(t, err, "%s", output)
	if err := os.Rename(outputDirectory, image); !os.IsExist(err) { // Another process may have built it meanwhile.
		require.NoError(t, err)
	}
	return image
}
