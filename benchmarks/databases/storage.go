package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

const volumeName = "database"

// target is a source of block devices.
type target struct {
	// path is that of a varve binary or of a device, or an NBD URI.
	name, path string
	// openStorage may keep files in directory. A storage that it returns with an error must be closed too.
	openStorage func(ctx context.Context, path, directory string, sizeMiB int) (storage, error)
}

// storage is the block device of one run.
type storage interface {
	getDevicePath() string
	close(ctx context.Context) error
}

// neighborSource is a storage that can add a device on the same node and disk.
type neighborSource interface {
	// openNeighbor follows the rules of target.openStorage.
	openNeighbor(ctx context.Context, name string, sizeMiB int) (storage, error)
}

type givenDevice string

func openGivenDevice(_ context.Context, path, _ string, _ int) (storage, error) {
	return givenDevice(path), nil
}

func (d givenDevice) getDevicePath() string     { return string(d) }
func (givenDevice) close(context.Context) error { return nil }

type loopDevice struct {
	givenDevice
	directory string
}

// openLocalStorage writes the whole file first, so that a flush does not also write the metadata of the outer file system.
func openLocalStorage(ctx context.Context, _, directory string, sizeMiB int) (storage, error) {
	path := filepath.Join(directory, "image")
	if _, err := runProgram(ctx, "dd", "if=/dev/zero", "of="+path, "bs=1M", fmt.Sprint("count=", sizeMiB), "oflag=direct", "conv=fsync"); err != nil {
		return nil, err
	}
	devicePath, err := runProgram(ctx, "losetup", "--find", "--show", "--direct-io=on", path)
	if err != nil {
		return nil, err
	}
	// The mode survives from an earlier binding, and "write through" would drop all flushes.
	modePath := filepath.Join("/sys/block", filepath.Base(devicePath), "queue/write_cache")
	return loopDevice{givenDevice(devicePath), directory}, os.WriteFile(modePath, []byte("write back"), 0)
}

func (d loopDevice) openNeighbor(ctx context.Context, name string, sizeMiB int) (storage, error) {
	directory, err := os.MkdirTemp(d.directory, name)
	if err != nil {
		return nil, err
	}
	return openLocalStorage(ctx, "", directory, sizeMiB)
}

func (d loopDevice) close(ctx context.Context) error {
	_, err := runProgram(ctx, "losetup", "--detach", d.getDevicePath())
	return errors.Join(err, os.RemoveAll(d.directory))
}

// volume is the first volume of a local cluster.
type volume struct {
	environment *devcluster.Environment
	launcher    devcluster.Launcher
	directory   string
	cluster     *client.Client
	attachment  *varvev1.Attachment
	attachCount int
}

func openVolume(ctx context.Context, binaryPath, directory string, sizeMiB int) (storage, error) {
	environment, err := devcluster.Prepare(directory, devcluster.Options{ClusterNames: []string{"a"}})
	if err != nil {
		return nil, err
	}
	configuration, err := config.LoadClient(environment.GetConfigPath())
	if err != nil {
		return nil, err
	}
	v := &volume{environment: environment, launcher: devcluster.Launcher{Executable: binaryPath}, directory: directory}
	if v.cluster, err = client.New(configuration.Clusters[0]); err != nil {
		return nil, err
	}
	if err := v.startNodes(ctx); err != nil {
		return v, err
	}
	if _, err := v.cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: volumeName, SizeBytes: uint64(sizeMiB) << 20}); err != nil {
		return v, err
	}
	return v, v.attachToNextNode(ctx)
}

func (v *volume) getDevicePath() string { return v.attachment.GetDevice() }

// startNodes starts the nodes that are not running, and waits until the cluster is healthy.
func (v *volume) startNodes(ctx context.Context) error {
	if err := v.environment.StartAll(ctx, v.launcher); err != nil {
		return err
	}
	return pollUntilSuccess(ctx, func() error {
		status, err := v.cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
		if err == nil && !status.Healthy {
			return fmt.Errorf("cluster is unhealthy: %q", status.Problems)
		}
		return err
	})
}

func (v *volume) attachToNextNode(ctx context.Context) (err error) {
	node := fmt.Sprint("a-", v.attachCount%config.VoterCount)
	v.attachCount++
	v.attachment, err = v.cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: volumeName, Node: node, Device: true, Force: true})
	return err
}

func (v *volume) killWriter(ctx context.Context) error {
	return v.environment.KillNode(ctx, id.Node(v.attachment.Node))
}

// killTwoLogMembers spares the writer.
func (v *volume) killTwoLogMembers(ctx context.Context) error {
	described, err := v.cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: volumeName})
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(described.LogNodes, func(node string) bool { return node == v.attachment.Node })
	if len(others) < 2 {
		return fmt.Errorf("log has only the members %q beside the writer", others)
	}
	return errors.Join(v.environment.KillNode(ctx, id.Node(others[0])), v.environment.KillNode(ctx, id.Node(others[1])))
}

// close runs the binary, because only a varve process can remove devices.
func (v *volume) close(ctx context.Context) error {
	_, err := runProgram(ctx, v.launcher.Executable, "dev", "down", "--dir", v.directory)
	return errors.Join(err, v.cluster.Close())
}

// neighborVolume is a further volume on the node of the first.
type neighborVolume struct {
	cluster    *client.Client
	name       string
	attachment *varvev1.Attachment
}

func (v *volume) openNeighbor(ctx context.Context, name string, sizeMiB int) (storage, error) {
	if _, err := v.cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: name, SizeBytes: uint64(sizeMiB) << 20}); err != nil {
		return nil, err
	}
	attachment, err := v.cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: name, Node: v.attachment.Node, Device: true})
	return neighborVolume{v.cluster, name, attachment}, err
}

func (v neighborVolume) getDevicePath() string { return v.attachment.GetDevice() }

func (v neighborVolume) close(ctx context.Context) error {
	_, err := v.cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: v.name})
	return err
}
