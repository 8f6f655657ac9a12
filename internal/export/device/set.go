// Package device presents attachments as Linux block devices: through the kernel's NBD
// driver if there is one, and otherwise as a loop device on a FUSE file.
//
// Invariants:
//   - A device belongs to one attachment for its whole life, and outlives the node process.
//   - While a device has no backend, its requests wait. The next backend receives all
//     that were not answered. Only the removal of the device fails them, or the exception in session.stop.
//   - A writable NBD device is the partition of a disk of constant size, so its resize waits for no request.
//     The exception is a device that release 0.1.0 or a driver without partitions has created.
//   - The path of a device is reported only after the kernel confirmed its label.
//   - A read-only device presents its file system with the journal replayed. The blocks that this
//     changes are in an overlay file, which is complete before the device exists and ends with it.
//     A device whose overlay file is lost fails, and never presents the bytes without the replay.
package device

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device/holder"
	"github.com/varve-storage/varve/internal/export/device/kernel"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// stateDirectory is shared by all nodes of a machine, as device names are. Like the devices, it ends with a reboot.
const stateDirectory = "/run/varve-devices"

// Config configures a Set.
type Config struct {
	// Owner names the node among all that ever run on this machine.
	Owner string
	// HolderSocket is the socket of a holder that a service manager runs. If it is empty, the Set starts its own.
	HolderSocket string
	// IsBackendStopped reports whether a request that failed with err should wait for the next backend.
	IsBackendStopped func(err error) bool
	// GetMetrics, if set, returns the metrics of the device of a key.
	GetMetrics func(Key) *blockio.Metrics
	Memory     *scheduling.MemoryBudget
	Logger     *slog.Logger

	// omitsPartitions lets tests create the devices of a driver without partitions.
	omitsPartitions bool
}

// Key identifies the attachment of a device.
type Key struct {
	Volume     id.Volume
	Attachment id.Attachment
}

// Set holds the devices of one node. It is safe for concurrent use.
type Set struct {
	config  Config
	ownerID string
	ctx     context.Context // canceled by Close
	cancel  context.CancelFunc

	mutex sync.Mutex
	// entries and connections are nil until loadEntries has succeeded.
	entries map[Key]*entry
	// connections holds the FUSE connection of each loop device, by device name.
	connections *holder.Store
}

// entry is the state of one Key. Its mutex is held during slow operations, and precedes Set.mutex.
type entry struct {
	// isAttached is true from Attach to Suspend. Set.mutex guards it.
	isAttached bool
	// deviceCopy lets FindUser read device while a resize holds mutex.
	deviceCopy atomic.Pointer[kernel.Device]

	mutex   sync.Mutex
	device  kernel.Device   // zero if there is none
	session *session        // nil while requests wait
	backend blockio.Backend // that of session, without overlay
	metrics *blockio.Metrics
	overlay *overlay // nil unless session reads one
}

// NewSet returns the Set of config.Owner, which includes the devices of its earlier processes.
func NewSet(config Config) *Set {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.GetMetrics == nil {
		config.GetMetrics = func(Key) *blockio.Metrics { return blockio.NewMetrics(nil) }
	}
	if config.Memory == nil {
		config.Memory = scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil)
	}
	s := &Set{config: config, ownerID: fmt.Sprintf("%.8x", sha256.Sum256([]byte(config.Owner)))}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Attach serves the device of key from backend, with the backend's present size, and returns
// its path. If there is no device, it creates one with sectorSize. The call may wait for reads of backend.
// If ctx ends before it returns, it fails, and the requests of the device wait for the next Attach.
func (s *Set) Attach(ctx context.Context, key Key, backend blockio.Backend, sectorSize block.SectorSize) (path string, err error) {
	_, device, err := s.attachEntry(ctx, key, backend, sectorSize)
	if errors.Is(err, fs.ErrPermission) {
		err = fmt.Errorf("%w; run the node as root, or attach without --device", err)
	}
	if err != nil {
		return "", err
	}
	return device.GetPath(), nil
}

// attachEntry returns the entry of key also with an error, if it has added one.
func (s *Set) attachEntry(
	ctx context.Context, key Key, backend blockio.Backend, sectorSize block.SectorSize,
) (e *entry, _ kernel.Device, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if err := s.useEntries(func() {
		e = cmp.Or(s.entries[key], new(entry))
		s.entries[key], e.isAttached = e, true
	}); err != nil {
		return nil, kernel.Device{}, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.metrics = s.config.GetMetrics(key)
	if err = cmp.Or(s.ctx.Err(), ctx.Err()); err == nil {
		err = s.removeFailedDevice(e, backend)
	}
	if err == nil && e.hasDevice() {
		e.device.SectorSize = sectorSize
		err = s.resumeDevice(ctx, e, backend)
	}
	if err == nil && !e.hasDevice() {
		err = s.createDevice(ctx, e, key, backend, sectorSize)
	}
	if ctx.Err() != nil {
		e.stopSession()
		err = context.Cause(ctx)
	}
	return e, e.device, err
}

// Suspend makes the requests of a device wait for the next Attach.
func (s *Set) Suspend(key Key) {
	s.mutex.Lock()
	e := cmp.Or(s.entries[key], new(entry))
	e.isAttached = false
	s.mutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stopSession()
}

// FindUser returns a description such as "/dev/nbd1000 is mounted at /mnt", or "" if key has no device in use.
// A suspended device counts too. Before it returns "", it waits for the write-back of the device's page cache.
func (s *Set) FindUser(ctx context.Context, key Key) (string, error) {
	var device *kernel.Device
	err := s.useEntries(func() { device = cmp.Or(s.entries[key], new(entry)).deviceCopy.Load() })
	if device == nil || *device == (kernel.Device{}) {
		return "", err
	}
	user, err := device.FindUser(ctx)
	if user == "" {
		return "", err
	}
	return device.GetPath() + " is " + user, nil
}

// Prune removes the suspended devices whose attachment has ended for good. Their requests fail.
func (s *Set) Prune(hasEnded func(Key) (bool, error)) error {
	var entries map[Key]*entry
	err := s.useEntries(func() {
		entries = maps.Clone(s.entries)
		maps.DeleteFunc(entries, func(_ Key, e *entry) bool { return e.isAttached })
	})
	for key, e := range entries {
		err = errors.Join(err, s.pruneEntry(key, e, hasEnded))
	}
	return err
}

func (s *Set) pruneEntry(key Key, e *entry, hasEnded func(Key) (bool, error)) error {
	if ended, err := hasEnded(key); err != nil || !ended {
		return err
	}
	return s.removeEntry(key, e)
}

func (s *Set) removeEntry(key Key, e *entry) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := s.removeDevice(e); err != nil {
		return err
	}
	return s.useEntries(func() { delete(s.entries, key) })
}

// Close suspends all devices, for the next process. It is idempotent.
func (s *Set) Close() {
	s.cancel()
	s.mutex.Lock()
	entries, connections := maps.Clone(s.entries), s.connections
	s.mutex.Unlock()
	for key := range entries {
		s.Suspend(key)
	}
	if connections != nil {
		connections.Close()
	}
}

// RemoveAll removes the devices of a node that is not running, which also ends the holder that it started.
func RemoveAll(config Config) error {
	s := NewSet(config)
	defer s.Close()
	return s.Prune(func(Key) (bool, error) { return true, nil })
}

// useEntries calls use under s.mutex, after the devices of earlier processes were found.
func (s *Set) useEntries(use func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries == nil {
		if err := s.loadEntries(); err != nil {
			return fmt.Errorf("find existing block devices: %w", err)
		}
	}
	use()
	return nil
}
