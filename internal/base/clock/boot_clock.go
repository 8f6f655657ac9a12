package clock

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	_ "unsafe" // For go:linkname.

	"golang.org/x/sys/unix"
)

// minSuspendDuration is the smallest change of an offset between two clocks that is not measurement noise.
const minSuspendDuration = time.Millisecond

// readRuntimeClock reads CLOCK_MONOTONIC through the vDSO. Unlike time.Since, it ignores testing/synctest.
//
//go:linkname readRuntimeClock runtime.nanotime
func readRuntimeClock() int64

// bootClock derives CLOCK_BOOTTIME from CLOCK_MONOTONIC. Their offset changes only
// in a suspend, which also moves the wall clock, so it is measured only after that has moved.
type bootClock struct {
	readRuntime, readWall, readBoot func() int64
	// bootOffset never decreases. Both offsets are relative to readRuntime, and are written under mutex.
	bootOffset, wallOffset atomic.Int64
	mutex                  sync.Mutex
}

var systemBootClock = &bootClock{readRuntime: readRuntimeClock, readWall: func() int64 { return time.Now().UnixNano() }, readBoot: readKernelBootTime}

func readKernelBootTime() int64 {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", err))
	}
	return reading.Nano()
}

func (c *bootClock) readTime() Monotonic {
	now := c.readRuntime()
	if wallOffset := c.readWall() - now; time.Duration(wallOffset-c.wallOffset.Load()).Abs() >= minSuspendDuration {
		c.measureOffsets(wallOffset)
	}
	return Monotonic(now + c.bootOffset.Load())
}

func (c *bootClock) measureOffsets(wallOffset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start, boot, end := c.readRuntime(), c.readBoot(), c.readRuntime()
	for time.Duration(end-start) >= minSuspendDuration { // The thread was preempted.
		start, boot, end = c.readRuntime(), c.readBoot(), c.readRuntime()
	}
	if time.Duration(boot-end-c.bootOffset.Load()) >= minSuspendDuration {
		c.bootOffset.Store(boot - end)
	}
	c.wallOffset.Store(wallOffset)
}
