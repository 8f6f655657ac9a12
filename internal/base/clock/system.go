package clock

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/defect"
)

// System is the Local clock of the operating system.
type System struct{}

// ReadMonotonic returns CLOCK_BOOTTIME, usually without a system call. Go's own monotonic
// clock stops during a suspend, which would make timestamps stale.
func (System) ReadMonotonic() Monotonic {
	return systemBootClock.readTime().Add(defect.GetMonotonicOffset())
}

// ReadWall reads CLOCK_REALTIME.
func (System) ReadWall() Timestamp { return FromTime(time.Now()).Add(defect.GetWallOffset()) }

// SleepBriefly implements Sleeper.
func (System) SleepBriefly(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) // EINTR is an early return.
}
