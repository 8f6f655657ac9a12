package scheduling

import "time"

// HasCommits reports whether the node has taken part in a commit within idleTimeout.
func (s *Scheduler) HasCommits() bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.hasCommits(time.Now())
}
