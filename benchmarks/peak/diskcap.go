package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const cgroupRoot = "/sys/fs/cgroup"

// capDisk limits the reads and the writes of one process on the disk that holds path. It moves
// the process to a child of its cgroup, so every other limit continues to apply. Cgroup v1 does not limit
// background writeback, and v2 needs the io controller for the children of the present cgroup.
func capDisk(pid int, path string, bytesPerSecond uint64) (removeCap func() error, err error) {
	device, err := findDisk(path)
	if err != nil {
		return nil, err
	}
	parent, isVersion1, err := findIOCgroup(pid)
	if err != nil {
		return nil, err
	}
	child := filepath.Join(parent, fmt.Sprintf("varve-peak-%d", pid))
	if err := os.Mkdir(child, 0o755); err != nil {
		return nil, err
	}
	if isVersion1 {
		limit := fmt.Sprintf("%s %d", device, bytesPerSecond)
		err = errors.Join(writeControl(child, "blkio.throttle.read_bps_device", limit), writeControl(child, "blkio.throttle.write_bps_device", limit))
	} else {
		err = writeControl(child, "io.max", fmt.Sprintf("%s rbps=%d wbps=%[2]d", device, bytesPerSecond))
	}
	if err == nil {
		err = writeControl(child, "cgroup.procs", strconv.Itoa(pid))
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(child))
	}
	return func() error {
		return errors.Join(writeControl(parent, "cgroup.procs", strconv.Itoa(pid)), os.Remove(child))
	}, nil
}

func writeControl(cgroup, name, value string) error {
	return os.WriteFile(filepath.Join(cgroup, name), []byte(value), 0o644)
}

func findIOCgroup(pid int) (directory string, isVersion1 bool, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return "", false, err
	}
	cgroups, err := process.Cgroups()
	for _, cgroup := range cgroups {
		if slices.Contains(cgroup.Controllers, "blkio") {
			return filepath.Join(cgroupRoot, "blkio", cgroup.Path), true, nil
		}
		if cgroup.HierarchyID == 0 {
			directory = filepath.Join(cgroupRoot, cgroup.Path)
		}
	}
	if directory == "" {
		return "", false, errors.Join(err, fmt.Errorf("process %d has no cgroup with an I/O controller", pid))
	}
	return directory, false, nil
}

// findDisk returns MAJOR:MINOR of the whole disk, because the kernel does not limit partitions.
func findDisk(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return "", err
	}
	device, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device = filepath.Dir(device)
	}
	number, err := os.ReadFile(filepath.Join(device, "dev"))
	return strings.TrimSpace(string(number)), err
}
