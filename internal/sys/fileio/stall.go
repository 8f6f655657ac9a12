package fileio

import (
	"container/list"
	"fmt"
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
	// operations has each running *trackedOperation, oldest first. The stalled ones are a prefix.
	operations list.List
	// isCheckScheduled is true while an operation is not stalled. A timer for each operation would cost more than a cached read.
	isCheckScheduled bool
}

type trackedOperation struct {
	directory string
	deadline  time.Time
	// reported is nil until the operation stalls, and is closed after the call of OnChange.
	reported chan struct{}
}

// TrackOperation makes GetError name directory from StallTimeout after the call until endOperation.
func (d *StallDetector) TrackOperation(directory string) (endOperation func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	element := d.operations.PushBack(&trackedOperation{directory: directory, deadline: time.Now().Add(StallTimeout)})
	if !d.isCheckScheduled {
		d.isCheckScheduled = true
		time.AfterFunc(StallTimeout, d.reportStalls)
	}
	return func() {
		d.mutex.Lock()
		reported := d.operations.Remove(element).(*trackedOperation).reported
		d.mutex.Unlock()
		if reported != nil {
			<-reported
			d.reportChange(directory, false)
		}
	}
}

func (d *StallDetector) reportStalls() {
	var stalled []*trackedOperation
	d.mutex.Lock()
	d.isCheckScheduled = false
	for element := d.operations.Front(); element != nil && !d.isCheckScheduled; element = element.Next() {
		tracked := element.Value.(*trackedOperation)
		if remaining := time.Until(tracked.deadline); remaining > 0 {
			d.isCheckScheduled = true
			time.AfterFunc(remaining, d.reportStalls)
		} else if tracked.reported == nil {
			tracked.reported, stalled = make(chan struct{}), append(stalled, tracked)
		}
	}
	d.mutex.Unlock()
	for _, tracked := range stalled {
		d.reportChange(tracked.directory, true)
		close(tracked.reported)
	}
}

func (d *StallDetector) reportChange(directory string, isStalled bool) {
	if d.OnChange != nil {
		d.OnChange(directory, isStalled)
	}
}

// GetError returns nil unless an operation is stalled. It does no I/O.
func (d *StallDetector) GetError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	oldest := d.operations.Front()
	if oldest == nil || oldest.Value.(*trackedOperation).reported == nil {
		return nil
	}
	return fmt.Errorf("an operation on disk %s has not completed within %s", oldest.Value.(*trackedOperation).directory, StallTimeout)
}
