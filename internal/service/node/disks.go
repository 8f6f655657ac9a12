package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

var changeDiskMethod = transport.Method{Code: 0x0710, Lane: transport.LaneBulk, Name: "node.changeDisk"}

type diskRequest struct {
	Directory              string
	IsRemoval, IsDestroyed bool
}

// diskResponse has the API status of a request.
type diskResponse struct {
	Code    codes.Code
	Message string
}

func (s *clusterService) AddDisk(ctx context.Context, request *varvev1.AddDiskRequest) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, s.requestDiskChange(ctx, id.Node(request.Node), diskRequest{Directory: request.Directory})
}

func (s *clusterService) RemoveDisk(ctx context.Context, request *varvev1.RemoveDiskRequest) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, s.requestDiskChange(ctx, id.Node(request.Node), diskRequest{Directory: request.Directory, IsRemoval: true, IsDestroyed: request.Destroyed})
}

func (s *clusterService) requestDiskChange(ctx context.Context, name id.Node, request diskRequest) error {
	members := s.members.GetSnapshot()
	switch node, exists := members.GetNode(name); {
	case !filepath.IsAbs(request.Directory):
		return status.Errorf(codes.InvalidArgument, "directory %q is not an absolute path on node %s", request.Directory, name)
	case !exists:
		return api.NewUnknownNodeError(codes.NotFound, name)
	case node.IsClientOnly:
		return status.Errorf(codes.FailedPrecondition, "node %s runs with --client-only, so it stores no data", name)
	case members.GetClusterVersion() < version.Cluster3:
		return status.Error(codes.FailedPrecondition, "the disks of a running node can change once all nodes are upgraded; until then, restart it with other --extra-disk flags")
	case !node.Up:
		return status.Errorf(codes.FailedPrecondition, "node %s is down; start it, and repeat the command", name)
	}
	if request.IsDestroyed {
		if err := s.checkLockAllowsDiskLoss(ctx); err != nil {
			return err
		}
	}
	request.Directory = filepath.Clean(request.Directory)
	stopped := status.Errorf(codes.FailedPrecondition, "node %s has stopped, and no copy is lost; repeat the command once it runs", name)
	ctx, cancel := membership.BindToNode(ctx, s.members, name, func(node membership.Node) bool { return node.Up }, stopped)
	defer cancel(nil)
	response, err := transport.CallTyped[diskRequest, diskResponse](ctx, s.endpoint, name, changeDiskMethod, request)
	switch {
	case err != nil && ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return status.Errorf(codes.Unavailable, "node %s: %s", name, err)
	}
	return status.Error(response.Code, response.Message)
}

func (p *process) serveDiskChanges() {
	lock := semaphore.NewWeighted(1) // A repeated request waits until its abandoned attempt has ended.
	transport.HandleTyped(p.endpoint, changeDiskMethod, func(ctx context.Context, _ id.Node, request diskRequest) (diskResponse, error) {
		if !p.isStarted.Load() {
			return diskResponse{codes.Unavailable, "the node is starting"}, nil
		}
		if err := lock.Acquire(ctx, 1); err != nil {
			return diskResponse{}, err
		}
		defer lock.Release(1)
		var err error
		if request.IsRemoval {
			err = p.removeDisk(ctx, request.Directory, request.IsDestroyed)
		} else {
			err = p.addDisk(request.Directory)
		}
		if err == nil {
			err = p.members.SetCapacity(ctx, measurePlacementCapacity(p.environment.FS, p.directories.listPoolDirectories(), p.options.CapacityBytes))
		}
		if err != nil {
			return diskResponse{codes.FailedPrecondition, fmt.Sprintf("disk %s of node %s: %s", request.Directory, p.self.Name, err)}, nil
		}
		p.logger.Info("the disks have changed", "directory", request.Directory, "removed", request.IsRemoval)
		return diskResponse{}, nil
	})
}

// addDisk lists the disk durably before it can get a copy.
func (p *process) addDisk(path string) error {
	set := p.directories
	if set.findExtraDisk(path) != nil {
		return nil
	}
	if err := p.checkNewDisk(path); err != nil {
		return err
	}
	disk, err := p.lockExtraDisk(path)
	if err != nil {
		return err
	}
	if err = set.adoptDisk(disk); err == nil && p.environment.FindMountPoint != nil {
		err = set.recordMountPoint(path, p.environment.FindMountPoint(path))
	}
	if err == nil {
		if err = set.updateDiskList(path, true); err == nil {
			err = p.blocks.AddDisk(filepath.Join(path, poolDirectoryName))
		}
		if err != nil {
			err = errors.Join(err, set.updateDiskList(path, false))
		}
	}
	if err != nil {
		return errors.Join(err, set.releaseDisk(disk))
	}
	return nil
}

// lockExtraDisk fails unless the directory path exists, and is unused or an extra disk of this node that no process uses.
func (p *process) lockExtraDisk(path string) (*ownedDirectory, error) {
	if _, err := p.environment.FS.Stat(path); err != nil { // LockDirectory would create it.
		return nil, err
	}
	lock, err := p.environment.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	expected := directoryIdentity{Cluster: p.join.Cluster, Issuer: p.credential.Load().identity.Issuer, Node: p.self.Name, IsExtraDisk: true}
	disk, err := verifyOwner(p.environment.FS, path, expected, p.logger)
	if disk.unlock = sync.OnceValue(lock.Close); err != nil {
		return nil, errors.Join(err, disk.unlock())
	}
	return disk, nil
}

func (p *process) checkNewDisk(path string) error {
	if slices.ContainsFunc(p.directories.listFailures(), func(failure diskFailure) bool { return isSamePath(failure.path, path) }) {
		return errors.New("the node has started without it; restart the node if it works again, or run `varve node remove-disk --destroyed` first")
	}
	// The node deletes subdirectories of these, and its socket directory at each start.
	for _, child := range append(p.directories.listPoolDirectories(), p.exporter.directory.GetPath(0)) {
		used := resolvePath(filepath.Dir(child))
		if relative, _ := filepath.Rel(used, resolvePath(path)); filepath.IsLocal(relative) {
			return fmt.Errorf("it is inside %s, which the node uses already", used)
		}
	}
	names, err := p.environment.FS.List(path)
	if err != nil {
		return fmt.Errorf("%w; mount the disk and create the directory first", err)
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || slices.Contains(listIdentityEntries(), name) }); len(names) > 0 {
		return fmt.Errorf("it has %q, and must be empty; a disk with this node's data returns by a restart with --extra-disk", slices.Min(names))
	}
	if isVolatile(path) && !isVolatile(p.options.DataDirectory) {
		return errors.New("it is in memory or in the writable layer of a container, so its copies would not survive a restart; mount a disk there")
	}
	return nil
}

// resolvePath returns path as an absolute one without symbolic links, as far as that succeeds.
func resolvePath(path string) string {
	absolute, _ := filepath.Abs(path)
	resolved, _ := filepath.EvalSymlinks(absolute)
	return cmp.Or(resolved, absolute, path)
}

func isVolatile(path string) bool {
	var statistics unix.Statfs_t
	return unix.Statfs(path, &statistics) == nil && (statistics.Type == unix.TMPFS_MAGIC || statistics.Type == unix.RAMFS_MAGIC || statistics.Type == unix.OVERLAYFS_SUPER_MAGIC)
}

// removeDisk delists the disk after its copies have moved. A restart in between uses it again.
func (p *process) removeDisk(ctx context.Context, path string, isDestroyed bool) error {
	const destroyedAdvice = "its copies cannot be moved; if it is gone for good, pass --destroyed, preferably once the cluster is healthy"
	set := p.directories
	disk, failures := set.findExtraDisk(path), set.listFailures()
	remaining := slices.DeleteFunc(slices.Clone(failures), func(failure diskFailure) bool { return isSamePath(failure.path, path) })
	switch {
	case isSamePath(set.data.path, path):
		return errors.New("it is the data directory, which also has the log; drain the whole node with `varve node remove`")
	case disk != nil:
		if err := p.blocks.RemoveDisk(ctx, filepath.Join(disk.path, poolDirectoryName), isDestroyed); errors.Is(err, blockstore.ErrDiskFailed) {
			return fmt.Errorf("it is unreadable, so %s", destroyedAdvice)
		} else if err != nil {
			return err
		}
		return errors.Join(set.updateDiskList(path, false), set.releaseDisk(disk))
	case len(remaining) < len(failures) && !isDestroyed:
		return fmt.Errorf("the node has started without it, so %s", destroyedAdvice)
	case len(remaining) < len(failures):
		if err := set.updateDiskList(path, false); err != nil {
			return err
		}
		set.failures.Store(&remaining)
		return nil
	}
	if wasRemoved, err := set.wasRemoved(path); !wasRemoved {
		return cmp.Or(err, errors.New("the node has no such disk; `varve cluster status` lists its disks"))
	}
	// A crash after the delisting leaves the identity. After an error, the directory is gone or has another owner.
	if leftover, err := p.lockExtraDisk(path); err == nil {
		return set.releaseDisk(leftover)
	}
	return nil
}

func describeDisks(disks []blockstore.DiskStatus) (described []*varvev1.DiskStatus) {
	for _, disk := range disks {
		state := "up"
		if disk.Failure != "" {
			state = "failed"
		} else if disk.IsDraining {
			state = "draining"
		}
		described = append(described, &varvev1.DiskStatus{
			Directory: disk.Directory, State: state, Failure: disk.Failure,
			PhysicalBytes: disk.PackBytes, CapacityBytes: disk.CapacityBytes, CorruptCopyCount: disk.CorruptCount,
		})
	}
	return described
}
