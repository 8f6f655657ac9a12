package volume

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// taskGroup runs the background work of a Manager.
type taskGroup struct {
	// ctx outlives requests and Manager.Run. It ends in stopTasks.
	ctx     context.Context
	cancel  context.CancelFunc
	logger  *slog.Logger
	running sync.WaitGroup

	mutex     sync.Mutex
	isClosing bool
}

func newTaskGroup(logger *slog.Logger) *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{ctx: ctx, cancel: cancel, logger: logger}
}

// startTask runs task in the background, unless refuseTasks was called.
func (g *taskGroup) startTask(task func()) (isStarted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosing {
		g.running.Go(task)
	}
	return !g.isClosing
}

func (g *taskGroup) acceptsTasks() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.isClosing
}

func (g *taskGroup) refuseTasks() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosing = true
}

// stopTasks must follow refuseTasks.
func (g *taskGroup) stopTasks() {
	g.cancel()
	g.running.Wait()
}

// logFailure reports the failure of background work, unless ctx has ended.
func (g *taskGroup) logFailure(ctx context.Context, err error, message string, arguments ...any) {
	if err != nil && ctx.Err() == nil {
		g.logger.Warn(message, append(arguments, "error", err)...)
	}
}

// runForEach runs operation for all items, commandConcurrency at a time, and joins the errors in order.
func runForEach[T any](items []T, operation func(T) error) error {
	errs := make([]error, len(items))
	var group errgroup.Group
	slots := make(scheduling.ExpiringSlots, commandConcurrency)
	for index, item := range items {
		slots.StartOperation(&group, func() error {
			errs[index] = operation(item)
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}
