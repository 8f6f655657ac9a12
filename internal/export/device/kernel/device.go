// Package kernel creates, finds and removes NBD and loop devices.
//
// Invariants:
//   - The kernel stores each device's label, and nothing else records which devices exist.
//     A device is changed only while it has the expected label.
//   - A system call that can wait for a device's I/O runs in a child process. A server that was
//     killed during such a call could never exit, because it would wait for its own reply.
package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	sysfsDirectory = "/sys/block"
	// sysfsSectorSize is the unit of sizes in sysfs, whatever the sector size of the device.
	sysfsSectorSize = 512
	// Device indexes lie above those that other programs use, and fit a minor number with 63 partitions.
	firstIndex = 1000
	indexCount = 15000
)

// Driver is the prefix of a device's name.
type Driver string

// The supported drivers.
const (
	DriverNBD  Driver = "nbd"
	DriverLoop Driver = "loop"
)

var labelAttributes = map[Driver]string{DriverNBD: "backend", DriverLoop: "loop/backing_file"}

// Device identifies a block device.
type Device struct {
	Driver Driver
	Index  uint32
	// Label is the backend identifier of an NBD device, or the name of a loop device's file.
	Label string
	// SectorSize is the logical sector size. Both drivers also report it as the physical one.
	SectorSize block.SectorSize
	// IsPartitioned means an NBD disk of DiskSizeBytes, of which programs use the only partition.
	IsPartitioned bool
}

// GetName returns the name of the whole disk, such as "nbd1000".
func (d Device) GetName() string { return fmt.Sprintf("%s%d", d.Driver, d.Index) }

func (d Device) getPartitionName() string { return fmt.Sprintf("%sp%d", d.GetName(), partitionNumber) }

// GetPath returns the path of the device node that programs use.
func (d Device) GetPath() string {
	if d.IsPartitioned {
		return "/dev/" + d.getPartitionName()
	}
	return "/dev/" + d.GetName()
}

// CanResizeBlockReconnect reports whether Resize waits for the requests in flight with locks held that Reconnect needs.
// The NBD driver does so from Linux 6.9, and one of the locks is that of generic netlink.
func (d Device) CanResizeBlockReconnect() bool { return d.Driver == DriverNBD && !d.IsPartitioned }

// Exists reports whether the kernel has a device with this name and label.
func (d Device) Exists() bool { return d.readLabel() == d.Label }

// HasSize reports whether the kernel has applied sizeBytes.
func (d Device) HasSize(sizeBytes uint64) bool {
	attribute := "size"
	if d.IsPartitioned {
		attribute = filepath.Join(d.getPartitionName(), attribute)
	}
	return d.readAttribute(attribute) == strconv.FormatUint(sizeBytes/sysfsSectorSize, 10)
}

func (d Device) readLabel() string {
	return strings.TrimPrefix(d.readAttribute(labelAttributes[d.Driver]), "/")
}

// readAttribute returns "" for a missing attribute.
func (d Device) readAttribute(name string) string {
	content, _ := os.ReadFile(filepath.Join(sysfsDirectory, d.GetName(), name))
	return strings.TrimSpace(string(content))
}

// tuneQueue sets an attribute that the device also works without, so it accepts a container's read-only sysfs.
func (d Device) tuneQueue(name, value string) error {
	err := os.WriteFile(filepath.Join(sysfsDirectory, d.GetName(), "queue", name), []byte(value), 0)
	if errors.Is(err, unix.EROFS) {
		return nil
	}
	return err
}

// disableQueueScheduling makes the kernel pass on requests as they arrive. Writeback throttling would take a read latency
// above 2 ms, as a network has, for congestion, and then send one buffered write at a time. See journal/device-queue.md.
func (d Device) disableQueueScheduling() (err error) {
	for _, setting := range [][2]string{{"scheduler", "none"}, {"wbt_lat_usec", "0"}} {
		name, value := setting[0], setting[1]
		// The kernel may lack the feature. Even a write of the current value freezes the queue, for tens of milliseconds.
		if current := d.readAttribute("queue/" + name); current != "" && current != value && !strings.Contains(current, "["+value+"]") {
			err = errors.Join(err, d.tuneQueue(name, value))
		}
	}
	return err
}

// ListDevices returns the devices whose label starts with labelPrefix, which must not be empty. The caller sets IsPartitioned and
// SectorSize. To read a queue limit could wait for a change of another one, which waits for the requests in flight.
func ListDevices(labelPrefix string) ([]Device, error) {
	entries, err := os.ReadDir(sysfsDirectory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var devices []Device
	for _, entry := range entries {
		for driver := range labelAttributes {
			device := Device{Driver: driver}
			if _, err := fmt.Sscanf(entry.Name(), string(driver)+"%d", &device.Index); err != nil {
				continue
			}
			if device.Label = device.readLabel(); strings.HasPrefix(device.Label, labelPrefix) {
				devices = append(devices, device)
			}
		}
	}
	return devices, err
}

// AllocateDevice selects the name of a new device. All processes count in the file counterPath,
// so a name returns only after indexCount other devices. A new counter starts at a random
// index, so that a name from before a reboot is unlikely to exist.
func AllocateDevice(counterPath string, driver Driver, label string) (_ Device, err error) {
	if err := os.MkdirAll(filepath.Dir(counterPath), 0o700); err != nil {
		return Device{}, err
	}
	file, err := os.OpenFile(counterPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return Device{}, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	lockErr := unix.Flock(int(file.Fd()), unix.LOCK_EX)
	content, readErr := io.ReadAll(file)
	if err := cmp.Or(lockErr, readErr); err != nil {
		return Device{}, fmt.Errorf("read %s: %w", counterPath, err)
	}
	counter, err := strconv.ParseUint(string(content), 10, 64)
	if err != nil {
		counter = rand.Uint64N(indexCount)
	}
	for range indexCount {
		counter++
		device := Device{Driver: driver, Index: firstIndex + uint32(counter%indexCount), Label: label}
		if _, err := os.Lstat(filepath.Join(sysfsDirectory, device.GetName())); err != nil {
			content = strconv.AppendUint(nil, counter, 10)
			_, err := file.WriteAt(content, 0)
			return device, cmp.Or(err, file.Truncate(int64(len(content))))
		}
	}
	return Device{}, fmt.Errorf("all %d %s device names are in use", indexCount, driver)
}
