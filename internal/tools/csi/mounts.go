package csi

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// probeTimeout bounds a call to a file system that may be frozen or wait for its device.
const probeTimeout = 5 * time.Second

// getStagedPath returns the mount point in a staging directory. The driver owns it, because only
// removing a mount point ends the copies of a mount in the private namespaces of containers.
func getStagedPath(stagingDirectory string) string { return filepath.Join(stagingDirectory, "volume") }

// volumeMount is a mounted file system, or a bind mount of a block device.
type volumeMount struct {
	path       string
	filesystem Filesystem
	// devicePath opens the block device with deviceNumber.
	devicePath   string
	deviceNumber uint64
	isReadOnly   bool
	// restrictions has values of restrictionFlags.
	restrictions uint64
	// hasReadOnlySuperblock is true if the kernel has made the superblock read-only, as it does after an error.
	hasReadOnlySuperblock bool
	// otherPaths are the other mount points of the same source.
	otherPaths []string
}

// hasFailed reports whether a writable file system has shut down or aborted its journal, as after a write to a full pool.
// It removes an absent attribute, because ext4 notices an aborted journal only when it starts a transaction.
// With otherPaths it only reads the attribute: a full pool would refuse that transaction, and fail their file system.
func (m *volumeMount) hasFailed() bool {
	if m.filesystem == rawBlock || m.isReadOnly {
		return false
	}
	if m.hasReadOnlySuperblock {
		return true
	}
	err := callWithTimeout(func() error { // A failed file system answers without I/O.
		const attribute = "trusted.varve.probe"
		_, err := unix.Getxattr(m.path, attribute, nil)
		if len(m.otherPaths) == 0 {
			err = unix.Removexattr(m.path, attribute)
		}
		return err
	})
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EROFS)
}

type mountTable []*mountinfo.Info

func readMountTable() (mountTable, error) { return mountinfo.GetMounts(nil) }

func findMount(path string) (*volumeMount, error) {
	table, err := readMountTable()
	if err != nil {
		return nil, err
	}
	return table.findMount(path)
}

// findMount returns the mount at path, or nil. It does not access a mounted file system,
// which fails or blocks if its device does.
func (table mountTable) findMount(path string) (*volumeMount, error) {
	path = filepath.Clean(path)
	parent, err := filepath.EvalSymlinks(filepath.Dir(path))
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	path = filepath.Join(parent, filepath.Base(path))
	index := slices.IndexFunc(table, func(entry *mountinfo.Info) bool { return entry.Mountpoint == path })
	if index < 0 {
		return nil, nil
	}
	entry := table[index]
	flags, superblockFlags := splitMountFlags(entry.Options), splitMountFlags(entry.VFSOptions)
	found := &volumeMount{
		path: path, filesystem: Filesystem(entry.FSType), devicePath: entry.Source,
		deviceNumber: unix.Mkdev(uint32(entry.Major), uint32(entry.Minor)), isReadOnly: flags.isReadOnly(), restrictions: flags.getRestrictions(),
		hasReadOnlySuperblock: superblockFlags.isReadOnly() || slices.Contains(superblockFlags, "emergency_ro"),
	}
	for _, other := range table {
		if other.Mountpoint != path && other.Major == entry.Major && other.Minor == entry.Minor && other.Root == entry.Root {
			found.otherPaths = append(found.otherPaths, other.Mountpoint)
		}
	}
	// The driver mounts only the roots of file systems, so any other source is a device file.
	if entry.Root != "/" {
		found.filesystem, found.devicePath = rawBlock, path
		found.deviceNumber, err = getDeviceNumber(path)
	}
	return found, err
}

// createBindMount sets restrictions before it attaches the mount, because a remount does not propagate to other namespaces.
func createBindMount(sourcePath, targetPath string, filesystem Filesystem, restrictions uint64) error {
	if err := createMountPoint(targetPath, filesystem); err != nil {
		return err
	}
	tree, err := unix.OpenTree(unix.AT_FDCWD, sourcePath, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return &fs.PathError{Op: "open_tree", Path: sourcePath, Err: err}
	}
	if restrictions != 0 {
		err = unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: restrictions})
	}
	if err == nil {
		err = unix.MoveMount(tree, "", unix.AT_FDCWD, targetPath, unix.MOVE_MOUNT_F_EMPTY_PATH)
	}
	if err := errors.Join(err, unix.Close(tree)); err != nil {
		return fmt.Errorf("bind %s to %s: %w", sourcePath, targetPath, err)
	}
	return nil
}

// removeMount unmounts and removes path, if it exists.
func (s *nodeService) removeMount(path string) error {
	mounted, err := findMount(path)
	if mounted != nil {
		s.thawIfLastUser(mounted)
	}
	s.stopTrimming(path)
	if mounted != nil {
		err = s.mounter.Unmount(mounted.path)
	}
	if err != nil {
		return err
	}
	return ignoreNotExist(os.Remove(path))
}

// thawIfLastUser ends a freeze that a workload has left, unless another target still has the file system. The freeze would
// block the next workload. After the last unmount it would keep the device busy, with no path left to end it.
func (s *nodeService) thawIfLastUser(mounted *volumeMount) {
	if mounted.filesystem == rawBlock || len(mounted.otherPaths) > 1 {
		return
	}
	// The staged mount is used if there is one, so that a call that waits does not keep a target busy.
	path := mounted.path
	if len(mounted.otherPaths) == 1 {
		if path = mounted.otherPaths[0]; path != getStagedPath(filepath.Dir(path)) {
			return
		}
	}
	err := callWithTimeout(func() error {
		directory, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(callIoctl(directory, ioctlThaw, nil), directory.Close())
	})
	if err == nil {
		s.Logger.Warn("thawed a file system that a workload left frozen", "path", path)
	} else if !errors.Is(err, unix.EINVAL) { // It is not frozen.
		s.Logger.Debug("cannot check whether a file system is frozen", "path", path, "error", err)
	}
}

// callWithTimeout leaves call running after probeTimeout.
func callWithTimeout(call func() error) error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		return err
	case <-time.After(probeTimeout):
		return os.ErrDeadlineExceeded
	}
}

// createMountPoint creates a directory, or an empty file for a raw block device.
func createMountPoint(path string, filesystem Filesystem) error {
	if filesystem != rawBlock {
		return os.MkdirAll(path, 0o750)
	}
	file, err := os.OpenFile(path, os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

func getDeviceNumber(devicePath string) (uint64, error) {
	var attributes unix.Stat_t
	if err := unix.Stat(devicePath, &attributes); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: devicePath, Err: err}
	}
	return attributes.Rdev, nil
}

func getDeviceSize(devicePath string) (int64, error) {
	device, err := os.Open(devicePath)
	if err != nil {
		return 0, err
	}
	sizeBytes, err := device.Seek(0, io.SeekEnd)
	return sizeBytes, errors.Join(err, device.Close())
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
