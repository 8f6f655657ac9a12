package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/config"
	varvenode "github.com/varve-storage/varve/internal/service/node"
)

// Paths on a node's metrics address.
const (
	livenessPath  = "/healthz"                // It answers without the other nodes.
	readinessPath = "/readyz?exclude=cluster" // It answers once the node serves I/O.
)

const rejoinTimeout = 5 * time.Second

// ErrNodeExited reports that a node's process ended while it was expected to start.
var ErrNodeExited = errors.New("the process exited")

var probeClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Launcher says how to start node processes.
type Launcher struct {
	// Executable is the path of the varve binary.
	Executable string
	// Detach lets the processes continue after the caller exits. Otherwise the kernel kills them then.
	Detach bool
	// Arguments follow Options.NodeArguments, and are not stored.
	Arguments []string
}

// NodeStatus describes a node and its process.
type NodeStatus struct {
	Node
	// PID belongs to the most recent process. It is 0 if the node never started.
	PID int `json:"pid"`
	// Running stays true until the process has released its data directory and its ports.
	Running       bool   `json:"running"`
	DataDirectory string `json:"data_dir"`
	LogFile       string `json:"log_file"`
	MetricsURL    string `json:"metrics_url"`
}

// Status describes all nodes of an environment.
type Status struct {
	ConfigPath string       `json:"config"`
	Nodes      []NodeStatus `json:"nodes"`
	// Links are the processes that emulate the WAN. Pausing or killing one cuts its link.
	Links []NodeStatus `json:"links,omitempty"`
}

// GetStatus inspects the node processes. It does not contact them, so a paused node counts as running.
func (e *Environment) GetStatus() (Status, error) {
	status := Status{ConfigPath: e.GetConfigPath()}
	for _, node := range e.listProcesses() {
		p, err := loadProcess(e.getNodeDirectory(node))
		if err != nil {
			return Status{}, err
		}
		list := &status.Nodes
		if node.isLink() {
			list = &status.Links
		}
		*list = append(*list, NodeStatus{
			Node:          node,
			PID:           p.PID,
			Running:       p.getState() != stateExited,
			DataDirectory: e.getDataDirectory(node),
			LogFile:       filepath.Join(e.getNodeDirectory(node), logFileName),
			MetricsURL:    "http://" + node.MetricsAddress + "/metrics",
		})
	}
	return status, nil
}

// RelocateCluster makes the data directory of each node of a cluster a symbolic link into directory. It must precede their first start.
func (e *Environment) RelocateCluster(name, directory string) (err error) {
	for _, node := range e.manifest.Nodes {
		if node.Cluster == name {
			target := filepath.Join(directory, string(node.Name))
			err = errors.Join(err, os.Mkdir(target, 0o700), os.MkdirAll(e.getNodeDirectory(node), 0o700), os.Symlink(target, e.getDataDirectory(node)))
		}
	}
	return err
}

// StartAll starts or resumes every node and link, waits until all serve I/O, and pairs the clusters.
// If that fails, it kills the processes that it started.
func (e *Environment) StartAll(ctx context.Context, launcher Launcher) error {
	if err := e.stopOutdatedLinks(ctx); err != nil {
		return err
	}
	started := make([]process, len(e.listProcesses()))
	group, groupCtx := errgroup.WithContext(ctx)
	for index, node := range e.listProcesses() {
		group.Go(func() (err error) {
			started[index], err = e.ensureResponding(groupCtx, node, launcher, readinessPath)
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		err = e.pairClusters(ctx)
	}
	if err != nil {
		cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), terminationTimeout)
		defer cancel()
		for _, p := range started {
			err = errors.Join(err, p.killAndWait(cleanupCtx))
		}
	}
	return err
}

// StartNode starts or resumes one node, and succeeds once its process responds, whatever the state of the others.
//
// A restarted voter counts toward the catalog's quorum only after it has rejoined. So that the caller
// can stop another node next, StartNode also waits up to rejoinTimeout for that, if a quorum is running.
func (e *Environment) StartNode(ctx context.Context, name id.Node, launcher Launcher) error {
	node, err := e.GetNode(name)
	if err != nil {
		return err
	}
	if _, err := e.ensureResponding(ctx, node, launcher, livenessPath); err != nil || node.isLink() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rejoinTimeout)
	defer cancel()
	for {
		status, err := e.GetStatus()
		if err != nil {
			return err
		}
		if status.countRunning(func(other Node) bool { return other == node }) == 0 {
			return e.describeStartFailure(node, ErrNodeExited)
		}
		otherVoters := status.countRunning(func(other Node) bool { return other != node && other.Cluster == node.Cluster && other.Voter })
		if otherVoters <= config.VoterCount/2 || probeNode(ctx, node, readinessPath) || retry.Sleep(ctx, pollInterval) != nil {
			return nil
		}
	}
}

func (s Status) countRunning(matches func(Node) bool) (count int) {
	for _, node := range s.Nodes {
		if node.Running && matches(node.Node) {
			count++
		}
	}
	return count
}

// KillNode sends SIGKILL to a node and waits until its process has exited.
func (e *Environment) KillNode(ctx context.Context, name id.Node) error {
	node, err := e.GetNode(name)
	if err != nil {
		return err
	}
	p, err := loadProcess(e.getNodeDirectory(node))
	if err != nil {
		return err
	}
	return p.killAndWait(ctx)
}

// StopAll terminates every node, removes their block devices and keeps the data.
func (e *Environment) StopAll(ctx context.Context) error {
	return e.stopNodes(func(p process) error { return p.terminateAndWait(ctx, terminationTimeout) })
}

// KillAll is StopAll without an orderly shutdown.
func (e *Environment) KillAll(ctx context.Context) error {
	return e.stopNodes(func(p process) error { return p.killAndWait(ctx) })
}

// WaitUntilStopped returns nil once no node is running.
func (e *Environment) WaitUntilStopped(ctx context.Context) error {
	for {
		status, err := e.GetStatus()
		if err != nil || !slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool { return node.Running }) {
			return err
		}
		if err := retry.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// stopNodes calls stop for all nodes concurrently, and removes their block devices.
func (e *Environment) stopNodes(stop func(process) error) error {
	var group errgroup.Group
	for _, node := range e.listProcesses() {
		group.Go(func() error {
			p, err := loadProcess(e.getNodeDirectory(node))
			if err != nil {
				return err
			}
			if err := stop(p); err != nil || node.isLink() {
				return err
			}
			return varvenode.RemoveDevices(e.getJoinPath(node), node.Name)
		})
	}
	return group.Wait()
}

// ensureResponding waits until node answers probePath, and starts at most one process, which it
// returns. An existing process may be about to exit from a signal, so each poll checks it again.
func (e *Environment) ensureResponding(ctx context.Context, node Node, launcher Launcher, probePath string) (started process, err error) {
	directory := e.getNodeDirectory(node)
	var current process
	startOrResume := func(*os.File) (err error) {
		if current, err = loadProcess(directory); err != nil {
			return err
		}
		if current.getState() != stateExited {
			return current.sendSignal(syscall.SIGCONT)
		}
		started, err = startProcess(directory, launcher, slices.Concat(e.buildArguments(node), launcher.Arguments))
		current = started
		return err
	}
	for startTime := time.Now(); err == nil; err = retry.Sleep(ctx, pollInterval+time.Since(startTime)/20) {
		if current.getState() == stateExited {
			if started != (process{}) {
				err = ErrNodeExited
				break
			}
			if err := runWithLock(e.getPath(lockFileName), startOrResume); err != nil {
				return started, fmt.Errorf("start node %s: %w", node.Name, err)
			}
		}
		if probeNode(ctx, node, probePath) && current.getState() == stateRunning {
			return started, nil
		}
	}
	return started, e.describeStartFailure(node, err)
}

func (e *Environment) describeStartFailure(node Node, cause error) error {
	directory := e.getNodeDirectory(node)
	tail, err := readLogTail(directory)
	return errors.Join(fmt.Errorf("node %s did not start: %w; %s ends with:\n%s", node.Name, cause, filepath.Join(directory, logFileName), tail), err)
}

func probeNode(ctx context.Context, node Node, path string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MetricsAddress+path, nil)
	if err != nil {
		return false
	}
	response, err := probeClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (e *Environment) buildArguments(node Node) []string {
	if node.isLink() {
		return []string{"dev", "link", "--dir", e.directory, "--timeout", "0", string(node.Name)}
	}
	arguments := []string{
		"node", "run",
		"--name", string(node.Name),
		"--join", e.getJoinPath(node),
		"--data-dir", e.getDataDirectory(node),
		"--advertise", node.Address,
		"--listen", node.Address,
		"--metrics-address", node.MetricsAddress,
	}
	if node.IsClientOnly {
		arguments = append(arguments, "--client-only")
	}
	return append(arguments, e.manifest.NodeArguments...)
}

func (e *Environment) getJoinPath(node Node) string {
	return e.getPath("clusters", node.Cluster, config.JoinFileName)
}

func (e *Environment) getNodeDirectory(node Node) string {
	return e.getPath("nodes", string(node.Name))
}

func (e *Environment) getDataDirectory(node Node) string {
	return filepath.Join(e.getNodeDirectory(node), "data")
}
