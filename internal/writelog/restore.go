package writelog

import (
	"context"

	"github.com/varve-storage/varve/internal/retry"
)

// CanFormQuorum reports whether nodeCount members suffice to acknowledge a write.
func CanFormQuorum(nodeCount int) bool { return nodeCount >= quorumSize }

// sweepAfterRestores drops the segments that a restored catalog does not list, until ctx ends.
// This member then acknowledges no write of the lost catalog, even if its writer is cut off from the voters.
func (s *Server) sweepAfterRestores(ctx context.Context) {
	// Both calls fail only if ctx has ended.
	_ = s.config.Catalog.WatchRestore(ctx, func() {
		_ = retry.UntilSuccess(ctx, func() error { return s.sweepIfRestored(ctx) })
	})
}

func (s *Server) sweepIfRestored(ctx context.Context) error {
	if restore, err := s.config.Catalog.GetRestore(ctx); err != nil || restore.Time == 0 {
		return err
	}
	for _, info := range s.store.ListSegments() {
		if err := s.sweepSegment(ctx, info); err != nil {
			return err
		}
	}
	return nil
}
