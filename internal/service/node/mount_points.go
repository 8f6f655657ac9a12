package node

import (
	"fmt"
	"maps"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const mountPointsFileName = "mount-points"

// findMountPoint returns the highest ancestor of path, or path itself, that is on the same device.
// It returns the empty string if path cannot be read.
func findMountPoint(path string) string {
	var own, parent unix.Stat_t
	path, err := filepath.Abs(path)
	if err != nil || unix.Stat(path, &own) != nil {
		return ""
	}
	for path != "/" {
		if err := unix.Stat(filepath.Dir(path), &parent); err != nil || parent.Dev != own.Dev {
			break
		}
		path = filepath.Dir(path)
	}
	return path
}

// excludeUnmountedDisks keeps blocks off the file system below a disk that is not mounted.
// A replaced disk is empty too, but has its mount point.
func (s *directorySet) excludeUnmountedDisks(findMountPoint func(path string) string) error {
	file := s.openDataFile(mountPointsFileName)
	var previous map[string]string
	if err := file.LoadIfReadable(&previous, s.logger); err != nil {
		return err
	}
	var mounted []*ownedDirectory
	latest := map[string]string{}
	for _, disk := range s.extraDisks {
		expected, actual := previous[disk.path], findMountPoint(disk.path)
		if len(disk.stored) == 0 && len(actual) < len(expected) {
			latest[disk.path] = expected
			s.recordFailure(disk.path, fmt.Errorf("%s is not mounted; mount it and restart the node, or run `varve node remove-disk --destroyed`", expected))
		} else {
			latest[disk.path], mounted = actual, append(mounted, disk)
		}
	}
	s.extraDisks = mounted
	if maps.Equal(previous, latest) {
		return nil
	}
	if err := file.Save(latest); err != nil { // A node must start on a full disk.
		s.logger.Warn("cannot record the mount points of the extra disks", "error", err)
	}
	return nil
}

// recordMountPoint lets the next start detect that a disk that was added since the last one is not mounted.
func (s *directorySet) recordMountPoint(path, mountPoint string) error {
	file, mountPoints := s.openDataFile(mountPointsFileName), map[string]string{}
	if err := file.LoadIfReadable(&mountPoints, s.logger); err != nil {
		return err
	}
	mountPoints[path] = mountPoint
	return file.Save(mountPoints)
}
