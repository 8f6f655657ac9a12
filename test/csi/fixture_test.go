// Package csi tests `varve csi` through its socket, with real clusters, devices and mounts.
package csi

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

func TestMain(m *testing.M) {
	_, _ = controlplane.DownloadSnapshotModule() // The tests that need the module report a failure.
	testbed.RunTests(m)
}

func startCluster(t testing.TB, upArguments ...string) *harness.Cluster {
	t.Helper()
	testbed.RequireNamespaces(t)
	testenv.RequireProgram(t, "mkfs.ext4")
	testenv.RequireProgram(t, "mkfs.xfs")
	if _, err := os.Stat("/dev/fuse"); err != nil {
		testenv.ReportMissing(t, "/dev/fuse")
	}
	return harness.StartCluster(t, upArguments...)
}

// driverProcess is a `varve csi` with a credential of the CSI role.
type driverProcess struct {
	spec.ControllerClient
	spec.GroupControllerClient
	spec.NodeClient
	endpoint    string
	configPath  string
	arguments   []string
	environment []string
	logFile     *os.File
	command     *exec.Cmd
}

func startDriver(t testing.TB, cluster *harness.Cluster, node string, flags ...string) *driverProcess {
	t.Helper()
	directory, err := os.MkdirTemp("/tmp", "varve-csi-") // TMPDIR can be too long for a socket path.
	require.NoError(t, err)
	configPath := filepath.Join(directory, "csi.yaml")
	cluster.Run(t, "credential", "issue", "driver", "--role", "csi", "--out", configPath)
	d := &driverProcess{endpoint: "unix://" + filepath.Join(directory, "csi.sock"), configPath: configPath}
	d.arguments = append([]string{"csi", "--config", configPath, "--endpoint", d.endpoint, "--node", node}, flags...)
	d.environment = []string{"KUBERNETES_SERVICE_HOST="} // The tests themselves may run in a pod.
	d.logFile, err = os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		d.stopProcess(syscall.SIGKILL)
		log, err := os.ReadFile(d.logFile.Name())
		require.NoError(t, err)
		harness.LogTailOnFailure(t, "the driver on "+node, d.logFile.Name())
		require.NoError(t, d.logFile.Close())
		require.NoError(t, os.RemoveAll(directory))
		require.NotContains(t, string(log), "DATA RACE")
	})
	d.startProcess(t)
	return d
}

func (d *driverProcess) startProcess(t testing.TB, environment ...string) {
	t.Helper()
	d.command = harness.CLI{Environment: slices.Concat(d.environment, environment)}.NewCommand(context.Background(), t, d.arguments...)
	d.command.Stderr, d.command.SysProcAttr = d.logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, d.command.Start())
	connection, err := grpc.NewClient(d.endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	d.ControllerClient, d.NodeClient = spec.NewControllerClient(connection), spec.NewNodeClient(connection)
	d.GroupControllerClient = spec.NewGroupControllerClient(connection)
	harness.WaitUntil(t, "the driver is ready", func() bool {
		connection.ResetConnectBackoff()
		_, err := spec.NewIdentityClient(connection).Probe(t.Context(), &spec.ProbeRequest{})
		return err == nil
	})
}

func (d *driverProcess) stopProcess(signal syscall.Signal) {
	if d.command.Process.Signal(signal) == nil {
		_ = d.command.Wait() // The signal is the expected cause.
	}
}

// newMountDirectory returns a temporary directory whose mounts end with the test.
func newMountDirectory(t testing.TB) string {
	directory := t.TempDir()
	t.Cleanup(func() {
		for _, mount := range listMounts(t, directory) {
			require.NoError(t, syscall.Unmount(mount.Mountpoint, syscall.MNT_DETACH))
		}
	})
	return directory
}

func listMounts(t testing.TB, directory string) []*mountinfo.Info {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(directory))
	require.NoError(t, err)
	return mounts
}

func requireCode(t testing.TB, expected codes.Code, err error) {
	t.Helper()
	require.Equal(t, expected.String(), status.Code(err).String(), "error: %v", err)
}
