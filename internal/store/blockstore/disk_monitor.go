package blockstore

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const diskCheckInterval = 5 * time.Second

// monitorDisk finds the faults of d that no request reveals: those of an idle disk, and deleted packs,
// which stay readable through their descriptors until the process ends.
func (s *Store) monitorDisk(d *disk) {
	for hasFailed := false; retry.Sleep(s.lifetime, diskCheckInterval) == nil && slices.Contains(s.listDisks(), d); {
		endOperation := d.trackOperation()
		hasFailed = s.checkDisk(d, hasFailed) != nil
		endOperation()
	}
}

// checkDisk excludes d only if hasFailed, the result of the previous check, so a single error costs no recovery.
func (s *Store) checkDisk(d *disk, hasFailed bool) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	if !slices.Contains(e.disks.readable, d) {
		return nil
	}
	if err := e.packs.checkPackFiles(d); err != nil {
		e.fail(err)
		return err
	}
	_ = d.writeProbe() // It reveals a stall of writes. The next put reports a write error.
	if hasFailed && d.hasLabel.Load() {
		return e.disks.probeDisk(d)
	}
	_, err = d.readLabel()
	return err
}

// checkPackFiles returns an error if another program has deleted or truncated a pack of d.
func (s *packSet) checkPackFiles(d *disk) error {
	for _, p := range s.listPacks() {
		if p.disk != d {
			continue
		}
		if err := p.checkFile(); err != nil {
			return err
		}
	}
	return nil
}

func (p *pack) checkFile() error {
	if err := fileio.CheckLink(p.disk.fs, p.getPath(), nil, int64(p.size.Load())); err != nil && !p.isObsolete.Load() {
		return err
	}
	return nil
}

// trackOperation makes the store unavailable from fileio.StallTimeout after the call until endOperation. A stall
// discards nothing and stops no engine: the copies are unknown, and an engine could not close before it ends.
func (d *disk) trackOperation() (endOperation func()) {
	if d == nil || d.stalls == nil {
		return func() {}
	}
	return d.stalls.TrackOperation(d.directory)
}

func (s *Store) handleStallChange(directory string, isStalled bool) {
	s.mutex.Lock()
	s.signalAvailabilityChange()
	s.mutex.Unlock()
	if isStalled {
		s.config.Logger.Error("a disk operation has stalled", "directory", directory, "timeout", fileio.StallTimeout)
	}
}
