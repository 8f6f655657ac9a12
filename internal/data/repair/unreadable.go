package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const unreadableRetryInterval = time.Second

// replaceUnreadableCopies repairs the copies that give I/O errors. The store keeps
// their entries, because the error may pass, so no comparison finds them.
func (s *Service) replaceUnreadableCopies(ctx context.Context) error {
	for notify.Wait(ctx, s.hasUnreadableCopy) == nil {
		for len(s.config.Store.ListUnreadable()) > 0 && ctx.Err() == nil {
			if err := s.replaceListedCopies(ctx); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("unreadable copies were not replaced; retrying", "error", err)
			}
			_ = retry.Sleep(ctx, unreadableRetryInterval) // The loop checks ctx.
		}
	}
	return nil
}

// replaceListedCopies makes one attempt for each unreadable copy.
func (s *Service) replaceListedCopies(ctx context.Context) error {
	for hashes := range slices.Chunk(s.config.Store.ListUnreadable(), hashesPerRepair) {
		hashes = s.verifyCopies(hashes)
		blocks := make([]block.Block, len(hashes))
		// One request for several blocks fails if the holder cannot read one of them.
		err := runConcurrently(ctx, len(hashes), readConcurrency, func(ctx context.Context, index int) error {
			_, err := s.config.Client.TryGetMany(ctx, hashes[index:index+1], pool.GetOptions{IsBackground: true}, func(_ int, content []byte) { blocks[index] = block.New(content) })
			return err
		})
		if err != nil {
			return err
		}
		blocks = slices.DeleteFunc(blocks, func(b block.Block) bool { return b.Encoded == nil })
		if err := s.config.Store.Put(ctx, blocks, 0, blockstore.PutOptions{}); err != nil {
			return err
		}
		s.copiedBlockCount.Add(uint64(len(blocks)))
		s.verifyCopies(hashes)
	}
	return nil
}

// verifyCopies returns those of hashes that are still unreadable.
func (s *Service) verifyCopies(hashes []block.Hash) (unreadable []block.Hash) {
	for _, hash := range hashes {
		if err := s.config.Store.Verify(hash); errors.Is(err, blockstore.ErrUnavailable) {
			unreadable = append(unreadable, hash)
		} else { // The copy may have missed a higher stamp.
			s.backlog.addLoss(blockstore.HashRange{First: blockstore.GetPrefix(hash), Last: blockstore.GetPrefix(hash)})
		}
	}
	return unreadable
}
