package simulation

import (
	"path"
	"regexp"
	"slices"
)

var unreadableSuperblockPattern = regexp.MustCompile(`^node (\S+): the log store is unavailable: .*read (superblock\.\d): .*repair the disk`)

// removeUnreadableSuperblocks is the operator's repair. A node gives up its superblock by itself only if it can read
// an end of some log file, because it cannot otherwise tell bad sectors from an outage of its disk.
func (c *cluster) removeUnreadableSuperblocks(problems []string) {
	for _, problem := range problems {
		match := unreadableSuperblockPattern.FindStringSubmatch(problem)
		for _, m := range c.machines {
			if match != nil && string(m.name) == match[1] && m.hasOnlyUnreadableLogFiles() {
				c.logEvent("  %s: removing the unreadable %s", m, match[2])
				c.requireNoError(m.disk.RemoveAll(path.Join(logDirectory, match[2])), "remove "+match[2])
			}
		}
	}
}

func (m *machine) hasOnlyUnreadableLogFiles() bool {
	names := slices.DeleteFunc(m.disk.ListFiles(logDirectory), func(name string) bool { return !isLogFile(name) })
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !m.disk.HasBadEnds(name) })
}
