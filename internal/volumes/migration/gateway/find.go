package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
)

const maxHashesPerFind = 512

// ListAbsentAtSources returns the hashes of which no source of imports has a copy. It pulls
// no block, and waits while a link is down.
func (g *Gateway) ListAbsentAtSources(ctx context.Context, imports []id.Move, hashes []block.Hash) ([]block.Hash, error) {
	for _, moveID := range imports {
		var remaining []block.Hash
		for part := range slices.Chunk(hashes, maxHashesPerFind) {
			absent, err := g.listAbsentAtSource(ctx, moveID, part)
			if err != nil {
				return nil, fmt.Errorf("find blocks at the source of move %s: %w", moveID, err)
			}
			remaining = append(remaining, absent...)
		}
		hashes = remaining
	}
	return hashes, nil
}

func (g *Gateway) listAbsentAtSource(ctx context.Context, moveID id.Move, hashes []block.Hash) (absent []block.Hash, err error) {
	err = retry.UntilSuccess(ctx, func() error {
		peer, err := g.getSource(ctx, moveID)
		if err == nil {
			absent, err = link.Call[[]block.Hash](ctx, g.config.Link, link.Route{Peer: peer.Name}, findMethod, pullRequest{Move: moveID, Hashes: hashes})
		}
		if errors.Is(err, ErrMoveClosed) {
			absent, err = hashes, nil
		}
		return err
	})
	return absent, err
}

// serveFind returns the hashes that neither this cluster nor the sources of its earlier moves have.
func (g *Gateway) serveFind(ctx context.Context, peer string, request pullRequest) ([]block.Hash, error) {
	move, err := g.authorizePull(ctx, peer, request.Move)
	if err != nil {
		return nil, err
	}
	if len(request.Hashes) > maxHashesPerFind {
		return nil, fmt.Errorf("search for %d blocks exceeds the limit of %d", len(request.Hashes), maxHashesPerFind)
	}
	copyCounts, err := g.config.Pool.RaiseStamps(ctx, request.Hashes, 0) // Generation 0 changes no stamp.
	if err != nil {
		return nil, err
	}
	var candidates, absent []block.Hash
	for index, hash := range request.Hashes {
		if copyCounts[index] == 0 {
			candidates = append(candidates, hash)
		}
	}
	if candidates, err = g.ListAbsentAtSources(ctx, move.Imports, candidates); err != nil {
		return nil, err
	}
	// Only a get asks every holder. It comes last, because an earlier move may have ended since the count.
	for _, hash := range candidates {
		_, err := g.config.Pool.Get(ctx, hash, pool.GetOptions{IsBackground: true, AbsenceCheck: pool.AcceptAbsence})
		if errors.Is(err, pool.ErrNotFound) {
			absent = append(absent, hash)
		} else if err != nil {
			return nil, err
		}
	}
	return absent, nil
}
