package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

var (
	// ErrChangeRefused reports a call of AddDisk or RemoveDisk that has changed nothing.
	ErrChangeRefused = errors.New("the disks were not changed")
	// ErrDiskFailed reports that RemoveDisk cannot move the copies of an unreadable disk.
	ErrDiskFailed = fmt.Errorf("%w: the disk is unreadable", ErrChangeRefused)
)

// diskChange is the cause of an orderly stop of an engine. The next one is recovered after apply, as at a restart.
type diskChange struct {
	apply  func() error
	result chan error
}

func (*diskChange) Error() string { return "a disk is being added or removed" }

// AddDisk adds a directory without blocks. The store is unavailable while it opens its files again.
func (s *Store) AddDisk(directory string) error {
	if !s.diskChangeLock.TryLock() {
		return fmt.Errorf("%w: another disk is being added or removed", ErrChangeRefused)
	}
	defer s.diskChangeLock.Unlock()
	if s.findDisk(directory) != nil {
		return nil
	}
	if names, err := s.config.FS.List(directory); len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%w: %s is not an empty directory", ErrChangeRefused, directory), err)
	}
	added := s.newDisk(directory)
	// Without the label, a crash after the next checkpoint would count as the loss of this disk.
	if err := errors.Join(fileio.CreateDirectory(added.fs, directory), added.writeLabel(fileHeader{})); err != nil {
		return errors.Join(fmt.Errorf("%w: %w", ErrChangeRefused, err), added.fs.RemoveAll(directory))
	}
	err := s.changeDisks(func() error {
		s.disks.Store(new(append(slices.Clone(s.listDisks()), added)))
		s.probes.Go(func() { s.monitorDisk(added) })
		return nil
	})
	if s.findDisk(directory) == nil {
		return errors.Join(fmt.Errorf("%w: %w", ErrChangeRefused, err), added.fs.RemoveAll(directory))
	}
	return nil
}

// RemoveDisk moves the copies of a disk other than the first to the others, and deletes directory. Each copy stays readable until
// its new record is durable. After an error, the disk remains in use. An unreadable disk needs mayLoseCopies, and keeps its files.
func (s *Store) RemoveDisk(ctx context.Context, directory string, mayLoseCopies bool) error {
	if !s.diskChangeLock.TryLock() {
		return fmt.Errorf("%w: another disk is being added or removed", ErrChangeRefused)
	}
	defer s.diskChangeLock.Unlock()
	removed := s.findDisk(directory)
	if removed == nil {
		return nil
	}
	if removed == s.listDisks()[0] {
		return fmt.Errorf("%w: %s is the first disk", ErrChangeRefused, directory)
	}
	defer removed.isDraining.Store(false)
	defer removed.isDrained.Store(false)
	err := s.runTaskWithFloor(ctx, getRequiredWorkFloor, func(e *engine, task *backgroundTask) error { return e.drainDisk(task, removed) })
	if err != nil && (!errors.Is(err, ErrDiskFailed) || !mayLoseCopies) {
		return err
	}
	isDrained := removed.isDrained.Load()
	err = s.changeDisks(func() error {
		remaining := slices.DeleteFunc(slices.Clone(s.listDisks()), func(d *disk) bool { return d == removed })
		if isDrained {
			if err := moveOverflowSegments(removed, remaining); err != nil {
				return fmt.Errorf("move the hash index segments of %s: %w", directory, err)
			}
		}
		s.disks.Store(&remaining)
		return nil
	})
	if s.findDisk(directory) != nil {
		return err
	}
	var cleanupError error
	if removed.lock != nil {
		cleanupError = removed.lock.Close()
	}
	if isDrained {
		cleanupError = errors.Join(cleanupError, removed.fs.RemoveAll(directory), fileio.SyncDirectory(removed.fs, removed.fs.PathDir(directory)))
	}
	if cleanupError != nil {
		s.config.Logger.Warn("files remain on a removed disk", "directory", directory, "error", cleanupError)
	}
	return nil
}

func (s *Store) findDisk(directory string) *disk {
	for _, d := range s.listDisks() {
		if d.directory == directory {
			return d
		}
	}
	return nil
}

// changeDisks calls apply between two engines, unless the first fails meanwhile. It returns once the second has started or failed to.
func (s *Store) changeDisks(apply func() error) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	change := &diskChange{apply: apply, result: make(chan error, 1)}
	e.fail(change)
	e.release()
	for {
		s.mutex.RLock()
		current, failure, changed := s.engine, s.failure, s.availabilityChanged
		s.mutex.RUnlock()
		if current != e && !errors.Is(failure, context.Cause(e.lifetime)) {
			break
		}
		if errors.Is(failure, ErrClosed) {
			return failure
		}
		<-changed
	}
	select {
	case err := <-change.result:
		return err
	default:
		return fmt.Errorf("%w: it did not stop orderly", ErrUnavailable)
	}
}

// drainDisk leaves d without packs, under a checkpoint whose recovery does not miss it.
func (e *engine) drainDisk(task *backgroundTask, d *disk) error {
	if !slices.Contains(e.disks.readable, d) {
		return ErrDiskFailed
	}
	if d == e.index.disk {
		return fmt.Errorf("%w: %s has the hash index; stop the node, delete %s and start it, which rebuilds the index on the first disk",
			ErrChangeRefused, d.directory, d.getPath(indexName))
	}
	isOnDisk := func(usage packUsage) bool { return usage.pack.disk == d }
	var liveBytes uint64
	for _, usage := range e.index.listPackUsage() {
		if isOnDisk(usage) {
			liveBytes += usage.getLiveBytes()
		}
	}
	d.isDraining.Store(true)
	defer notify.Send(e.reserves.resizeSignal)
	// Config.CapacityBytes does not limit a move, which leaves the size of the files unchanged.
	var availableBytes uint64
	for _, other := range e.disks.readable {
		if other.getStatus().Failure == "" {
			availableBytes += e.config.getUsableSpace(other).AvailBytes
		}
	}
	if availableBytes = subtractSaturating(availableBytes, e.space.limits.reserveBytes); liveBytes > availableBytes {
		return fmt.Errorf("%w: %s has %s of copies, and the node's other disks have room for %s; add a disk first",
			ErrChangeRefused, d.directory, units.FormatBytes(liveBytes), units.FormatBytes(availableBytes))
	}
	if err := e.compactor.compactPacks(task, selectMatching(isOnDisk), alwaysContinue); err != nil {
		return err
	}
	e.checkpoints.barrier.Lock()
	hasPacks := slices.ContainsFunc(e.index.listPackUsage(), isOnDisk)
	e.checkpoints.barrier.Unlock()
	if hasPacks {
		return fmt.Errorf("%w: some copies on %s were not moved; repeat the call after their repair", errCopyUnreadable, d.directory)
	}
	d.isDrained.Store(true)
	return e.checkpoints.writeLabeledCheckpoint(task)
}

// moveOverflowSegments copies the index segments of source to the remaining disk with the most free space. The index is closed.
func moveOverflowSegments(source *disk, remaining []*disk) error {
	sourceDirectory := source.getPath(indexOverflowName)
	names, err := source.fs.List(sourceDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	remaining = slices.DeleteFunc(slices.Clone(remaining), func(d *disk) bool { return d.getReadFailure() != nil })
	if err != nil || len(names) == 0 || len(remaining) == 0 {
		return err
	}
	target := slices.MaxFunc(remaining, func(a, b *disk) int { return cmp.Compare(a.getUsage().AvailBytes, b.getUsage().AvailBytes) })
	directory := target.getPath(indexName)
	if _, err := target.fs.Stat(directory); err != nil {
		directory = target.getPath(indexOverflowName)
	}
	if err := fileio.CreateDirectory(target.fs, directory); err != nil {
		return err
	}
	temporaryPath := target.getPath(movedSegmentName)
	for _, name := range names { // After the rename, a crash leaves two equal files.
		if err := vfs.Copy(source.fs, source.fs.PathJoin(sourceDirectory, name), temporaryPath); err != nil {
			return errors.Join(err, target.fs.Remove(temporaryPath))
		}
		if err := target.fs.Rename(temporaryPath, target.fs.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return fileio.SyncDirectory(target.fs, directory)
}
