package destage

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// OpenIndex opens the time index at root. The caller must close it.
func (s *Service) OpenIndex(ctx context.Context, root block.Hash, imports []id.Move, options pool.GetOptions) (*timeindex.Index, error) {
	return s.config.Index.WithGetOptions(options).Open(ctx, timeindex.CombineBlocks(s.OpenReader(imports), s.config.Pool), root)
}

// CreateRoot applies change to an empty index. commit must store the root in a
// transaction that includes requireFloor; it runs again if that check fails.
func (s *Service) CreateRoot(
	ctx context.Context, imports []id.Move, change timeindex.Change, commit func(root block.Hash, requireFloor catalog.Option) error,
) error {
	return s.ExtendRoot(ctx, block.Hash{}, imports, change, commit)
}

// ExtendRoot is CreateRoot for the index at base, which must stay pinned.
func (s *Service) ExtendRoot(
	ctx context.Context, base block.Hash, imports []id.Move, change timeindex.Change, commit func(root block.Hash, requireFloor catalog.Option) error,
) error {
	index, err := s.OpenIndex(ctx, base, imports, pool.GetOptions{})
	if err != nil {
		return err
	}
	defer index.Close()
	for {
		err := s.updateIndex(ctx, index, change, func(update *timeindex.Update) error {
			return commit(update.Root, catalog.RequireFloorAtMost(update.MinGeneration))
		})
		if !errors.Is(err, catalog.ErrBelowFloor) {
			return err
		}
	}
}

// updateIndex prepares change, and installs it in index if commit succeeds. After
// catalog.ErrBelowFloor, later puts have the current generation.
func (s *Service) updateIndex(ctx context.Context, index *timeindex.Index, change timeindex.Change, commit func(*timeindex.Update) error) error {
	reserve := blockstore.IndexReserve
	if change.TrimBefore != 0 {
		reserve = blockstore.BackgroundReserve
	}
	change.AllowsRanges = change.RestoreTo != nil && s.config.AllowsRanges != nil && s.config.AllowsRanges()
	update, err := callWithReserveFallback(reserve, func(reserve blockstore.Reserve) (*timeindex.Update, error) {
		change.PutOptions.Reserve = reserve
		update, err := index.Prepare(ctx, change)
		if errors.Is(err, pool.ErrFull) && reserve == blockstore.IndexReserve && !change.Expire.IsZero() {
			change.PutOptions.Reserve = blockstore.BackgroundReserve
			return index.Prepare(ctx, change)
		}
		return update, err
	})
	if err != nil {
		return err
	}
	if err = commit(update); err == nil {
		index.Commit(update)
		return nil
	}
	index.Discard(update)
	if errors.Is(err, catalog.ErrBelowFloor) {
		s.floorRefusalCount.Inc()
		s.lastFloorRefusal.Store(new(time.Now()))
		if err := s.config.Pool.RefreshGeneration(ctx); err != nil {
			return err
		}
	}
	return err
}
