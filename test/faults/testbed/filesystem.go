package testbed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const (
	shutdownRequest      = 0x8004587d // EXT4_IOC_SHUTDOWN
	shutdownWithoutFlush = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

// DataMode is the value of ext4's mount option "data". It determines which unsynced writes CutPower discards.
type DataMode string

const (
	// DataOrdered loses unsynced buffered writes, but no direct ones: a loop device has no volatile cache.
	DataOrdered DataMode = "ordered"
	// DataJournal buffers direct writes too. It loses all writes since the last sync of any file.
	DataJournal DataMode = "journal"
)

// FileSystem is ext4 on a loop device. Unlike a killed process, it can lose unsynced writes.
type FileSystem struct {
	MountPoint string
	mode       DataMode
}

// CreateFileSystem mounts a new file system in the directory of node until the test ends.
func (c *Cluster) CreateFileSystem(node *Node, name string, mode DataMode) FileSystem {
	RequireNamespaces(c.t)
	f := FileSystem{MountPoint: filepath.Join(node.directory, name), mode: mode}
	require.NoError(c.t, os.Mkdir(f.MountPoint, 0o700))
	runProgram(c.t, "", testenv.RequireProgram(c.t, "mkfs.ext4"), "-q", "-N", "8192", "-J", "size=16", f.getImagePath(), "2G")
	f.mountImage(c.t)
	c.t.Cleanup(func() { require.NoError(c.t, unix.Unmount(f.MountPoint, unix.MNT_DETACH)) })
	return f
}

func (f FileSystem) getImagePath() string { return f.MountPoint + ".img" }

// attachLoopDevice returns a device that is detached once it is closed and unmounted. mount(8) would
// inspect every loop device of the machine, and so hang while another test pauses the server of one.
func attachLoopDevice(t testing.TB, imagePath string) *os.File {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		testenv.ReportMissing(t, "loop devices: "+err.Error())
	}
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(control.Close(), image.Close())) }()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		require.NoError(t, err)
		device, err := os.OpenFile(fmt.Sprintf("/dev/loop%d", number), os.O_RDWR, 0)
		require.NoError(t, err)
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if err == nil {
			return device
		}
		require.NoError(t, device.Close())
		require.ErrorIs(t, err, unix.EBUSY) // Another process was given the same number.
	}
}

func (f FileSystem) mountImage(t testing.TB) {
	device := attachLoopDevice(t, f.getImagePath())
	require.NoError(t, errors.Join(unix.Mount(device.Name(), f.MountPoint, "ext4", 0, "discard,data="+string(f.mode)), device.Close()))
}

// ShutDown makes all further I/O fail, and keeps unsynced pages and journal entries from reaching the device.
func (f FileSystem) ShutDown(t testing.TB) {
	root, err := os.Open(f.MountPoint)
	require.NoError(t, err)
	var inner, outer unix.Stat_t
	require.NoError(t, errors.Join(unix.Fstat(int(root.Fd()), &inner), unix.Stat(filepath.Dir(f.MountPoint), &outer)))
	require.NotEqual(t, outer.Dev, inner.Dev, "%s is not mounted", f.MountPoint)
	require.NoError(t, errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownWithoutFlush), root.Close()))
}

func (f FileSystem) getFillerPath() string { return filepath.Join(f.MountPoint, "filler") }

// fillSpace allocates all free blocks until freeSpace.
func (f FileSystem) fillSpace(t testing.TB) {
	file, err := os.Create(f.getFillerPath())
	require.NoError(t, err)
	require.ErrorIs(t, unix.Fallocate(int(file.Fd()), 0, 0, 1<<40), unix.ENOSPC)
	require.NoError(t, file.Close())
}

func (f FileSystem) freeSpace(t testing.TB) { require.NoError(t, os.Remove(f.getFillerPath())) }

// remountImage retries the unmount, because a child that another test has just forked holds this process's descriptors.
func (f FileSystem) remountImage(t testing.TB) {
	var err error
	harness.WaitUntil(t, "the file system is not busy", func() bool {
		err = unix.Unmount(f.MountPoint, 0)
		return !errors.Is(err, unix.EBUSY)
	})
	require.NoError(t, err)
	f.mountImage(t)
}

// CutPower kills nodes and discards their unsynced writes.
func (c *Cluster) CutPower(nodes ...*Node) {
	require.NotEmpty(c.t, c.options.DataMode, "CutPower needs Options.DataMode")
	c.KillNodes(nodes...)
	for _, node := range nodes {
		node.fileSystem.ShutDown(c.t)
	}
	for _, node := range nodes {
		node.fileSystem.remountImage(c.t)
	}
}
