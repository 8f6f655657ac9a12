package blockstore

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

const serialName = "SERIAL"

// serialState belongs to the serial on the disks. A caller that keeps a rising serial elsewhere too can
// recognize an older image of a disk, and a store that was closed before the caller knew of a loss.
type serialState struct {
	loadOnce  sync.Once
	initial   uint64
	lossCount atomic.Uint64

	mutex sync.Mutex
	// isReset is set from a loss until the next WriteSerial.
	isReset atomic.Bool
}

// GetInitialSerial returns the lowest serial of the readable disks that had one before Open.
// It returns zero if none had, or one was corrupt.
func (s *Store) GetInitialSerial() uint64 { return s.serial.initial }

// CountLosses returns a number that rises before a lost copy disappears, and before Config.OnLoss reports it.
func (s *Store) CountLosses() uint64 { return s.serial.lossCount.Load() }

// WriteSerial stores serial durably on every disk that accepts it, and fails if none does. It writes
// nothing unless lossCount is still the result of CountLosses. No discarded copy returns after it.
func (s *Store) WriteSerial(serial, lossCount uint64) (isWritten bool, err error) {
	if s.serial.isReset.Load() {
		if err := s.runBackgroundTask(s.lifetime, func(e *engine, task *backgroundTask) error { return e.writeCheckpoint(task.yield) }); err != nil {
			return false, err
		}
	}
	s.serial.mutex.Lock()
	defer s.serial.mutex.Unlock()
	if lossCount != s.CountLosses() {
		return false, nil
	}
	if err := s.replaceFileOnDisks(serialName, fileHeader{checkpointNumber: serial}); err != nil {
		return false, err
	}
	s.serial.isReset.Store(false)
	return true, nil
}

// recordLoss resets the serial to zero, so that a crash does not hide the loss.
func (s *Store) recordLoss() {
	s.serial.mutex.Lock()
	defer s.serial.mutex.Unlock()
	wasReset := s.serial.isReset.Swap(true)
	s.serial.lossCount.Add(1)
	if wasReset {
		return
	}
	if err := s.replaceFileOnDisks(serialName, fileHeader{}); err != nil {
		s.config.Logger.Warn("the serial was not reset after a loss", "error", err)
	}
}

func readLowestSerial(disks []*disk) uint64 {
	var serials []uint64
	for _, d := range disks {
		switch header, err := d.readHeaderFile(serialName); {
		case err == nil:
			serials = append(serials, header.checkpointNumber)
		case !errors.Is(err, fs.ErrNotExist):
			return 0
		}
	}
	if len(serials) == 0 {
		return 0
	}
	return slices.Min(serials)
}

// replaceFileOnDisks fails only if no readable disk accepts the file.
func (s *Store) replaceFileOnDisks(name string, header fileHeader) error {
	var failures []error
	for _, d := range s.disks {
		err := d.getReadFailure()
		if err == nil {
			err = d.writeHeaderFile(name, header)
		}
		if err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) < len(s.disks) {
		return nil
	}
	return errors.Join(failures...)
}
