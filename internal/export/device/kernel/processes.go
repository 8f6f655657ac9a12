package kernel

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var udevProcessNames = []string{"systemd-udevd", "(udev-worker)", "udevd"}

// processScanner finds the block devices that the processes of this PID namespace have open or mapped.
type processScanner struct {
	// users describes one process for each device number.
	users map[uint64]string
	// isOrdinaryFile has the device and inode of each mapped file that is no block device. Most are libraries of many processes.
	isOrdinaryFile map[[2]string]bool
}

// listOpenDevices returns processScanner.users. It must run in a child, because a process that waits for I/O can block it.
func listOpenDevices() (map[uint64]string, error) {
	scanner := processScanner{users: map[uint64]string{}, isOrdinaryFile: map[[2]string]bool{}}
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if scanner.scanThread(process, process.PID) {
			continue
		}
		threads, _ := procfs.AllThreads(process.PID) // The main thread may have exited.
		for _, thread := range threads {
			if thread.PID != process.PID && scanner.scanThread(process, thread.PID) {
				break
			}
		}
	}
	return scanner.users, err
}

// scanThread reports whether a thread has any file. One that has exited or cannot be inspected has none.
func (s processScanner) scanThread(process procfs.Proc, threadID int) (hasFiles bool) {
	directory := fmt.Sprintf("%s/%d/", procfs.DefaultMountPoint, threadID)
	addUser := func(number uint64) {
		if number != 0 && s.users[number] == "" && isWorkload(threadID) {
			s.users[number] = describeProcess(process)
		}
	}
	if descriptors, err := os.Open(directory + "fd"); err == nil {
		names, _ := descriptors.Readdirnames(0)
		for _, name := range names {
			number, _ := readDeviceNumberAt(int(descriptors.Fd()), name)
			addUser(number)
		}
		hasFiles, _ = len(names) > 0, descriptors.Close()
	}
	mappings, _ := os.ReadFile(directory + "maps")
	for line := range strings.Lines(string(mappings)) {
		const addressField, deviceField, inodeField = 0, 3, 4
		fields := strings.SplitN(line, " ", inodeField+2)
		if len(fields) <= inodeField || fields[inodeField] == "0" || s.isOrdinaryFile[[2]string{fields[deviceField], fields[inodeField]}] {
			continue
		}
		start, end, _ := strings.Cut(fields[addressField], "-") // The names in map_files have no leading zeros.
		number, exists := readDeviceNumberAt(unix.AT_FDCWD, directory+"map_files/"+strings.TrimLeft(start, "0")+"-"+strings.TrimLeft(end, "0"))
		s.isOrdinaryFile[[2]string{fields[deviceField], fields[inodeField]}] = exists && number == 0
		addUser(number)
	}
	return hasFiles || len(mappings) > 0
}

func describeProcess(process procfs.Proc) string {
	name, _ := process.Comm() // The name only improves the message.
	return fmt.Sprintf("process %d (%s)", process.PID, name)
}

// isWorkload excludes udev, which probes a device briefly after each change, and the child processes of runChild.
func isWorkload(threadID int) bool {
	thread, err := procfs.NewProc(threadID)
	if err != nil {
		return false
	}
	name, err := thread.Comm()
	arguments, _ := thread.CmdLine()
	isControl := len(arguments) == 4 && arguments[1] == "device" && arguments[2] == "control"
	return err == nil && len(arguments) > 0 && !isControl && !slices.Contains(udevProcessNames, name)
}

// readDeviceNumber returns 0 unless path is a block device.
func readDeviceNumber(path string) uint64 {
	number, _ := readDeviceNumberAt(unix.AT_FDCWD, path)
	return number
}

// readDeviceNumberAt uses cached attributes, because the file's server may hang.
func readDeviceNumberAt(directory int, path string) (number uint64, exists bool) {
	var attributes unix.Statx_t
	err := unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &attributes)
	if err != nil || attributes.Mode&unix.S_IFMT != unix.S_IFBLK {
		return 0, err == nil
	}
	return unix.Mkdev(attributes.Rdev_major, attributes.Rdev_minor), true
}
