package devcluster

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/service/config"
)

func init() { runtime.LockOSThread() } // TestMain runs on the main thread.

// TestMain makes the test binary act as a node when it is started as one.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	if slices.Contains(os.Args, "--ignore-sigterm") {
		signal.Ignore(syscall.SIGTERM)
	}
	if slices.Contains(os.Args, "--exit-main-thread") {
		go time.Sleep(time.Hour)
		_, _, _ = syscall.Syscall(syscall.SYS_EXIT, 0, 0, 0) // It does not return.
	}
	address := os.Args[slices.Index(os.Args, "--metrics-address")+1]
	fmt.Println(http.ListenAndServe(address, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RequestURI() == readinessPath && slices.Contains(os.Args, "--never-ready") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})))
	os.Exit(1)
}

func prepareEnvironment(t *testing.T, options Options) (*Environment, Launcher) {
	environment, err := Prepare(t.TempDir(), options)
	require.NoError(t, err)
	environment.manifest.IsPaired = true // The fake nodes serve no API. The move tests cover pairing.
	t.Cleanup(func() { require.NoError(t, environment.KillAll(context.Background())) })
	executable, err := os.Executable()
	require.NoError(t, err)
	return environment, Launcher{Executable: executable}
}

// listRunningPIDs opens the directory again, as a separate command would.
func listRunningPIDs(t *testing.T, environment *Environment) (pids []int) {
	reopened, err := Open(environment.directory)
	require.NoError(t, err)
	status, err := reopened.GetStatus()
	require.NoError(t, err)
	for _, node := range status.Nodes {
		if node.Running {
			pids = append(pids, node.PID)
		}
	}
	return pids
}

func TestNodesStartOnceAndRestartAfterSignals(t *testing.T) {
	environment, launcher := prepareEnvironment(t, Options{ClusterNames: []string{"a", "b"}})
	var group errgroup.Group
	for range 3 {
		group.Go(func() error { return environment.StartAll(t.Context(), launcher) })
	}
	require.NoError(t, group.Wait())
	pids := listRunningPIDs(t, environment)
	require.Len(t, pids, 10)

	require.NoError(t, syscall.Kill(pids[1], syscall.SIGSTOP))
	require.NoError(t, environment.StartNode(t.Context(), "a-1", launcher))
	require.NoError(t, syscall.Kill(pids[0], syscall.SIGKILL))
	require.NoError(t, environment.StartNode(t.Context(), "a-0", launcher))
	restarted := listRunningPIDs(t, environment)
	require.NotEqual(t, pids[0], restarted[0])
	require.Equal(t, pids[1:], restarted[1:])
	require.ErrorContains(t, environment.StartNode(t.Context(), "c-0", launcher), `no node "c-0"`)

	require.NoError(t, environment.KillNode(t.Context(), "b-4"))
	require.Equal(t, restarted[:9], listRunningPIDs(t, environment))
	require.NoError(t, syscall.Kill(pids[2], syscall.SIGSTOP))
	require.NoError(t, environment.StopAll(t.Context()))
	require.Empty(t, listRunningPIDs(t, environment))
	require.NoError(t, environment.WaitUntilStopped(t.Context()))
}

func TestFailedStartReportsLogAndLeavesNoProcess(t *testing.T) {
	environment, launcher := prepareEnvironment(t, Options{})
	listener, err := net.Listen("tcp", environment.manifest.Nodes[3].MetricsAddress)
	require.NoError(t, err)
	server := &http.Server{Handler: http.NotFoundHandler()}
	go func() { _ = server.Serve(listener) }()
	defer func() { require.NoError(t, server.Close()) }()

	err = environment.StartAll(t.Context(), launcher)
	require.ErrorIs(t, err, ErrNodeExited)
	require.ErrorContains(t, err, "node a-3")
	require.ErrorContains(t, err, "address already in use")
	require.Empty(t, listRunningPIDs(t, environment))
}

func TestOnlyStartAllWaitsForReadiness(t *testing.T) {
	environment, launcher := prepareEnvironment(t, Options{NodeArguments: []string{"--never-ready"}})
	require.NoError(t, environment.StartNode(t.Context(), "a-0", launcher))
	pids := listRunningPIDs(t, environment)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, environment.StartAll(ctx, launcher), context.DeadlineExceeded)
	require.Equal(t, pids, listRunningPIDs(t, environment))
}

func TestTerminationEscalatesToSIGKILL(t *testing.T) {
	environment, launcher := prepareEnvironment(t, Options{})
	launcher.Arguments = []string{"--ignore-sigterm"}
	started, err := environment.ensureResponding(t.Context(), environment.manifest.Nodes[0], launcher, livenessPath)
	require.NoError(t, err)
	require.NoError(t, started.terminateAndWait(t.Context(), 50*time.Millisecond))
	require.Empty(t, listRunningPIDs(t, environment))
}

// After SIGKILL, the main thread can exit before the thread that closes the files.
func TestNodeIsRunningUntilItsLastThreadExits(t *testing.T) {
	environment, launcher := prepareEnvironment(t, Options{})
	started, err := startProcess(environment.getNodeDirectory(environment.manifest.Nodes[0]), launcher, []string{"node", "--exit-main-thread"})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return started.getState() == stateExiting }, time.Minute, pollInterval)
	pids := listRunningPIDs(t, environment)

	require.NoError(t, syscall.Kill(started.PID, syscall.SIGKILL))
	require.NoError(t, started.waitForExit(t.Context()))
	require.Equal(t, []int{started.PID}, pids)
	require.Empty(t, listRunningPIDs(t, environment))
}

func TestReusedPIDAndZombieAreNotRunning(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, command.Start())
	actual, _, err := inspectProcess(command.Process.Pid)
	require.NoError(t, err)

	earlierProcess, earlierBoot := actual, actual
	earlierProcess.StartTicks--
	earlierBoot.BootID = "earlier"
	for _, stale := range []process{earlierProcess, earlierBoot} {
		require.Equal(t, stateExited, stale.getState())
		require.NoError(t, stale.sendSignal(syscall.SIGKILL))
	}

	require.NoError(t, actual.terminateAndWait(t.Context(), time.Minute))
	require.DirExists(t, fmt.Sprintf("/proc/%d", actual.PID))
	require.EqualError(t, command.Wait(), "signal: terminated")
}

func TestConcurrentEnvironmentsGetDistinctPorts(t *testing.T) {
	environments := make([]*Environment, 8)
	var group errgroup.Group
	for index := range environments {
		group.Go(func() (err error) {
			environments[index], err = Prepare(t.TempDir(), Options{})
			return err
		})
	}
	require.NoError(t, group.Wait())
	addresses := map[string]bool{}
	for _, environment := range environments {
		for _, node := range environment.manifest.Nodes {
			addresses[node.Address], addresses[node.MetricsAddress] = true, true
		}
	}
	require.Len(t, addresses, len(environments)*2*config.VoterCount)
}

func TestCandidatePortsAvoidEphemeralRange(t *testing.T) {
	ports, err := listCandidatePorts("16000\t65535\n")
	require.NoError(t, err)
	require.Equal(t, 15999, slices.Max(ports))
	ports, err = listCandidatePorts("1024\t65535\n")
	require.NoError(t, err)
	require.Equal(t, 65535, slices.Max(ports))
}

func TestPrepareKeepsExistingClusters(t *testing.T) {
	directory := t.TempDir()
	_, err := Open(directory)
	require.ErrorIs(t, err, fs.ErrNotExist)
	first, err := Prepare(directory, Options{NodeCount: 6})
	require.NoError(t, err)
	require.False(t, first.manifest.Nodes[5].Voter)
	credentials, err := os.ReadFile(first.GetConfigPath())
	require.NoError(t, err)

	for _, conflicting := range []Options{{NodeCount: 5}, {NodeCount: 3}, {ClusterNames: []string{"b"}}, {PartitionCount: 100}} {
		_, err := Prepare(directory, conflicting)
		require.Error(t, err, "%+v", conflicting)
	}
	require.NoError(t, os.Remove(first.GetConfigPath()))
	grown, err := Prepare(directory, Options{NodeCount: 7})
	require.NoError(t, err)
	require.Len(t, grown.manifest.Nodes, 7)
	require.Equal(t, first.manifest.Nodes, grown.manifest.Nodes[:6])
	recreated, err := os.ReadFile(first.GetConfigPath())
	require.NoError(t, err)
	require.Equal(t, credentials, recreated)
}

func TestPrepareRefusesForeignConfiguration(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, config.ClientFileName), nil, 0o600))
	_, err := Prepare(directory, Options{})
	require.ErrorContains(t, err, "does not belong to a local cluster")
}
