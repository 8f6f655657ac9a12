package kernel

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// cachedLookupAttemptCount allows for the concurrent mounts and renames that also fail a cached lookup.
const cachedLookupAttemptCount = 16

// deviceStack is a device and the loop devices that are backed by it, directly or through each other.
// A loop device holds its backing file in no process, and not exclusively.
type deviceStack struct {
	paths []string
	// numbers also has those of all partitions.
	numbers []uint64
}

func readDeviceStack(path string) (stack deviceStack) {
	backingNumbers := map[string]uint64{}
	entries, _ := os.ReadDir(sysfsDirectory) // The device was found through this directory.
	for _, entry := range entries {
		if content, err := os.ReadFile(filepath.Join(sysfsDirectory, entry.Name(), labelAttributes[DriverLoop])); err == nil {
			backingNumbers["/dev/"+entry.Name()] = readCachedDeviceNumber(strings.TrimSuffix(string(content), "\n"))
		}
	}
	stack.paths = []string{path}
	for index := 0; index < len(stack.paths); index++ {
		partitionPaths, _ := filepath.Glob(stack.paths[index] + "p*") // The pattern is valid.
		for _, path := range append(partitionPaths, stack.paths[index]) {
			if number := readDeviceNumber(path); number != 0 {
				stack.numbers = append(stack.numbers, number)
			}
		}
		for loopPath, number := range backingNumbers {
			if slices.Contains(stack.numbers, number) {
				stack.paths = append(stack.paths, loopPath)
				delete(backingNumbers, loopPath)
			}
		}
	}
	return stack
}

// readCachedDeviceNumber is readDeviceNumber for an open file's path, whose lookup must not wait for a file server.
func readCachedDeviceNumber(path string) uint64 {
	const resolveCached = 0x20 // RESOLVE_CACHED in include/uapi/linux/openat2.h
	for range cachedLookupAttemptCount {
		descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached})
		if err == nil {
			number := readDeviceNumber("/proc/self/fd/" + strconv.Itoa(descriptor))
			_ = unix.Close(descriptor) // Linux releases the descriptor even if close fails.
			return number
		}
		if !errors.Is(err, unix.EAGAIN) {
			break
		}
	}
	if strings.HasPrefix(path, "/dev/") { // This file system has no server.
		return readDeviceNumber(path)
	}
	return 0
}

// isClaimed reports whether a device of the stack is mounted in any namespace, or open exclusively.
func (s deviceStack) isClaimed() (bool, error) {
	for index, path := range s.paths {
		err := useDescriptor(path, os.O_RDONLY|unix.O_EXCL, func(int) error { return nil })
		if errors.Is(err, unix.EBUSY) {
			return true, nil
		}
		if err != nil && index == 0 { // A loop device may have been removed meanwhile.
			return false, err
		}
	}
	return false, nil
}
