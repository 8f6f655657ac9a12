package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

const (
	pollInterval = 250 * time.Millisecond
	// A cluster counts as healthy from the first of stableStatusCount healthy answers in a row.
	stableStatusCount = 4
)

// cluster controls local nodes through the command line of their own binary, so it works with every release.
type cluster struct {
	*options
	environment *devcluster.Environment
}

// getLauncher derives the zone from the initial node count, which removals do not change.
func (c *cluster) getLauncher(nodeIndex int) (devcluster.Launcher, error) {
	launcher := devcluster.Launcher{Executable: c.binaryPath}
	status, err := c.environment.GetStatus()
	if err == nil && c.zoneCount > 1 {
		launcher.Arguments = []string{"--zone", fmt.Sprint("zone-", nodeIndex*c.zoneCount/len(status.Nodes))}
	}
	return launcher, err
}

func getNodeName(index int) id.Node { return id.Node(fmt.Sprintf("a-%d", index)) }

// runCommand decodes the command's output into result, unless that is nil. It does so after a failure too.
func (c *cluster) runCommand(ctx context.Context, result any, arguments ...string) error {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, c.binaryPath, slices.Concat([]string{"--config", c.environment.GetConfigPath(), "--json"}, arguments)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("varve %v: %w: %s", arguments, err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	if result != nil && len(output) > 0 {
		err = errors.Join(err, json.Unmarshal(output, result))
	}
	return err
}

// createVolume returns the NBD URI of the new, attached volume.
func (c *cluster) createVolume(ctx context.Context, name string, sizeBytes uint64, nodeIndex int, flags ...string) (string, error) {
	if err := c.runCommand(ctx, nil, append([]string{"volume", "create", name, "--size", fmt.Sprint(sizeBytes)}, flags...)...); err != nil {
		return "", err
	}
	return c.attachVolume(ctx, name, nodeIndex)
}

func (c *cluster) attachVolume(ctx context.Context, name string, nodeIndex int) (string, error) {
	var attachment struct {
		URI string `json:"nbd_uri"`
	}
	err := c.runCommand(ctx, &attachment, "volume", "attach", name, "--node", string(getNodeName(nodeIndex)))
	return attachment.URI, err
}

// useExport connects to the attached volume, calls use, and detaches the volume, which publishes its writes.
func (c *cluster) useExport(ctx context.Context, name, uri string, use func(*nbd.Client) error) error {
	export, err := nbd.Dial(ctx, uri)
	if err != nil {
		return err
	}
	return errors.Join(use(export), export.Close(), c.runCommand(ctx, nil, "volume", "detach", name))
}

// waitUntilHealthy returns the time since which the cluster has been healthy.
func (c *cluster) waitUntilHealthy(ctx context.Context) (healthyTime time.Time, err error) {
	for healthyCount := 0; healthyCount < stableStatusCount; {
		var status struct {
			Healthy  bool
			Problems []string
		}
		requestTime := time.Now()
		statusError := c.runCommand(ctx, &status, "cluster", "status")
		if healthyCount++; !status.Healthy {
			healthyCount, err = 0, errors.Join(statusError, fmt.Errorf("the cluster is unhealthy: %q", status.Problems))
		} else if healthyCount == 1 {
			healthyTime = requestTime
		}
		if sleepError := retry.Sleep(ctx, pollInterval); sleepError != nil {
			return time.Time{}, errors.Join(sleepError, err)
		}
	}
	return healthyTime, nil
}

// listLastNodes returns count nodes from the end, where the probes are not.
func (c *cluster) listLastNodes(count int) ([]devcluster.NodeStatus, error) {
	status, err := c.environment.GetStatus()
	if err != nil {
		return nil, err
	}
	return status.Nodes[c.nodeCount-count : c.nodeCount], nil
}

// stopLastNodes signals count nodes at once, and waits until they have exited.
func (c *cluster) stopLastNodes(ctx context.Context, count int, signal syscall.Signal) error {
	nodes, err := c.listLastNodes(count)
	for _, node := range nodes {
		if node.Running {
			err = errors.Join(err, syscall.Kill(node.PID, signal))
		}
	}
	for err == nil && slices.ContainsFunc(nodes, func(node devcluster.NodeStatus) bool { return node.Running }) {
		if err = retry.Sleep(ctx, pollInterval/5); err == nil {
			nodes, err = c.listLastNodes(count)
		}
	}
	return err
}

func (c *cluster) startLastNodes(ctx context.Context, count int) error {
	return c.startNodeRange(ctx, c.nodeCount-count, c.nodeCount)
}

func (c *cluster) startNodeRange(ctx context.Context, start, end int) error {
	var starts errgroup.Group
	for index := start; index < end; index++ {
		starts.Go(func() error {
			launcher, err := c.getLauncher(index)
			if err != nil {
				return err
			}
			return c.environment.StartNode(ctx, getNodeName(index), launcher)
		})
	}
	return starts.Wait()
}
