package device

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/blockio"
	"github.com/varve-storage/varve/internal/device/holder"
	"github.com/varve-storage/varve/internal/device/kernel"
	"github.com/varve-storage/varve/internal/retry"
)

// keyFormat follows the prefix in a device's label.
const keyFormat = "%016x-%016x"

// layout is the version in a device's label. A release leaves alone a device whose layout it does not know.
type layout int

const (
	layoutWholeDisk   layout = 1
	layoutPartitioned layout = 2
)

func (s *Set) getLabelPrefix(l layout) string { return fmt.Sprintf("varve%d-%s-", l, s.ownerID) }

func (s *Set) formatLabel(l layout, key Key) string {
	return s.getLabelPrefix(l) + fmt.Sprintf(keyFormat, uint64(key.Volume), uint64(key.Attachment))
}

// listDevices returns the kernel's devices of this owner, each with its key.
func (s *Set) listDevices() (map[kernel.Device]Key, error) {
	keys := map[kernel.Device]Key{}
	for _, l := range []layout{layoutWholeDisk, layoutPartitioned} {
		devices, err := kernel.ListDevices(s.getLabelPrefix(l))
		if err != nil {
			return nil, err
		}
		for _, device := range devices {
			device.IsPartitioned = l == layoutPartitioned
			var key Key
			if _, err := fmt.Sscanf(device.Label, s.getLabelPrefix(l)+keyFormat, (*uint64)(&key.Volume), (*uint64)(&key.Attachment)); err != nil {
				return nil, fmt.Errorf("parse label %q of %s: %w", device.Label, device.GetPath(), err)
			}
			keys[device] = key
		}
	}
	return keys, nil
}

func (e *entry) hasDevice() bool { return e.device != kernel.Device{} }

func (e *entry) stopSession() {
	if e.session != nil {
		e.session.stop()
		e.session = nil
	}
	if e.overlay != nil {
		_ = e.overlay.close() // The file is read-only, and each failed read was reported.
		e.overlay = nil
	}
}

// loadEntries matches the kernel's devices with the holder's FUSE connections, and removes
// those that lack their counterpart. It requires s.mutex.
func (s *Set) loadEntries() error {
	keys, err := s.listDevices()
	devices := slices.Collect(maps.Keys(keys))
	if err == nil && s.connections == nil {
		err = retry.UntilSuccess(s.ctx, func() (err error) {
			if s.connections, err = holder.Open(s.ctx, s.getHolderConfig()); err != nil {
				s.config.Logger.Warn("cannot recover FUSE connections; retrying", "error", err)
			}
			return err
		})
	}
	if err == nil {
		err = s.removeUnusedOverlays(devices)
	}
	if err != nil {
		return err
	}
	for _, name := range s.connections.ListNames() {
		if !slices.ContainsFunc(devices, func(device kernel.Device) bool { return device.GetName() == name }) {
			s.connections.Remove(name)
		}
	}
	entries := map[Key]*entry{}
	for device, key := range keys {
		e := &entry{device: device}
		if _, isConnected := s.connections.Get(device.GetName()); isConnected || device.Driver == kernel.DriverNBD {
			entries[key] = e
			continue
		}
		s.config.Logger.Error("block device has failed, because the node and its holder both exited", "device", device.GetPath())
		if err := s.removeDevice(e); err != nil {
			return err
		}
	}
	s.entries = entries
	return nil
}

func (s *Set) createDevice(e *entry, key Key, backend blockio.Backend, sectorSize block.SectorSize) error {
	if err := s.replayJournal(key, backend, sectorSize); err != nil {
		return err
	}
	driver, l := kernel.SelectDriver(s.ctx), layoutWholeDisk
	if driver.SupportsPartitions() && !backend.IsReadOnly() && s.config.canUseFormat2() { // A read-only backend has a constant size.
		l = layoutPartitioned
	}
	label := s.formatLabel(l, key)
	device, err := kernel.AllocateDevice(filepath.Join(stateDirectory, "counter"), driver, label)
	device.SectorSize, device.IsPartitioned = sectorSize, l == layoutPartitioned
	if err == nil {
		backend, err = e.applyOverlay(label, backend)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(getOverlayPath(label)))
	}
	e.device, e.session = device, s.newSession(device, backend)
	if device.Driver == kernel.DriverNBD {
		err = e.session.createNBDDevice()
	} else {
		err = e.session.createLoopDevice(s.connections)
	}
	if err != nil {
		if err := s.removeDevice(e); err != nil {
			s.config.Logger.Warn("cannot remove an incomplete block device", "error", err)
		}
	}
	return err
}

func (s *Set) resumeDevice(e *entry, backend blockio.Backend) error {
	if e.session == nil || e.session.Backend != backend {
		e.stopSession()
		backend, err := e.applyOverlay(e.device.Label, backend)
		if err != nil {
			return err
		}
		e.session = s.newSession(e.device, backend)
		if connection, isLoop := s.connections.Get(e.device.GetName()); !isLoop {
			e.session.reconnectNBDDevice()
		} else if err := e.session.startFUSEServer(connection); err != nil {
			e.stopSession()
			return err
		}
	}
	return e.session.resizeDevice()
}

func (s *Set) removeDevice(e *entry) error {
	if !e.hasDevice() {
		return nil
	}
	e.stopSession()
	s.connections.Remove(e.device.GetName())
	if err := e.device.Remove(s.ctx); err != nil {
		return err
	}
	if err := os.RemoveAll(getOverlayPath(e.device.Label)); err != nil {
		return err
	}
	e.device = kernel.Device{}
	return nil
}
