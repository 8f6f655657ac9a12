package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/notify"
)

// diskSet has the readable disks of an engine and their common label.
type diskSet struct {
	*lifecycle
	// readable is constant after recovery.
	readable []*disk
	// hasWriteFailure wakes Store.probeWrites.
	hasWriteFailure chan struct{}

	// labelMutex serializes the writers of label, the content of the disk labels.
	labelMutex sync.Mutex
	label      atomic.Pointer[fileHeader]
}

func (s *diskSet) countUndrained() (count int) {
	for _, d := range s.readable {
		if !d.isDrained.Load() {
			count++
		}
	}
	return count
}

// rankDisks orders the disks for a new file: no recent write failure first, then from preferredIndex on.
func (s *diskSet) rankDisks(preferredIndex int) []*disk {
	ranked := slices.Concat(s.readable[preferredIndex:], s.readable[:preferredIndex])
	slices.SortStableFunc(ranked, func(a, b *disk) int { return a.getWriteFailureTime().Compare(b.getWriteFailureTime()) })
	return ranked
}

// recordWriteFailure returns the error to report for a failed write to d.
func (s *diskSet) recordWriteFailure(d *disk, err error) error {
	if isOutOfSpace(err) {
		d.recordSpaceRefusal(err)
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	if d.getWriteFailureTime().IsZero() {
		s.config.Logger.Error("write to disk failed", "directory", d.directory, "error", err)
	}
	d.recordWriteResult(err)
	notify.Send(s.hasWriteFailure)
	if probeError := s.probeDisk(d); probeError != nil {
		return probeError
	}
	return fmt.Errorf("write to %s: %w", d.directory, err)
}

// probeDisk distinguishes a failed disk, which stops the engine, from one failed operation.
func (s *diskSet) probeDisk(d *disk) error {
	_, err := d.readLabel()
	if err != nil && isDiskFault(err) {
		s.fail(d.markUnreadable(err))
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}

// raiseLabels raises every disk's label to at least required. Puts need a write once per GC generation.
func (s *diskSet) raiseLabels(required fileHeader) error {
	isRaised := func() bool {
		current := *s.label.Load()
		required.merge(current)
		return required == current
	}
	if isRaised() {
		return nil
	}
	s.labelMutex.Lock()
	defer s.labelMutex.Unlock()
	if isRaised() {
		return nil
	}
	var failures []error
	for _, d := range s.readable {
		if err := d.writeLabel(required); err != nil {
			failures = append(failures, s.recordWriteFailure(d, err))
		}
	}
	if len(failures) == len(s.readable) {
		return fmt.Errorf("write disk label: %w", errors.Join(failures...))
	}
	s.label.Store(&required)
	return nil
}

// repairLabels writes the labels that are missing, corrupt or outdated. It follows the
// checkpoint, because a missing label is the only evidence of an emptied disk.
func (s *diskSet) repairLabels(found map[*disk]fileHeader) {
	for _, d := range s.readable {
		label, exists := found[d]
		d.hasLabel.Store(true)
		if exists && label == *s.label.Load() {
			continue
		}
		if err := d.writeLabel(*s.label.Load()); err != nil {
			d.hasLabel.Store(exists)
			s.config.Logger.Warn("disk label was not written", "error", s.recordWriteFailure(d, err))
		}
	}
}
