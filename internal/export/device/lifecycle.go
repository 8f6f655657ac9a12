package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device/holder"
	"github.com/varve-storage/varve/internal/export/device/kernel"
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

func (e *entry) setDevice(device kernel.Device) {
	e.device = device
	e.deviceCopy.Store(&device)
}

func (e *entry) stopSession() {
	e.backend = nil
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
		if slices.ContainsFunc(devices, func(device kernel.Device) bool { return device.Driver == kernel.DriverLoop }) {
			s.waitForHolderSocket()
		}
		err = retry.UntilSuccess(s.ctx, func() (err error) {
			if s.connections, err = holder.Open(s.ctx, s.getHolderConfig()); err != nil {
				s.config.Logger.Warn("cannot recover FUSE connections; retrying", "error", err)
			}
			return err
		})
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
	var intactDevices []kernel.Device
	deviceCounts := map[Key]int{}
	for _, key := range keys {
		deviceCounts[key]++
	}
	for device, key := range keys {
		// A removed NBD device that is still open has the key of its successor.
		if deviceCounts[key] > 1 && device.Driver == kernel.DriverNBD {
			if isDisconnected, err := device.IsDisconnected(s.ctx); err != nil {
				return err
			} else if isDisconnected {
				continue
			}
		}
		switch _, isConnected := s.connections.Get(device.GetName()); {
		case !isConnected && device.Driver == kernel.DriverLoop:
			s.config.Logger.Error("block device has failed, because the node and its holder both exited", "device", device.GetPath())
		case isOverlayLost(device):
			s.logLostOverlay(device)
		default:
			entries[key], intactDevices = new(entry), append(intactDevices, device)
			entries[key].setDevice(device)
			continue
		}
		// An intact device may have the same label, and thus the same overlay file.
		if err := s.disconnectDevice(device); err != nil {
			return err
		}
	}
	if err := s.removeUnusedOverlays(intactDevices); err != nil {
		return err
	}
	s.entries = entries
	return nil
}

func (s *Set) logLostOverlay(device kernel.Device) {
	s.config.Logger.Error("block device has failed, because its overlay file was deleted", "device", device.GetPath(), "path", getOverlayPath(device.Label))
}

// removeFailedDevice removes the device of e if no session can serve it. An open session keeps a deleted overlay file.
func (s *Set) removeFailedDevice(e *entry, backend blockio.Backend) error {
	switch {
	case !e.hasDevice():
		return nil
	case e.backend != backend && isOverlayLost(e.device):
		s.logLostOverlay(e.device)
	case e.device.Exists():
		return nil
	}
	return s.removeDevice(e)
}

func (s *Set) createDevice(ctx context.Context, e *entry, key Key, backend blockio.Backend, sectorSize block.SectorSize) error {
	overlayLabel, err := s.replayJournal(ctx, key, backend, sectorSize)
	if err != nil {
		return err
	}
	driver, l := kernel.SelectDriver(s.ctx), layoutWholeDisk
	if driver.SupportsPartitions() && !backend.IsReadOnly() && !s.config.omitsPartitions { // A read-only backend has a constant size.
		l = layoutPartitioned
	}
	label := cmp.Or(overlayLabel, s.formatLabel(l, key))
	device, err := kernel.AllocateDevice(filepath.Join(stateDirectory, "counter"), driver, label)
	device.SectorSize, device.IsPartitioned = sectorSize, l == layoutPartitioned
	if err == nil {
		err = s.startSession(e, device, backend)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(getOverlayPath(label)))
	}
	e.setDevice(device)
	defer context.AfterFunc(ctx, e.session.stop)()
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

func (s *Set) startSession(e *entry, device kernel.Device, backend blockio.Backend) error {
	e.stopSession()
	withOverlay, err := e.applyOverlay(device.Label, backend)
	if err == nil {
		e.backend, e.session = backend, s.newSession(device, withOverlay, e.metrics)
	}
	return err
}

// resumeDevice leaves e without a device if that was disconnected.
func (s *Set) resumeDevice(ctx context.Context, e *entry, backend blockio.Backend) error {
	needsSession := e.backend != backend
	if needsSession {
		if err := s.startSession(e, e.device, backend); err != nil {
			return err
		}
	}
	defer context.AfterFunc(ctx, e.session.stop)()
	if needsSession {
		if connection, isLoop := s.connections.Get(e.device.GetName()); !isLoop {
			e.session.reconnectNBDDevice()
		} else if err := e.session.startFUSEServer(connection); err != nil {
			e.stopSession()
			return err
		} else {
			e.session.completeSetup()
		}
	}
	if e.session.isDisconnected.Load() {
		return s.removeDevice(e)
	}
	return e.session.resizeDevice()
}

func (s *Set) removeDevice(e *entry) error {
	if !e.hasDevice() {
		return nil
	}
	e.stopSession()
	if err := s.disconnectDevice(e.device); err != nil {
		return err
	}
	if err := os.RemoveAll(getOverlayPath(e.device.Label)); err != nil {
		return err
	}
	e.setDevice(kernel.Device{})
	return nil
}

func (s *Set) disconnectDevice(device kernel.Device) error {
	s.connections.Remove(device.GetName())
	return device.Remove(s.ctx)
}
