package kernel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/coalesce"
)

// rescanDelay is the duration of a write-back from which the search for users is repeated after it.
const rescanDelay = 100 * time.Millisecond

// machineScan is the part of the search for users that is the same for all devices.
type machineScan struct {
	// BackingNumbers is the result of readBackingNumbers, and OpenDevices that of listOpenDevices.
	BackingNumbers map[string]uint64
	OpenDevices    map[uint64]string
}

// machineScans lets the detaches of a drain share their walks over all processes.
var machineScans coalesce.Reader[machineScan]

// inspection is the output of operationInspect.
type inspection struct {
	User string
	// HasWaited means that the write-back took at least rescanDelay.
	HasWaited bool
}

// FindUser describes what uses the device. If nothing does, it writes back the device's page cache and returns "".
// It sees mounts in all namespaces, but open files only in this PID namespace. A loop device on the
// device counts only if it has a user, because the kubelet keeps one on each raw block volume.
func (d Device) FindUser(ctx context.Context) (string, error) {
	// This precedes the open, which waits while the resize of a loop device does.
	stack, user, err := d.findVisibleUser(ctx)
	if user != "" || err != nil {
		return user, err
	}
	result, err := queryChild[inspection](ctx, controlRequest{Device: d, Operation: operationInspect, Stack: stack})
	if err == nil && result.User == "" && result.HasWaited {
		_, result.User, err = d.findVisibleUser(ctx)
	}
	return result.User, err
}

// findVisibleUser searches the mounts and processes of this process's namespaces. It does not open the device.
func (d Device) findVisibleUser(ctx context.Context) (stack deviceStack, user string, _ error) {
	if !d.Exists() {
		return stack, "", nil
	}
	mounts, _ := procfs.GetMounts() // The exclusive open finds a mount too.
	if path := d.buildStack(nil).findMount(mounts); path != "" {
		return stack, "mounted at " + path, nil
	}
	scan, err := machineScans.Read(ctx, func(ctx context.Context) (machineScan, error) {
		return queryChild[machineScan](ctx, controlRequest{Device: d, Operation: operationScanMachine})
	})
	stack = d.buildStack(scan.BackingNumbers)
	if path := stack.findMount(mounts); path != "" {
		return stack, "mounted at " + path, nil
	}
	// A program can reach the device under any path, such as a bind mount or a container's own device file.
	for _, number := range stack.Numbers {
		if process := scan.OpenDevices[number]; process != "" {
			return stack, "open in " + process, nil
		}
	}
	return stack, "", err
}

func queryChild[Result any](ctx context.Context, request controlRequest) (result Result, _ error) {
	output, err := runChild(ctx, request)
	if err == nil && output != "" {
		err = json.Unmarshal([]byte(output), &result)
	}
	return result, err
}

func scanMachine(ctx context.Context) (machineScan, error) {
	backingNumbers, backingErr := readBackingNumbers(ctx)
	openDevices, err := listOpenDevices()
	return machineScan{BackingNumbers: backingNumbers, OpenDevices: openDevices}, errors.Join(backingErr, err)
}

// inspectDevice looks for an exclusive user of stack, and otherwise writes back the device's page cache.
func (d Device) inspectDevice(stack deviceStack) (result inspection, _ error) {
	start := time.Now()
	// This descriptor keeps the close of an exclusive one from being the last, which would wait for the write-back.
	err := useDescriptor(d.GetPath(), os.O_RDONLY, func(descriptor int) error {
		if isClaimed, err := stack.isClaimed(); isClaimed {
			result.User = stack.describeClaim()
			return nil
		} else if err != nil {
			return err
		}
		// A process may wait for the write-back in close. Unlike fsync, this sends no flush, which a suspended device would not answer.
		if err := unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
			return fmt.Errorf("write back the page cache: %w", err)
		}
		result.HasWaited = time.Since(start) >= rescanDelay
		return nil
	})
	return result, err
}

// findMount returns the first mount point of a device of the stack, or "".
func (s deviceStack) findMount(mounts []*procfs.MountInfo) string {
	var numbers []string
	for _, number := range s.Numbers {
		numbers = append(numbers, fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number)))
	}
	for _, mount := range mounts {
		if slices.Contains(numbers, mount.MajorMinorVer) || mount.Source == s.Paths[0] {
			return mount.MountPoint
		}
	}
	return ""
}

// describeClaim names a mount in another mount namespace, if a visible process is in that one.
func (s deviceStack) describeClaim() string {
	processes, _ := procfs.AllProcs() // They only improve the message.
	isVisited := map[string]bool{}
	for _, process := range processes {
		namespace, err := os.Readlink(fmt.Sprintf("%s/%d/ns/mnt", procfs.DefaultMountPoint, process.PID))
		if err != nil || isVisited[namespace] {
			continue
		}
		mounts, err := process.MountInfo()
		if path := s.findMount(mounts); path != "" {
			return fmt.Sprintf("mounted at %s in the mount namespace of %s (`nsenter --mount --target %d` enters it)", path, describeProcess(process), process.PID)
		}
		isVisited[namespace] = err == nil
	}
	return "mounted or opened exclusively where the node cannot see it, as by device-mapper, a process of another PID namespace, " +
		"a lazy unmount, or a file system that was unmounted while frozen"
}
