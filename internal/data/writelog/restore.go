package writelog

import (
	"context"

	"github.com/varve-storage/varve/internal/base/retry"
)

// CanFormQuorum reports whether nodeCount members suffice to acknowledge a write.
func CanFormQuorum(nodeCount int) bool { return nodeCount >= quorumSize }

// FollowRestore drops the segments that a restored catalog does not list, once per restore. This member then acknowledges
// no write of the lost catalog, even if its writer is cut off from the voters. It fails only if ctx has ended.
func (s *Server) FollowRestore(ctx context.Context) error {
	return retry.UntilSuccess(ctx, func() error { return s.sweepIfRestored(ctx) })
}

func (s *Server) sweepAfterRestores(ctx context.Context) {
	// Both calls fail only if ctx has ended.
	_ = s.config.Catalog.WatchRestore(ctx, func() { _ = s.FollowRestore(ctx) })
}

func (s *Server) sweepIfRestored(ctx context.Context) error {
	restore, err := s.config.Catalog.GetRestore(ctx)
	if err != nil || restore.Time == 0 || int64(restore.Time) == s.sweptRestoreTime.Load() {
		return err
	}
	for _, info := range s.store.ListSegments() {
		if err := s.sweepSegment(ctx, info); err != nil {
			return err
		}
	}
	s.sweptRestoreTime.Store(int64(restore.Time))
	return nil
}
