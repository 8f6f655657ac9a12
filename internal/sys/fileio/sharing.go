package fileio

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// CountSharers returns how many of directories are on the file system of directory, which is one of them.
// Each may claim only that share of its space. A directory whose device is unknown counts as a file system of its own.
func CountSharers(fileSystem vfs.FS, directory string, directories []string) (count uint64) {
	if len(directories) <= 1 {
		return 1
	}
	mounts, _ := mountinfo.GetMounts(nil) // Without /proc, only st_dev is known.
	own := identifyFileSystem(fileSystem, directory, mounts)
	for _, other := range directories {
		if own != "" && identifyFileSystem(fileSystem, other, mounts) == own {
			count++
		}
	}
	return max(count, 1)
}

// identifyFileSystem returns a key that is equal for all paths that draw on the same space, or the empty string.
// Each btrfs subvolume has its own st_dev, but the mount table has that of the superblock. The datasets of a ZFS pool differ in both.
func identifyFileSystem(fileSystem vfs.FS, path string, mounts []*mountinfo.Info) string {
	information, err := fileSystem.Stat(path)
	if err != nil {
		return ""
	}
	status, isKnown := information.Sys().(*syscall.Stat_t)
	if !isKnown {
		return ""
	}
	switch mount := findMount(path, mounts); {
	case mount == nil:
		return fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	case mount.FSType == "zfs":
		pool, _, _ := strings.Cut(mount.Source, "/")
		return "zfs " + pool
	default:
		return fmt.Sprintf("%d:%d", mount.Major, mount.Minor)
	}
}

// findMount returns the entry of mounts that contains path, or nil. Unlike statx, fdinfo has the mount ID before Linux 5.8 too.
func findMount(path string, mounts []*mountinfo.Info) *mountinfo.Info {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(descriptor) }()
	fields, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", descriptor)) // No mount matches empty content.
	for _, mount := range mounts {
		if strings.Contains(string(fields), fmt.Sprintf("\nmnt_id:\t%d\n", mount.ID)) {
			return mount
		}
	}
	return nil
}
