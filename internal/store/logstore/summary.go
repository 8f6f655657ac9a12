package logstore

import "github.com/varve-storage/varve/internal/base/id"

// locateBatch returns the index entry of a batch at offset in file.
func (s *Store) locateBatch(batch Batch, file *logFile, offset int) location {
	located := newLocation(batch, file, offset)
	if s.config.Summarize != nil {
		located.summary = s.config.Summarize(batch)
	}
	return located
}

// ReadSummaries is ReadBatches without a disk read. It returns at most one batch, whose
// body joins the results of Config.Summarize for the stored batches that it spans.
func (s *Store) ReadSummaries(segmentID id.Segment, from, end id.Sequence, maxBytes int) ([]Batch, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	source := s.segments[segmentID]
	if source == nil {
		return nil, nil
	}
	selected := source.selectRun(from, end, maxBytes, func(stored *location) int { return len(stored.summary) })
	if len(selected) == 0 {
		return nil, nil
	}
	joined := Batch{First: selected[0].first, Count: uint32(selected[len(selected)-1].end - selected[0].first)}
	for index := range selected {
		joined.Body = append(joined.Body, selected[index].summary...)
	}
	return []Batch{joined}, nil
}
