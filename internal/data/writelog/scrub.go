package writelog

import "context"

// ScrubFiles finds and removes the corruption in this node's log files.
func (s *Server) ScrubFiles(ctx context.Context) error { return s.store.Scrub(ctx) }

// HasLostCopies reports whether this node has lost a record that may be unpublished, or has yet to replace a damaged file.
func (s *Server) HasLostCopies() bool { return s.store.HasDamagedSegment() || s.store.HasDamagedFile() }

// GetFailure returns an error while this node cannot store log records, unless it only lacks space.
func (s *Server) GetFailure() error { return s.store.GetFailure() }
