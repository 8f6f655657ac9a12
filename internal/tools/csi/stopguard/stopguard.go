// Package stopguard makes drains and updates in Kubernetes wait until the next stop of a node is safe.
//
// A drain ignores the pods of a DaemonSet, so each machine gets an idle guard pod under one PodDisruptionBudget.
// The DaemonSet has the strategy OnDelete, and this package deletes its outdated pods.
//
// Invariants:
//   - One controller acts at a time, and reads the pods before it asks the cluster.
//   - The budget permits at most one missing guard among the machines with a running node, and none unless the
//     cluster was healthy. It is set before a guard is created, so a stopped controller permits at most one more drain.
//   - A running node is deleted only if the cluster permits its stop together with all machines that lack a guard.
package stopguard

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

const (
	// passDelayPerMachine, within its bounds, separates two passes. Each lists all pods and queries all nodes.
	passDelayPerMachine        = 100 * time.Millisecond
	minPassDelay, maxPassDelay = time.Second, 10 * time.Second
	statusTimeout              = 10 * time.Second
	passTimeout                = 30 * time.Second
	// leaseDuration exceeds passTimeout by the tolerated clock offset between two controllers.
	leaseDuration  = 45 * time.Second
	releaseTimeout = 2 * time.Second
	// closedBudget is a minAvailable that no cluster reaches.
	closedBudget = math.MaxInt32
)

type controller struct {
	cluster *client.Client
	daemon  *kubernetes.Daemon
	logger  *slog.Logger
	holder  string
	// loggedWaits has the last logged reason of each message.
	loggedWaits map[string]string
}

// Run controls daemon whenever this process holds its lease, until ctx ends.
func Run(ctx context.Context, cluster *client.Client, daemon *kubernetes.Daemon, logger *slog.Logger) {
	c := &controller{cluster: cluster, daemon: daemon, logger: logger, holder: rand.Text(), loggedWaits: map[string]string{}}
	for delay := time.Duration(0); retry.Sleep(ctx, delay) == nil; {
		machineCount, err := c.runPass(ctx)
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot guard the stops of nodes", "error", err)
		}
		delay = min(max(time.Duration(machineCount)*passDelayPerMachine, minPassDelay), maxPassDelay)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	_, _ = daemon.HoldLease(ctx, c.holder, 0) // Otherwise it expires.
}

// observation is the input of one pass.
type observation struct {
	*kubernetes.DaemonState
	// status has only a problem if the cluster did not answer.
	status *varvev1.ClusterStatus
	// running has the nodes that are neither down nor destroyed.
	running map[string]*varvev1.NodeStatus
}

func newObservation(state *kubernetes.DaemonState, status *varvev1.ClusterStatus) *observation {
	o := &observation{DaemonState: state, status: status, running: map[string]*varvev1.NodeStatus{}}
	for _, node := range status.Nodes {
		if node.State != "down" && node.State != "destroyed" {
			o.running[node.Name] = node
		}
	}
	return o
}

// isDispensable reports whether the cluster is healthy without the node of machine.
func (o *observation) isDispensable(machine string) bool {
	return o.status.Healthy && o.running[machine] == nil
}

func (c *controller) runPass(ctx context.Context) (machineCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	if isHeld, err := c.daemon.HoldLease(ctx, c.holder, leaseDuration); !isHeld {
		return 0, err
	}
	state, err := c.daemon.ReadState(ctx)
	if err != nil {
		return 0, err
	}
	observed := newObservation(state, c.readStatus(ctx))
	restarts := c.selectRestarts(ctx, observed)
	if err := c.updateGuards(ctx, observed, len(restarts) > 0); err != nil {
		return len(state.Pods), err
	}
	for _, machine := range restarts {
		c.logger.Info("deleting an outdated pod", "pod", state.Pods[machine].Name, "node", machine)
		err = errors.Join(err, c.daemon.DeletePod(ctx, state.Pods[machine]))
	}
	return len(state.Pods), err
}

func (c *controller) readStatus(ctx context.Context) *varvev1.ClusterStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := c.cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err != nil {
		return &varvev1.ClusterStatus{Problems: []string{err.Error()}}
	}
	return status
}

// updateGuards deletes the guards that protect nothing, sets the budget, and creates the missing guards, in this order.
func (c *controller) updateGuards(ctx context.Context, o *observation, isRestarting bool) error {
	protectedCount := 0
	var missing []string
	for machine, guard := range o.Guards {
		hasEnded := guard.Status.Phase == corev1.PodFailed || guard.Status.Phase == corev1.PodSucceeded
		if o.isDispensable(machine) || hasEnded {
			if err := c.daemon.DeleteGuard(ctx, guard); err != nil {
				return err
			}
		}
		if !o.isDispensable(machine) {
			protectedCount++
		}
	}
	for machine, pod := range o.Pods {
		if o.isDispensable(machine) {
			continue
		}
		isRestarting = isRestarting || pod.DeletionTimestamp != nil
		if o.Guards[machine] == nil {
			protectedCount, missing = protectedCount+1, append(missing, machine)
		}
	}
	minAvailable := closedBudget
	if o.status.Healthy && !isRestarting {
		minAvailable = max(protectedCount-1, 0)
	}
	c.logWait("drains wait until the cluster is healthy", o.status.Problems)
	err := c.daemon.SetBudget(ctx, o.DaemonState, minAvailable)
	for _, machine := range missing {
		if err == nil {
			err = c.daemon.CreateGuard(ctx, o.DaemonState, machine)
		}
	}
	return err
}

// logWait logs message when reasons have changed and are not empty.
func (c *controller) logWait(message string, reasons []string) {
	text := strings.Join(reasons, "; ")
	if text != "" && text != c.loggedWaits[message] {
		c.logger.Info(message, "reasons", text)
	}
	c.loggedWaits[message] = text
}
