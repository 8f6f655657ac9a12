package writelog

import (
	"cmp"
	"context"
)

// ErasePublished removes from this node's log files every record that the catalog no longer needs.
func (s *Server) ErasePublished(ctx context.Context) error {
	// A file that becomes readable after this check can add records that the sweep misses.
	unreadableErr := s.store.CheckUnreadableFiles()
	for _, info := range s.store.ListSegments() {
		if info.Oldest == 0 {
			continue
		}
		if err := s.sweepSegment(ctx, info); err != nil {
			return err
		}
	}
	return cmp.Or(s.store.EraseDiscarded(ctx), unreadableErr)
}
