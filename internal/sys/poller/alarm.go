package poller

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd. Unlike a timer of Go, it wakes no thread when it is set or canceled.
type alarm int

// newAlarm returns an alarm whose every expiry is one event of epoll.
func newAlarm(epoll int) (alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("timerfd_create", err)
	}
	return alarm(descriptor), controlEpoll(epoll, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN|unix.EPOLLET)
}

func (a alarm) setDelay(delay time.Duration) { a.setValue(max(delay, 1)) }

func (a alarm) setValue(value time.Duration) {
	_ = unix.TimerfdSettime(int(a), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(value))}, nil) // It fails only on invalid arguments.
}

// lazyAlarm avoids most system calls, because one that changes the next timer interrupt takes up to 30 µs in a virtual machine.
type lazyAlarm struct {
	alarm alarm
	// expiryTime is a value of readMonotonic, or zero if the alarm is not set.
	expiryTime  time.Duration
	changeCount int
}

// requireExpiry sets the alarm to maxDelay after now, unless it already expires between minDelay and that.
func (a *lazyAlarm) requireExpiry(now, minDelay, maxDelay time.Duration) {
	if delay := a.expiryTime - now; delay <= minDelay || delay > maxDelay {
		a.expiryTime, a.changeCount = now+maxDelay, a.changeCount+1
		a.alarm.setDelay(maxDelay)
	}
}

func (a *lazyAlarm) cancelExpiry(now time.Duration) {
	if a.expiryTime > now {
		a.expiryTime, a.changeCount = 0, a.changeCount+1
		a.alarm.setValue(0)
	}
}
