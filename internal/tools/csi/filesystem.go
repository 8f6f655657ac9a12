package csi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// Filesystem is a supported file system type.
type Filesystem string

const (
	rawBlock Filesystem = ""
	ext4     Filesystem = "ext4"
	xfs      Filesystem = "xfs"
)

// filesystemProfiles select blocks and XFS sectors of 4 KiB, so that a file system never writes part of a block itself.
var filesystemProfiles = map[Filesystem]struct {
	minSizeBytes  uint64
	formatOptions []string
	mountOptions  []string
}{
	// Zeroing the inode tables takes one synchronous request per 128 MiB, so the kernel does it after the mount.
	ext4: {minSizeBytes: 16 << 20, formatOptions: []string{"-q", "-F", "-b", "4096", "-m", "0", "-E", "lazy_itable_init=1"}},
	// A clone has the UUID of its source, which may be mounted on the same machine.
	xfs: {minSizeBytes: 300 << 20, formatOptions: []string{"-q", "-f", "-s", "size=4096"}, mountOptions: []string{"nouuid"}},
}

// ParseFilesystem accepts ext4 and xfs in any letter case.
func ParseFilesystem(text string) (Filesystem, error) {
	filesystem := Filesystem(strings.ToLower(strings.TrimSpace(text)))
	if _, isSupported := filesystemProfiles[filesystem]; !isSupported {
		return "", fmt.Errorf("file system type %q is not supported; use %s or %s", text, ext4, xfs)
	}
	return filesystem, nil
}

// FormatDevice runs mkfs with the driver's options, followed by extraOptions.
func (f Filesystem) FormatDevice(ctx context.Context, devicePath string, extraOptions ...string) error {
	return runProgram(ctx, "mkfs."+string(f), slices.Concat([]string{devicePath}, filesystemProfiles[f].formatOptions, extraOptions)...)
}

// ListMountOptions returns the options that the driver adds to each mount.
func (f Filesystem) ListMountOptions() []string {
	return slices.Clone(filesystemProfiles[f].mountOptions)
}

var errNeedsCheck = errors.New("ext4 has recorded an error, as on a full pool, and grows only after a check; " +
	"stop all pods of the claim, and the driver runs e2fsck before the next one starts")

// growToDevice grows a mounted file system, if it is smaller than its device.
func (f Filesystem) growToDevice(ctx context.Context, devicePath, mountPath string) error {
	if f == xfs {
		if err := checkXFSCanGrow(devicePath, mountPath); err != nil {
			return err
		}
		return runProgram(ctx, "xfs_growfs", "-d", mountPath)
	}
	// resize2fs queries every mounted loop device, and blocks while the node of any of them is down.
	isGrowable, hasErrorFlag, err := inspectExt4(devicePath)
	if err != nil || !isGrowable {
		return err
	}
	if hasErrorFlag {
		return errNeedsCheck
	}
	return runProgram(ctx, "resize2fs", devicePath)
}

// inspectExt4 reports whether a device is larger than the size in its ext4 superblock, and whether that records an error.
func inspectExt4(devicePath string) (isGrowable, hasErrorFlag bool, _ error) {
	const stateOffset, errorFlag = 0x3a, 2
	const superblockOffset, blockCountLowOffset, blockCountHighOffset, logBlockSizeOffset = 1024, 0x4, 0x150, 0x18
	device, err := os.Open(devicePath)
	if err != nil {
		return false, false, err
	}
	var superblock [1024]byte
	_, readErr := device.ReadAt(superblock[:], superblockOffset)
	readField := func(offset int) uint64 { return uint64(binary.LittleEndian.Uint32(superblock[offset:])) }
	blockCount, blockSize := readField(blockCountHighOffset)<<32|readField(blockCountLowOffset), uint64(1024)<<readField(logBlockSizeOffset)
	deviceSize, sizeErr := getDeviceSize(devicePath)
	return uint64(deviceSize) > blockCount*blockSize, superblock[stateOffset]&errorFlag != 0, errors.Join(readErr, sizeErr, device.Close())
}

// runProgram ends the program if the driver dies, so that it cannot race with the driver's successor.
func runProgram(ctx context.Context, name string, arguments ...string) error {
	runtime.LockOSThread() // The kernel sends Pdeathsig when the parent thread exits.
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(ctx, name, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}
