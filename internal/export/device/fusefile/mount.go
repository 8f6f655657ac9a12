// Package fusefile presents a blockio.Backend as one file of a FUSE file system, for a loop device.
//
// Invariants:
//   - The server keeps no state between requests, so any process that has the connection's
//     descriptor can continue where another one stopped. (The server of go-fuse cannot,
//     because it must receive FUSE_INIT itself. Only its message types are used.)
//   - A write is answered only after the Backend reported it durable.
//   - The file system has no mount point, so it ends with its last open file.
package fusefile

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Mount creates a file system. It returns the descriptor of its FUSE connection, and its
// root directory, in which every name is the file.
//
// connection is not an *os.File, because that would wake Go's poller for each request.
func Mount() (connection int, root *os.File, err error) {
	connection, err = unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return -1, nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	timeoutSeconds, err := selectRequestTimeout(os.DirFS(sysctlDirectory)) // The open has loaded the module that has these settings.
	if err != nil {
		return -1, nil, errors.Join(err, unix.Close(connection))
	}
	if root, err = createDetachedMount(connection); err != nil {
		return -1, nil, errors.Join(fmt.Errorf("mount FUSE: %w", err), unix.Close(connection))
	}
	if err := negotiateFeatures(connection, timeoutSeconds); err != nil {
		return -1, nil, errors.Join(err, root.Close(), unix.Close(connection))
	}
	return connection, root, nil
}

func createDetachedMount(connection int) (*os.File, error) {
	configuration, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(configuration) }()
	if err := cmp.Or(
		unix.FsconfigSetString(configuration, "fd", strconv.Itoa(connection)),
		unix.FsconfigSetString(configuration, "rootmode", strconv.FormatInt(unix.S_IFDIR, 8)),
		unix.FsconfigSetString(configuration, "user_id", strconv.Itoa(os.Geteuid())),
		unix.FsconfigSetString(configuration, "group_id", strconv.Itoa(os.Getegid())),
		unix.FsconfigSetFlag(configuration, "allow_other"),
		unix.FsconfigCreate(configuration),
	); err != nil {
		return nil, err
	}
	root, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOATIME)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(root), "FUSE root"), nil
}
