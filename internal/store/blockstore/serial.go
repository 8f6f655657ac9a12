package blockstore

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	serialName = "SERIAL"
	// openMarker is the stamp field of the serial file from WriteSerial until Close.
	openMarker = 1
)

// serialState belongs to the serial on the disks. A caller that keeps a rising serial elsewhere too can
// recognize an older image of a disk, and a store that was closed before the caller knew of a loss.
type serialState struct {
	loadOnce    sync.Once
	initial     uint64
	wasLeftOpen bool
	lossCount   atomic.Uint64

	mutex sync.Mutex
	// written is the last serial that WriteSerial has stored.
	written uint64
	// isReset is set from a loss until the next WriteSerial.
	isReset atomic.Bool
}

// GetInitialSerial returns the lowest serial of the readable disks that had one before Open.
// It returns zero if none had, or one was corrupt.
func (s *Store) GetInitialSerial() uint64 { return s.serial.initial }

// WasLeftOpen reports whether Open found a disk in the state of a running store. A crash leaves that
// state, but so does an image that was taken under the current serial and lacks the later puts.
func (s *Store) WasLeftOpen() bool { return s.serial.wasLeftOpen }

// CountLosses returns a number that rises before a lost copy disappears, and before Config.OnLoss reports it.
func (s *Store) CountLosses() uint64 { return s.serial.lossCount.Load() }

// WriteSerial stores serial durably on every disk that accepts it, and fails if none does. It writes
// nothing if lossCount is no longer the result of CountLosses, or if HasUnverifiedCopies. No discarded copy returns after it.
func (s *Store) WriteSerial(serial, lossCount uint64) (isWritten bool, err error) {
	if s.serial.isReset.Load() {
		if err := s.runBackgroundTask(s.lifetime, func(e *engine, task *backgroundTask) error { return e.checkpoints.writeCheckpoint(task.yield) }); err != nil {
			return false, err
		}
	}
	s.serial.mutex.Lock()
	defer s.serial.mutex.Unlock()
	if lossCount != s.CountLosses() || s.HasUnverifiedCopies() {
		return false, nil
	}
	if err := s.writeSerialFiles(fileHeader{highestStamp: openMarker, checkpointNumber: serial}); err != nil {
		return false, err
	}
	s.serial.written = serial
	s.serial.isReset.Store(false)
	return true, nil
}

// clearOpenMarker must follow the last put.
func (s *Store) clearOpenMarker() {
	s.serial.mutex.Lock()
	defer s.serial.mutex.Unlock()
	if s.serial.written == 0 || s.serial.isReset.Load() {
		return
	}
	if err := s.writeSerialFiles(fileHeader{checkpointNumber: s.serial.written}); err != nil {
		s.config.Logger.Warn("the next start will treat this stop as a crash", "error", err)
	}
}

// recordLoss resets the serial to zero, so that a crash does not hide the loss.
func (s *Store) recordLoss() { s.resetSerial(&s.serial.lossCount) }

// resetSerial also increments counter, after it has set isReset and before any I/O.
func (s *Store) resetSerial(counter *atomic.Uint64) {
	s.serial.mutex.Lock()
	defer s.serial.mutex.Unlock()
	wasReset := s.serial.isReset.Swap(true)
	counter.Add(1)
	if wasReset {
		return
	}
	if err := s.writeSerialFiles(fileHeader{}); err != nil {
		s.config.Logger.Warn("the serial was not reset after a loss", "error", err)
	}
}

func readLowestSerial(disks []*disk) (serial uint64, wasLeftOpen bool) {
	var serials []uint64
	for _, d := range disks {
		switch header, err := d.readHeaderFile(serialName); {
		case err == nil:
			serials, wasLeftOpen = append(serials, header.checkpointNumber), wasLeftOpen || header.highestStamp == openMarker
		case !errors.Is(err, fs.ErrNotExist):
			return 0, false
		}
	}
	if len(serials) == 0 {
		return 0, false
	}
	return slices.Min(serials), wasLeftOpen
}

func (s *Store) writeSerialFiles(header fileHeader) error {
	return s.writeToDisks(func(d *disk) error { return d.writeHeaderFile(serialName, header) })
}

// writeToDisks fails only if write succeeds on no readable disk.
func (s *Store) writeToDisks(write func(*disk) error) error {
	var failures []error
	disks := s.listDisks()
	for _, d := range disks {
		err := d.getReadFailure()
		if err == nil {
			err = write(d)
		}
		if err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) < len(disks) {
		return nil
	}
	return errors.Join(failures...)
}
