package csi

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// failureProbeTimeout bounds the wait of hasFailed for a file system that is frozen or waits for its device.
const failureProbeTimeout = 5 * time.Second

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
	result := make(chan error, 1)
	go func() {
		const attribute = "trusted.varve.probe"
		_, err := unix.Getxattr(m.path, attribute, nil)
		if len(m.otherPaths) == 0 {
			err = unix.Removexattr(m.path, attribute)
		}
		result <- err
	}()
	select {
	case err := <-result:
		return errors.Is(err, unix.EIO) || errors.Is(err, unix.EROFS)
	case <-time.After(failureProbeTimeout): // A failed file system answers without I/O.
		return false
	}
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
	found := &volumeMount{
		path: path, filesystem: Filesystem(entry.FSType), devicePath: entry.Source,
		deviceNumber: unix.Mkdev(uint32(entry.Major), uint32(entry.Minor)), isReadOnly: hasReadOnlyOption(entry.Options),
		hasReadOnlySuperblock: hasReadOnlyOption(entry.VFSOptions) || slices.Contains(strings.Split(entry.VFSOptions, ","), "emergency_ro"),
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

func hasReadOnlyOption(options ...string) bool {
	return slices.Contains(strings.Split(strings.Join(options, ","), ","), "ro")
}

// createBindMount sets the read-only flag before it attaches the mount, because a remount does not propagate to other namespaces.
func createBindMount(sourcePath, targetPath string, filesystem Filesystem, isReadOnly bool) error {
	if err := createMountPoint(targetPath, filesystem); err != nil {
		return err
	}
	tree, err := unix.OpenTree(unix.AT_FDCWD, sourcePath, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return &fs.PathError{Op: "open_tree", Path: sourcePath, Err: err}
	}
	if isReadOnly {
		err = unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})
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
		err = s.mounter.Unmount(mounted.path)
	}
	if err != nil {
		return err
	}
	return ignoreNotExist(os.Remove(path))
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
