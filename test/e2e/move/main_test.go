// Package move_test moves volumes between local clusters, with a binary that has pause points.
package move_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const mebibyte = 1 << 20

func TestMain(m *testing.M) {
	if err := os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -tags=defects"); err != nil {
		panic(err)
	}
	harness.RunTests(m)
}

// fixture is a directory of paired clusters. c exists only if it was requested.
type fixture struct {
	a, b, c        *harness.Cluster
	pauseDirectory string
}

// moveStatus is an element of the output of `varve volume moves`.
type moveStatus struct {
	Volume            string  `json:"volume"`
	State             string  `json:"state"`
	Warm              bool    `json:"warm"`
	CompletedFraction float64 `json:"completed_fraction"`
	RemainingTime     string  `json:"remaining_time"`
	Problem           string  `json:"problem"`
}

// testSlots limits the tests that run at once. Each has 10 or 15 nodes, and mostly waits for failure detection.
var testSlots = make(chan struct{}, 4)

func runInParallel(t *testing.T) {
	t.Parallel()
	testSlots <- struct{}{}
	t.Cleanup(func() { <-testSlots })
}

func startFixture(t *testing.T, upArguments ...string) *fixture {
	return startFixtureWithEnvironment(t, nil, upArguments...)
}

func startFixtureWithEnvironment(t *testing.T, environment []string, upArguments ...string) *fixture {
	runInParallel(t)
	f := &fixture{pauseDirectory: t.TempDir()}
	f.a = harness.StartClusterWithEnvironment(t, append(environment, "VARVE_PAUSE_DIRECTORY="+f.pauseDirectory), upArguments...)
	f.b, f.c = f.a.SelectCluster("b"), f.a.SelectCluster("c")
	return f
}

// holdPoint makes every node stop at point until release is called.
func (f *fixture) holdPoint(t *testing.T, point defect.Point) (release func()) {
	path := filepath.Join(f.pauseDirectory, string(point))
	require.NoError(t, os.RemoveAll(path+".reached"))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	release = func() { require.NoError(t, os.RemoveAll(path)) }
	t.Cleanup(release)
	return release
}

// waitForPoint returns the node that has reached a held point.
func (f *fixture) waitForPoint(t *testing.T, point defect.Point) harness.Node {
	var pid int
	harness.WaitUntil(t, "a node reaches "+string(point), func() bool {
		content, _ := os.ReadFile(filepath.Join(f.pauseDirectory, string(point)+".reached"))
		pid, _ = strconv.Atoi(string(content))
		return pid != 0
	})
	nodes := f.a.ListNodes(t)
	return nodes[slices.IndexFunc(nodes, func(node harness.Node) bool { return node.PID == pid })]
}

// getLink returns the process of the link between a and b.
func (f *fixture) getLink(t *testing.T) harness.Node {
	var status struct {
		Links []harness.Node `json:"links"`
	}
	f.a.RunJSON(t, &status, "dev", "status", "--dir", f.a.Directory)
	return status.Links[0]
}

// cutLink drops all traffic between a and b, without closing a connection, until heal is called.
func (f *fixture) cutLink(t *testing.T) (heal func()) {
	pid := f.getLink(t).PID
	harness.SignalProcesses(t, syscall.SIGSTOP, pid)
	heal = func() { require.NoError(t, syscall.Kill(pid, syscall.SIGCONT)) }
	t.Cleanup(heal)
	return heal
}

// sumMetric adds the samples of nodes whose line starts with prefix.
func sumMetric(t *testing.T, prefix string, nodes ...harness.Node) (sum int) {
	for _, node := range nodes {
		response, err := http.Get(node.MetricsURL)
		require.NoError(t, err)
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if line := lines.Text(); strings.HasPrefix(line, prefix) {
				value, err := strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64)
				require.NoError(t, err)
				sum += int(value)
			}
		}
		require.NoError(t, response.Body.Close())
	}
	return sum
}

// countLinkBytes returns the bytes that have crossed the link toward a cluster.
func (f *fixture) countLinkBytes(t *testing.T, to string) int {
	return sumMetric(t, fmt.Sprintf("varve_wan_bytes_total{to=%q}", to), f.getLink(t))
}

// startCommand runs a command in the background. interrupt sends it SIGINT.
func startCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) (wait func() error, interrupt func()) {
	command := cluster.NewCommand(harness.NewContext(t), t, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	require.NoError(t, command.Start())
	wait = func() error {
		if err := command.Wait(); err != nil {
			return fmt.Errorf("varve %q: %w: %s", arguments, err, &stderr)
		}
		return nil
	}
	return wait, func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.Error(t, wait())
	}
}

func listMoves(t *testing.T, cluster *harness.Cluster, flags ...string) (moves []moveStatus) {
	cluster.RunJSON(t, &moves, append([]string{"volume", "moves"}, flags...)...)
	return moves
}

func waitUntilNoMoveIsOpen(t *testing.T, clusters ...*harness.Cluster) {
	for _, cluster := range clusters {
		harness.WaitUntil(t, "no move is open", func() bool { return len(listMoves(t, cluster)) == 0 })
	}
}

func waitUntilHydrated(t *testing.T, cluster *harness.Cluster, name string) {
	harness.WaitUntil(t, "volume "+name+" is hydrated", func() bool { return cluster.ShowVolume(t, name).Hydrated })
}

// createFilledVolume returns an attached volume of new content, which is not in its heat map.
func createFilledVolume(t *testing.T, cluster *harness.Cluster, name string, sizeBytes int) (harness.Attachment, []byte) {
	attachment, content := cluster.CreateAndAttachVolume(t, name, sizeBytes), harness.GenerateBytes(sizeBytes)
	attachment.WriteBytes(t, 0, content)
	return attachment, content
}

func attachClone(t *testing.T, cluster *harness.Cluster, source, name, at string) harness.Attachment {
	cluster.Run(t, "volume", "clone", source, name, "--at", at)
	return cluster.AttachVolume(t, name)
}

// destroyCluster kills all nodes of a cluster and deletes their data.
func (f *fixture) destroyCluster(t *testing.T, name string) {
	for _, node := range f.a.ListNodes(t) {
		if node.Cluster == name {
			f.a.KillNodes(t, node.Name)
			require.NoError(t, os.RemoveAll(node.DataDirectory))
		}
	}
}
