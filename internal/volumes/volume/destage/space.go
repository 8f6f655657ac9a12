package destage

import (
	"errors"

	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// callWithReserveFallback repeats put with access to the reserve if the pool is full.
func callWithReserveFallback[T any](reserve blockstore.Reserve, put func(blockstore.Reserve) (T, error)) (T, error) {
	result, err := put(blockstore.NoReserve)
	if !errors.Is(err, pool.ErrFull) {
		return result, err
	}
	return put(reserve)
}
