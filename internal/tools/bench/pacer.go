package bench

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Pacer sleeps on a timerfd. Go's own timers wake an idle process at millisecond granularity,
// and spinning would take a core from the nodes. See journal/load-generator.md.
type Pacer struct {
	descriptor  int
	timer       *os.File
	stopWatcher func() bool
}

// NewPacer returns a pacer whose sleeps fail once ctx ends.
func NewPacer(ctx context.Context) (*Pacer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	interrupt := func() { _ = timer.SetReadDeadline(time.Now()) } // It fails only after Close.
	return &Pacer{descriptor: descriptor, timer: timer, stopWatcher: context.AfterFunc(ctx, interrupt)}, nil
}

// SleepUntil returns at once if deadline has passed.
func (p *Pacer) SleepUntil(deadline time.Time) error {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(p.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(remaining.Nanoseconds())}, nil); err != nil {
		return fmt.Errorf("set timerfd: %w", err)
	}
	var expirationCount [8]byte
	_, err := p.timer.Read(expirationCount[:])
	return err
}

// Close releases the timer.
func (p *Pacer) Close() error {
	p.stopWatcher()
	return p.timer.Close()
}
