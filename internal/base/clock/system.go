package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/defect"
)

// System is the Local clock of the operating system.
type System struct{}

// ReadMonotonic reads CLOCK_BOOTTIME. Go's own monotonic clock stops during a
// suspend, which would make stamps stale.
func (System) ReadMonotonic() Monotonic {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", err))
	}
	return Monotonic(reading.Nano()).Add(defect.GetMonotonicOffset())
}

// ReadWall reads CLOCK_REALTIME.
func (System) ReadWall() Timestamp { return FromTime(time.Now()).Add(defect.GetWallOffset()) }

// SleepBriefly implements Sleeper.
func (System) SleepBriefly(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) // EINTR is an early return.
}
