package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// defaultSourceTimeout is how long a scrub waits for the source of a move before it reports blocks as unavailable.
const defaultSourceTimeout = 30 * time.Second

// classifyRemoteBlocks sets the failure of each index in missing that the source of an import
// has or may have. It returns the other indexes, whose blocks only this cluster can have.
func (c *rootChecker) classifyRemoteBlocks(ctx context.Context, hashes []block.Hash, missing []int, failures []error) (local []int) {
	if len(c.imports) == 0 || len(missing) == 0 {
		return missing
	}
	requested := make([]block.Hash, len(missing))
	for position, index := range missing {
		requested[position] = hashes[index]
	}
	var absent []block.Hash
	err := c.callSources(ctx, func(ctx context.Context) (err error) {
		absent, err = c.config.ListAbsentAtSources(ctx, c.imports, requested)
		return err
	})
	for _, index := range missing {
		switch {
		case err != nil && !c.options.isStandby: // The source of a standby may be gone for good.
			failures[index] = err
		case err != nil || slices.Contains(absent, hashes[index]):
			local = append(local, index)
		default:
			failures[index] = errRemoteBlock
		}
	}
	return local
}

// pullRemoteBlocks reads the blocks whose failure is errRemoteBlock, and updates failures.
func (c *rootChecker) pullRemoteBlocks(ctx context.Context, hashes []block.Hash, failures []error, deliver func(index int, content []byte)) {
	var indexes []int
	var remote []block.Hash
	for index, err := range failures {
		if errors.Is(err, errRemoteBlock) {
			indexes, remote = append(indexes, index), append(remote, hashes[index])
		}
	}
	if len(remote) == 0 {
		return
	}
	err := c.callSources(ctx, func(ctx context.Context) error {
		return c.config.OpenReader(c.imports).GetMany(ctx, remote, pool.GetOptions{IsBackground: true}, func(position int, content []byte) { deliver(indexes[position], content) })
	})
	for _, index := range indexes {
		failures[index] = err
	}
}

// callSources repeats its first error, so a link that is down costs at most one SourceTimeout for each root.
func (c *rootChecker) callSources(ctx context.Context, call func(context.Context) error) error {
	if c.options.SkipsSources {
		return errMoveSourceUnavailable
	}
	if failure := c.sourceFailure.Load(); failure != nil {
		return *failure
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.options.SourceTimeout, defaultSourceTimeout))
	defer cancel()
	err := call(ctx)
	if err != nil {
		if errors.Is(cmp.Or(ctx.Err(), err), context.DeadlineExceeded) {
			err = fmt.Errorf("%w: %w", errSourceTimeout, err)
		}
		err = fmt.Errorf("%w: %w", errMoveSourceUnavailable, err)
		c.sourceFailure.Store(&err)
	}
	return err
}
