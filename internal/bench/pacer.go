package bench

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pacer sleeps on a timerfd. Go's own timers wake an idle process at millisecond granularity,
// and spinning would take a core from the nodes. See journal/load-generator.md.
type pacer struct {
	descriptor  int
	timer       *os.File
	stopWatcher func() bool
}

// newPacer returns a pacer whose sleeps fail once ctx ends.
func newPacer(ctx context.Context) (*pacer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	interrupt := func() { _ = timer.SetReadDeadline(time.Now()) } // It fails only after Close.
	return &pacer{descriptor: descriptor, timer: timer, stopWatcher: context.AfterFunc(ctx, interrupt)}, nil
}

func (p *pacer) sleepUntil(deadline time.Time) error {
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

func (p *pacer) Close() error {
	p.stopWatcher()
	return p.timer.Close()
}
