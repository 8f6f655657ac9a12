package hydration

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/notify"
)

// pipeline runs batchCount batches concurrently, and commits them in the order of their start.
type pipeline struct {
	// ctx ends at the first error.
	ctx   context.Context
	group *errgroup.Group
	// committed is closed once the last started batch is committed.
	committed chan struct{}
}

// runPipeline calls produce, and waits for the batches that it starts.
func runPipeline(ctx context.Context, produce func(*pipeline) error) error {
	p := &pipeline{committed: make(chan struct{})}
	close(p.committed)
	p.group, p.ctx = errgroup.WithContext(ctx)
	p.group.SetLimit(batchCount + 1)
	p.group.Go(func() error { return produce(p) })
	return p.group.Wait()
}

// startBatch blocks while the pipeline is full. commit runs only if run and all earlier batches have succeeded.
func (p *pipeline) startBatch(run func(context.Context) error, commit func()) {
	previous, committed := p.committed, make(chan struct{})
	p.committed = committed
	p.group.Go(func() error {
		if err := run(p.ctx); err != nil {
			return err
		}
		if err := notify.Wait(p.ctx, previous); err != nil {
			return err
		}
		commit()
		close(committed)
		return nil
	})
}
