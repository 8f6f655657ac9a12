package kernel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// cachedLookupAttemptCount allows for the concurrent mounts and renames that also fail a cached lookup.
const cachedLookupAttemptCount = 16

// backingQueryTimeout is how long the file server of an unrelated loop device can delay each step of the search for users.
const backingQueryTimeout = time.Second

// ownBackingPathPattern matches the files of the loop devices that any node serves.
var ownBackingPathPattern = regexp.MustCompile(`^/varve\d+-[0-9a-f]{16}-`)

// deviceStack is a device and the loop devices that are backed by it, directly or through each other.
// A loop device holds its backing file in no process, and not exclusively.
type deviceStack struct {
	Paths []string
	// Numbers also has those of all partitions.
	Numbers []uint64
}

// readBackingNumbers maps the path of each loop device to the number of its backing file, or to 0 if that is no block device.
func readBackingNumbers(ctx context.Context) (map[string]uint64, error) {
	backingNumbers := map[string]uint64{}
	entries, _ := os.ReadDir(sysfsDirectory) // The device was found through this directory.
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(sysfsDirectory, entry.Name(), labelAttributes[DriverLoop]))
		if err != nil || ownBackingPathPattern.Match(content) {
			continue
		}
		// This is only the default, because the path may be one of another mount namespace.
		backingNumbers["/dev/"+entry.Name()] = readCachedDeviceNumber(strings.TrimSuffix(string(content), "\n"))
	}
	loopPaths := slices.Collect(maps.Keys(backingNumbers))
	if len(loopPaths) == 0 {
		return backingNumbers, nil
	}
	// The child cannot exit while a file server holds one of its queries, so only its output is awaited.
	command := newSelfCommand(ctx, controlRequest{Operation: operationQueryBacking, LoopPaths: loopPaths}.formatArguments()...)
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		err = json.NewDecoder(output).Decode(&backingNumbers)
		waitWithTimeout(func() { _ = command.Wait() }) // This only reaps the process.
	}
	if err != nil {
		return nil, fmt.Errorf("query the backing files of %d loop devices: %w", len(loopPaths), err)
	}
	return backingNumbers, nil
}

// queryBackingNumbers writes the result of readBackingNumbers for loopPaths as JSON. LOOP_GET_STATUS64 reads the attributes
// of the backing file, and so waits if a server has that file. Such a device is omitted after backingQueryTimeout.
func queryBackingNumbers(loopPaths []string, stdout io.Writer) error {
	var (
		queries sync.WaitGroup
		mutex   sync.Mutex
	)
	backingNumbers := map[string]uint64{}
	for _, path := range loopPaths {
		queries.Go(func() {
			var status *unix.LoopInfo64
			err := useDescriptor(path, os.O_RDONLY, func(loop int) (err error) {
				status, err = unix.IoctlLoopGetStatus64(loop)
				return err
			})
			if err == nil { // The device may have been removed meanwhile.
				mutex.Lock()
				defer mutex.Unlock()
				backingNumbers[path] = status.Rdevice
			}
		})
	}
	waitWithTimeout(queries.Wait)
	mutex.Lock()
	defer mutex.Unlock()
	return json.NewEncoder(stdout).Encode(backingNumbers)
}

// waitWithTimeout leaves wait running after backingQueryTimeout.
func waitWithTimeout(wait func()) {
	ctx, cancel := context.WithTimeout(context.Background(), backingQueryTimeout)
	go func() {
		defer cancel()
		wait()
	}()
	<-ctx.Done()
}

// buildStack takes the result of readBackingNumbers.
func (d Device) buildStack(backingNumbers map[string]uint64) deviceStack {
	stack := deviceStack{Paths: []string{d.GetPath()}}
	for index := 0; index < len(stack.Paths); index++ {
		partitionPaths, _ := filepath.Glob(stack.Paths[index] + "p*") // The pattern is valid.
		for _, path := range append(partitionPaths, stack.Paths[index]) {
			if number := readDeviceNumber(path); number != 0 {
				stack.Numbers = append(stack.Numbers, number)
			}
		}
		for loopPath, number := range backingNumbers {
			if slices.Contains(stack.Numbers, number) && !slices.Contains(stack.Paths, loopPath) {
				stack.Paths = append(stack.Paths, loopPath)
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
	for index, path := range s.Paths {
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
