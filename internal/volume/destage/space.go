package destage

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/blockstore"
	"github.com/varve-storage/varve/internal/pool"
)

// callWithReserveFallback repeats put with access to the reserve if the pool is full.
func callWithReserveFallback[T any](ctx context.Context, s *Service, reserve blockstore.Reserve, put func(context.Context) (T, error)) (T, error) {
	result, err := put(ctx)
	if !errors.Is(err, pool.ErrFull) {
		return result, err
	}
	if s.config.OnPoolFull != nil {
		s.config.OnPoolFull()
	}
	return put(pool.WithReserve(ctx, reserve))
}
