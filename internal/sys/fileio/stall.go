package fileio

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// StallTimeout is how long one disk operation may take before its disk counts as stalled.
const StallTimeout = 20 * time.Second

// StallDetector reports the disk operations that do not complete. The zero value is valid and safe for concurrent use.
type StallDetector struct {
	// OnChange, if set, is called when an operation has exceeded StallTimeout, and when such an operation ends.
	OnChange func(directory string, isStalled bool)

	mutex sync.Mutex
	// stalledDirectories has one element for each stalled operation.
	stalledDirectories []string
}

// TrackOperation makes GetError name directory from StallTimeout after the call until endOperation.
func (d *StallDetector) TrackOperation(directory string) (endOperation func()) {
	recorded := make(chan struct{})
	timer := time.AfterFunc(StallTimeout, func() {
		d.setStalled(directory, true)
		close(recorded)
	})
	return func() {
		if !timer.Stop() {
			<-recorded
			d.setStalled(directory, false)
		}
	}
}

func (d *StallDetector) setStalled(directory string, isStalled bool) {
	d.mutex.Lock()
	if isStalled {
		d.stalledDirectories = append(d.stalledDirectories, directory)
	} else {
		index := slices.Index(d.stalledDirectories, directory)
		d.stalledDirectories = slices.Delete(d.stalledDirectories, index, index+1)
	}
	d.mutex.Unlock()
	if d.OnChange != nil {
		d.OnChange(directory, isStalled)
	}
}

// GetError returns nil unless an operation is stalled. It does no I/O.
func (d *StallDetector) GetError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.stalledDirectories) == 0 {
		return nil
	}
	return fmt.Errorf("an operation on disk %s has not completed within %s", d.stalledDirectories[0], StallTimeout)
}
