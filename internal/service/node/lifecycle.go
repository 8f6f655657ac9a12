package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// lifecycle owns the goroutines and resources of a process. One goroutine calls its methods.
type lifecycle struct {
	// fail stops the node.
	fail     context.CancelCauseFunc
	cleanups []func() error
}

func (l *lifecycle) addCleanup(cleanup func() error) { l.cleanups = append(l.cleanups, cleanup) }

func (l *lifecycle) addInfallibleCleanup(cleanup func()) {
	l.addCleanup(func() error {
		cleanup()
		return nil
	})
}

// startTask calls run on its own goroutine, until the cleanups reach it or stop
// is called. An error before that stops the node.
func (l *lifecycle) startTask(name string, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil && ctx.Err() == nil {
			l.fail(fmt.Errorf("%s: %w", name, err))
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	l.addInfallibleCleanup(stop)
	return stop
}

func (l *lifecycle) runCleanups() error {
	var errs []error
	for _, cleanup := range slices.Backward(l.cleanups) {
		errs = append(errs, cleanup())
	}
	return errors.Join(errs...)
}
