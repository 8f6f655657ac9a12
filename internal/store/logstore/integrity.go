package logstore

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
)

// Integrity says whether a store still has all that it acknowledged for a segment.
type Integrity uint8

const (
	// IntegrityLost means that the disk was replaced, or has corrupt or unreadable entries.
	IntegrityLost Integrity = iota
	// IntegrityUnknown means that the process restarted, possibly on an older copy of its disk.
	IntegrityUnknown
	// IntegrityComplete means that the store never acknowledged an unpublished record that it lacks.
	IntegrityComplete
	// IntegrityUnproven is IntegrityUnknown for the records of a release whose files do not show every loss.
	IntegrityUnproven
)

// verdict is what the content of a file proves.
type verdict struct {
	// isLost means that an acknowledged record may be missing for good.
	isLost bool
	// isUndecided means that one may be in a sector that gave an I/O error.
	isUndecided bool
	// end is the fileRecord.End that covers all acknowledged records, unless isLost or isUndecided.
	end int
}

// judgeFile tells damage from a torn commit. A group is acknowledged only after all earlier ones of its file, and overwrites
// valid sectors. So the first older sector where a group needs a current one is the end, and an invalid sector before it is damage.
// sectors has the whole file, which may be shorter than record says.
func judgeFile(record fileRecord, sectors []sectorInfo) (result verdict) {
	if record.State == recordFree {
		return verdict{}
	}
	syncedEnd, hasUnreadableSector := max(firstGroupPage, int(record.End)), false
	for _, sector := range sectors {
		if sector.class == sectorCurrent {
			syncedEnd = max(syncedEnd, sector.syncedPages)
		}
		hasUnreadableSector = hasUnreadableSector || sector.class == sectorUnreadable
	}
	class, limit := sectorCurrent, syncedEnd
	switch {
	case record.State == recordUnlisted:
		return verdict{isUndecided: hasUnreadableSector}
	case record.State == recordOpen && record.IsUnwritten:
		class = judgeEndPage(sectors)
	case record.State == recordOpen:
		limit = int(record.PageCount) - 1 // No group uses the last page.
	}
	for result.end = firstGroupPage; class == sectorCurrent && result.end < limit; result.end++ {
		if class = judgeGroupPage(sectors, result.end); class == sectorOlder && result.end >= syncedEnd {
			return result
		}
	}
	if class == sectorCurrent || defect.IsEnabled(defect.TakeDamageAsTornCommit) {
		return result
	}
	return verdict{isLost: class != sectorUnreadable, isUndecided: hasUnreadableSector}
}

// judgeGroupPage returns the class of the first sector of a page that is not current, or sectorCurrent if none precedes the end of the group.
func judgeGroupPage(sectors []sectorInfo, page int) sectorClass {
	for index := page * sectorsPerPage; index < (page+1)*sectorsPerPage; index++ {
		if index >= len(sectors) {
			return sectorInvalid
		}
		if sectors[index].class != sectorCurrent || sectors[index].endsGroup {
			return sectors[index].class
		}
	}
	return sectorCurrent
}

// judgeEndPage returns sectorCurrent if the first page of an unwritten file has a valid sector. Each of them has the acknowledged end.
func judgeEndPage(sectors []sectorInfo) (class sectorClass) {
	for _, sector := range sectors[:min(len(sectors), sectorsPerPage)] {
		switch sector.class {
		case sectorCurrent, sectorOlder:
			return sectorCurrent
		case sectorUnreadable:
			class = sectorUnreadable
		default:
		}
	}
	return class
}

// getIntegrity judges the records of an earlier process. undecidedThrough is the highest fileRecord.Start of an undecided file, or 0.
// It cannot prove completeness, because an older copy of the disk is consistent too.
func (b *superblock) getIntegrity(memberBoot id.Boot, undecidedThrough startNumber) Integrity {
	switch index := slices.IndexFunc(b.boots, func(boot bootRecord) bool { return boot.ID == memberBoot }); {
	case index < 0 || b.boots[index].Start <= max(b.LostThrough, undecidedThrough):
		return IntegrityLost
	case b.boots[index].IsUnproven:
		return IntegrityUnproven
	}
	return IntegrityUnknown
}
