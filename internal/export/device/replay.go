package device

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device/kernel"
)

// Values from fs/ext4/ext4.h and fs/xfs/libxfs/xfs_format.h.
const (
	ext4SuperblockOffset   = 1024
	ext4MagicOffset        = 0x38
	ext4IncompatibleOffset = 0x60
	ext4JournalDevOffset   = 0xe4
	ext4Magic              = 0xef53
	ext4NeedsRecovery      = 0x4
	xfsMagic               = "XFSB"
)

// overlayLabelMarker precedes a random number in the label of a device that needs an overlay file. The number separates
// the devices of one attachment, because a failed device keeps its label until its last close.
const overlayLabelMarker = "-overlay"

// isOverlayLost reports whether the overlay file that device needs was deleted.
func isOverlayLost(device kernel.Device) bool {
	if !strings.Contains(device.Label, overlayLabelMarker) {
		return false
	}
	_, err := os.Lstat(getOverlayPath(device.Label))
	return errors.Is(err, fs.ErrNotExist)
}

func getOverlayPath(label string) string { return filepath.Join(stateDirectory, label+".overlay") }

// detectJournal returns the type of a file system that may have an unreplayed journal, or "". It ignores
// ext4 with an external journal, because the kernel would open and change that device.
func detectJournal(firstBlock *[block.Size]byte) kernel.FileSystem {
	superblock := firstBlock[ext4SuperblockOffset:]
	switch {
	case bytes.HasPrefix(firstBlock[:], []byte(xfsMagic)):
		return kernel.FileSystemXFS
	case binary.LittleEndian.Uint16(superblock[ext4MagicOffset:]) == ext4Magic &&
		binary.LittleEndian.Uint32(superblock[ext4IncompatibleOffset:])&ext4NeedsRecovery != 0 &&
		binary.LittleEndian.Uint32(superblock[ext4JournalDevOffset:]) == 0:
		return kernel.FileSystemExt4
	}
	return ""
}

// replayJournal writes the overlay file of a new read-only device, if its file system has an unreplayed journal.
// Without one, a mount would fail, or skip the journal and hide synced files. It returns the label that the
// device must have, or "" if it needs no overlay.
func (s *Set) replayJournal(ctx context.Context, key Key, backend blockio.Backend, sectorSize block.SectorSize) (label string, err error) {
	if !backend.IsReadOnly() {
		return "", nil
	}
	var firstBlock [block.Size]byte
	if err := blockio.Read(ctx, backend, 0, firstBlock[:]); err != nil {
		return "", fmt.Errorf("read the superblock: %w", err)
	}
	fileSystem := detectJournal(&firstBlock)
	if fileSystem == "" {
		return "", nil
	}
	label = fmt.Sprintf("%s%s%08x", s.formatLabel(layoutWholeDisk, key), overlayLabelMarker, rand.Uint32())
	path := getOverlayPath(label)
	writable, err := createOverlay(ctx, path, backend)
	if err != nil {
		return "", err
	}
	isReplayed, err := s.replayOnTemporaryDevice(ctx, key.Volume, writable, sectorSize, fileSystem)
	if err = cmp.Or(writable.close(), err); err != nil {
		err = fmt.Errorf("replay the %s journal: %w; use `varve volume clone`, or attach without --device", fileSystem, err)
	}
	if err != nil || !isReplayed {
		return "", errors.Join(err, os.Remove(path))
	}
	return label, nil
}

func (s *Set) replayOnTemporaryDevice(
	ctx context.Context, volume id.Volume, writable *overlay, sectorSize block.SectorSize, fileSystem kernel.FileSystem,
) (isReplayed bool, err error) {
	// No attachment has this key, so Prune removes the device after a crash.
	key := Key{Volume: volume, Attachment: id.NewRandom[id.Attachment]()}
	e, device, err := s.attachEntry(ctx, key, writable, sectorSize)
	if err == nil {
		isReplayed, err = device.ReplayJournal(ctx, fileSystem)
	}
	if e != nil {
		s.Suspend(key)
		err = errors.Join(err, s.removeEntry(key, e))
	}
	return isReplayed, err
}

// applyOverlay returns backend with the overlay file of a device, if it has one. A device
// of an earlier release may have one without overlayLabelMarker.
func (e *entry) applyOverlay(label string, backend blockio.Backend) (blockio.Backend, error) {
	if !backend.IsReadOnly() {
		return backend, nil
	}
	opened, err := openOverlay(getOverlayPath(label), backend)
	if errors.Is(err, fs.ErrNotExist) && !strings.Contains(label, overlayLabelMarker) {
		return backend, nil
	}
	if err != nil {
		return nil, err
	}
	e.overlay = opened
	return opened, nil
}

// removeUnusedOverlays deletes the files that belong to none of devices.
func (s *Set) removeUnusedOverlays(devices []kernel.Device) error {
	paths, err := filepath.Glob(getOverlayPath(s.getLabelPrefix(layoutWholeDisk) + "*"))
	for _, path := range paths {
		if !slices.ContainsFunc(devices, func(device kernel.Device) bool { return getOverlayPath(device.Label) == path }) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
