package logstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// A suspension that a start cannot read, or cannot match with an unreadable history, is kept as boots.suspended.BOOT.unread.
// A new suspension lists that name, and records what is loaded until both can be merged.
func isUnreadSuspensionName(name string) bool {
	return strings.HasPrefix(name, suspensionFileName) && strings.HasSuffix(name, unreadSuffix)
}

func isUnreadHistoryName(name string) bool {
	return strings.HasPrefix(name, historyFileName) && strings.HasSuffix(name, unreadSuffix) && !isUnreadSuspensionName(name)
}

func (p *suspension) hasUnreadSuspension() bool {
	return slices.ContainsFunc(p.UnreadableNames, isUnreadSuspensionName)
}

// findPredecessorName returns the unread file with the boots that directly precede p.Boots, or "".
func (p *suspension) findPredecessorName() string {
	for _, isMatch := range []func(string) bool{isUnreadHistoryName, isUnreadSuspensionName} {
		if index := slices.IndexFunc(p.UnreadableNames, isMatch); index >= 0 {
			return p.UnreadableNames[index]
		}
	}
	return ""
}

// mergePredecessor returns suspended with the content of the file that findPredecessorName returns.
func (s *Store) mergePredecessor(suspended suspension) (suspension, error) {
	name, magic := suspended.findPredecessorName(), historyMagic
	if isUnreadSuspensionName(name) {
		magic = suspensionMagic
	}
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return suspended, err
	}
	content, err := s.readEnvelope(magic, s.config.FS.PathJoin(s.config.Directory, name))
	if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return suspended, fmt.Errorf("read %s: %w", name, err)
	}
	suspended.markReadable(name) // A corrupt file adds no boots.
	if magic == historyMagic {
		suspended.mergeHistory(name, content)
		return suspended, nil
	}
	return suspended.mergeEarlier(content, names), nil
}

// mergeHistory adds the boots in content, the unread history name, unless it requires counts that were lost.
func (p *suspension) mergeHistory(name string, content []byte) {
	if !hasCountsFlag(content) { // The unread counts of the same start are optional.
		p.markReadable(countsFileName + strings.TrimPrefix(name, historyFileName))
	} else if p.LacksCounts {
		return
	}
	p.Boots = slices.Concat(decodeHistory(content), p.Boots)
}

// mergeEarlier returns p unchanged unless content is a suspension that directly precedes it and has had no loss since.
func (p *suspension) mergeEarlier(content []byte, names []string) suspension {
	var earlier suspension
	if json.Unmarshal(content, &earlier) != nil || earlier.Successor != slices.Concat(p.Boots, bootHistory{p.Successor})[0] {
		return *p
	}
	for _, name := range p.LoadedNames {
		earlier.markReadable(name)
	}
	if !earlier.hasAllFiles(names) || lacksEntries(p.FoundCounts, earlier.ExpectedCounts) {
		return *p
	}
	earlier.Boots, earlier.Successor = slices.Concat(earlier.Boots, p.Boots), p.Successor
	for _, name := range p.UnreadableNames {
		if slices.Contains(earlier.UnreadableNames, name) {
			return *p // A new file has taken the name of a deleted one.
		}
	}
	earlier.UnreadableNames = slices.Concat(earlier.UnreadableNames, p.UnreadableNames)
	earlier.ExpectedCounts, earlier.FoundCounts = mergeCounts(earlier.ExpectedCounts, p.ExpectedCounts), mergeCounts(earlier.FoundCounts, p.FoundCounts)
	return earlier
}

// reloadPredecessors reads the histories and suspensions that were unreadable at a start.
func (s *Store) reloadPredecessors() error {
	for s.suspended.findPredecessorName() != "" {
		merged, err := s.mergePredecessor(s.suspended)
		if err != nil {
			return err
		}
		s.expectedCounts = mergeCounts(merged.ExpectedCounts, s.expectedCounts)
		if err := s.replaceSuspension(merged); err != nil {
			return err
		}
	}
	return nil
}
