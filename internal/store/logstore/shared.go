package logstore

import (
	"context"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// fileCheckInterval separates the checks of the disk, and the attempts to replace damaged files.
const fileCheckInterval = 2 * time.Second

// shared is what all parts of a store have in common.
type shared struct {
	config    Config
	directory directory
	metrics   *metrics
	stalls    fileio.StallDetector
	// workers counts the goroutines and operations that use the files.
	workers                                    sync.WaitGroup
	closing                                    chan struct{}
	wakeAllocator, wakeRelocator, wakeReplacer chan struct{}

	// mutex is never held across I/O.
	mutex    sync.Mutex
	isClosed bool
	// loadErr is set until the directory is loaded. The store does not know what it holds meanwhile, and changes nothing.
	loadErr error
}

func newShared(config Config) *shared {
	return &shared{
		config: config, directory: directory{config.FS, config.Directory}, closing: make(chan struct{}),
		wakeAllocator: make(chan struct{}, 1), wakeRelocator: make(chan struct{}, 1), wakeReplacer: make(chan struct{}, 1),
	}
}

func (s *shared) checkUsableLocked() error {
	if s.isClosed {
		return ErrClosed
	}
	return s.loadErr
}

func (s *shared) getLoadError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadErr
}

// checkRunning fails once ctx has ended or the store is closing.
func (s *shared) checkRunning(ctx context.Context) error {
	select {
	case <-s.closing:
		return ErrClosed
	default:
		return context.Cause(ctx)
	}
}

// waitForFileCheck returns after fileCheckInterval, or earlier if wake, which may be nil, has a value.
func (s *shared) waitForFileCheck(wake <-chan struct{}) (isRunning bool) {
	select {
	case <-time.After(fileCheckInterval):
	case <-wake:
	case <-s.closing:
		return false
	}
	return true
}

// runUnlessStalled is operation, but returns the error of a stalled disk instead of waiting for it. operation is then canceled.
func (s *shared) runUnlessStalled(ctx context.Context, operation func(context.Context) error) error {
	if err := s.stalls.GetError(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	s.mutex.Lock()
	if err := s.checkUsableLocked(); err != nil {
		result <- err
	} else {
		s.workers.Go(func() { result <- operation(ctx) })
	}
	s.mutex.Unlock()
	for {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(fileCheckInterval):
			if err := s.stalls.GetError(); err != nil {
				return err
			}
		}
	}
}
