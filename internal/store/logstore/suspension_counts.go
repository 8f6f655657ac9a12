package logstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A counts file that a start cannot read is kept as counts.BOOT.unread. The history stays suspended until
// it has been compared with the entries that were found, because any log file may have lost its end.
// unreadSuffix differs from unreadableSuffix, because such files hold no data that an erasure must reach.
const unreadSuffix = ".unread"

func (s *Store) getUnreadName(name string) string {
	return fmt.Sprintf("%s.%016x%s", name, uint64(s.config.Boot), unreadSuffix)
}

func isUnreadCountsName(name string) bool {
	return strings.HasPrefix(name, countsFileName) && strings.HasSuffix(name, unreadSuffix)
}

// mergeCounts returns the counts of both arguments. For a salt in both, preferred applies.
func mergeCounts(preferred, other entryCounts) entryCounts {
	merged := entryCounts{}
	maps.Copy(merged, other)
	maps.Copy(merged, preferred)
	return merged
}

func lacksEntries(found, expected entryCounts) bool {
	for fileSalt, count := range found {
		if count < expected[fileSalt] {
			return true
		}
	}
	return false
}

// retainCounts adds to suspended what the checks of its unreadable files need, because the counts file is overwritten and log files are reused.
func (s *Store) retainCounts(suspended *suspension) {
	found, unmatched := entryCounts{}, maps.Clone(s.expectedCounts)
	for _, file := range s.files {
		found[file.salt] = file.synced.count
		delete(unmatched, file.salt)
	}
	suspended.ExpectedCounts = mergeCounts(suspended.ExpectedCounts, unmatched)
	suspended.addFoundCounts(found)
}

func (p *suspension) addFoundCounts(found entryCounts) {
	if slices.ContainsFunc(p.UnreadableNames, isUnreadCountsName) || p.hasUnreadSuspension() {
		p.FoundCounts = mergeCounts(p.FoundCounts, found)
	}
}

// listComparableCounts returns the unread counts files once no other file is unreadable, so that FoundCounts is final.
func (p *suspension) listComparableCounts() []string {
	if slices.ContainsFunc(p.UnreadableNames, func(name string) bool { return !isUnreadCountsName(name) }) {
		return nil
	}
	return slices.Clone(p.UnreadableNames)
}

// compareCounts returns ErrCorrupt unless the counts file name proves that found lacks no entry.
func (s *Store) compareCounts(name string, found entryCounts) error {
	stored, err := s.readCounts(name)
	if err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	if !stored.isComplete || lacksEntries(found, stored.counts) {
		s.config.Logger.Error("log entry counts are corrupt or exceed the entries found; earlier segments count as lost on this node", "file", name)
		return ErrCorrupt
	}
	return nil
}

// compareUnreadCounts is reloadCounts for a start, which leaves a failed read to runUnreadableFileLoader.
func (s *Store) compareUnreadCounts(suspended suspension) suspension {
	s.retainCounts(&suspended)
	for _, name := range suspended.listComparableCounts() {
		if err := s.compareCounts(name, suspended.FoundCounts); errors.Is(err, ErrCorrupt) {
			return suspension{}
		} else if err == nil {
			suspended.markReadable(name)
		}
	}
	return suspended
}

// reloadCounts reads the counts that were unreadable at a start, and releases or discards the suspension.
func (s *Store) reloadCounts() error {
	for _, name := range s.suspended.listComparableCounts() {
		err := s.compareCounts(name, s.suspended.FoundCounts)
		if errors.Is(err, ErrCorrupt) {
			s.suspended = suspension{}
			return nil
		} else if err == nil {
			err = s.releaseSuspendedName(name, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
