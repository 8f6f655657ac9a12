package writelog

import "context"

// ErasePublished removes from this node's log files every record that the catalog no longer needs.
func (s *Server) ErasePublished(ctx context.Context) error {
	for _, info := range s.store.ListSegments() {
		if info.Oldest == 0 {
			continue
		}
		if err := s.sweepSegment(ctx, info); err != nil {
			return err
		}
	}
	return s.store.EraseDiscarded(ctx)
}
