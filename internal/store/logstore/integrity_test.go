package logstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fileModel is a file of modelPageCount pages in which a store has written groups.
type fileModel struct {
	record  fileRecord
	sectors []sectorInfo
	// acknowledged are the indexes of the sectors of acknowledged groups, which end before acknowledgedEnd, a page.
	acknowledged    []int
	acknowledgedEnd int
}

const modelPageCount = 9

// visitModels visits every file with up to three groups of 1, 2, 8 or 9 sectors, of which any prefix is acknowledged.
// Each of the others has any subset of its first and last two sectors on the disk.
func visitModels(visit func(fileModel)) {
	var addGroup func(model fileModel, page, remainingCount int)
	addGroup = func(model fileModel, page, remainingCount int) {
		visit(model)
		for _, length := range []int{1, 2, 8, 9} {
			first, end := page*sectorsPerPage, page+(length+sectorsPerPage-1)/sectorsPerPage
			for mask := 0; mask < 8 && remainingCount > 0; mask++ {
				next := model
				next.sectors = slices.Clone(model.sectors)
				for index := range length {
					if bit := max(0, index-max(0, length-3)); index > 0 && bit == 0 || mask&(1<<bit) != 0 {
						next.sectors[first+index] = sectorInfo{class: sectorCurrent, syncedPages: model.acknowledgedEnd, endsGroup: index == length-1}
					}
				}
				if mask < 1<<min(3, length) {
					addGroup(next, end, remainingCount-1)
				}
				if mask == 7 && model.acknowledgedEnd == page {
					next.acknowledged, next.acknowledgedEnd = slices.Clone(model.acknowledged), end
					for index := range length {
						next.acknowledged = append(next.acknowledged, first+index)
					}
					addGroup(next, end, remainingCount-1)
				}
			}
		}
	}
	addGroup(fileModel{
		record:  fileRecord{State: recordOpen, PageCount: modelPageCount},
		sectors: slices.Repeat([]sectorInfo{{class: sectorOlder}}, modelPageCount*sectorsPerPage), acknowledgedEnd: firstGroupPage,
	}, firstGroupPage, 3)
}

// listVariants returns m as it is, after its end was stored in the superblock, and as an unwritten file.
func (m fileModel) listVariants() []fileModel {
	closed, unwritten := m, m
	closed.record.State, closed.record.End = recordClosed, uint32(m.acknowledgedEnd)
	unwritten.record.IsUnwritten, unwritten.sectors = true, slices.Clone(m.sectors)
	for index := range unwritten.sectors {
		if index < sectorsPerPage && len(m.acknowledged) > 0 {
			unwritten.sectors[index] = sectorInfo{class: sectorCurrent, syncedPages: m.acknowledgedEnd}
		} else if index >= sectorsPerPage && m.sectors[index].class == sectorOlder {
			unwritten.sectors[index] = sectorInfo{}
		}
	}
	return []fileModel{m, closed, unwritten}
}

func (m fileModel) judgeWithFault(start, end int, class sectorClass) verdict {
	var buffer [modelPageCount * sectorsPerPage]sectorInfo
	copy(buffer[:], m.sectors)
	for index := start; index < end; index++ {
		buffer[index] = sectorInfo{class: class}
	}
	return judgeFile(m.record, buffer[:])
}

func TestEveryTornFileIsIntactAndEveryDamageToAcknowledgedSectorsIsFound(t *testing.T) {
	t.Parallel()
	caseCount := 0
	check := func(isExpected bool, model fileModel, fault string, index int) {
		if caseCount++; !isExpected {
			require.Failf(t, "wrong verdict", "%s at sector %d of %+v", fault, index, model)
		}
	}
	visitModels(func(written fileModel) {
		for _, model := range written.listVariants() {
			intact := judgeFile(model.record, model.sectors)
			check(intact == verdict{end: intact.end} && intact.end >= model.acknowledgedEnd, model, "no fault", 0)
			stored := model.record
			stored.State, stored.End = recordClosed, uint32(intact.end)
			check(judgeFile(stored, model.sectors) == intact, model, "second start", 0)
			for _, index := range model.acknowledged {
				check(model.judgeWithFault(index, index+1, sectorInvalid).isLost, model, "invalid sector", index)
				check(model.judgeWithFault(index, len(model.sectors), sectorInvalid).isLost, model, "zeroed end", index)
				check(model.judgeWithFault(0, index+1, sectorInvalid).isLost, model, "zeroed start", index)
				check(judgeFile(model.record, model.sectors[:index]).isLost, model, "truncation", index)
				check(model.judgeWithFault(index, index+1, sectorUnreadable) == verdict{isUndecided: true}, model, "unreadable sector", index)
				if model.record.State == recordClosed || model.record.IsUnwritten {
					check(model.judgeWithFault(index, index+1, sectorOlder).isLost, model, "lost write", index)
				}
			}
			for _, class := range []sectorClass{sectorInvalid, sectorUnreadable} {
				start := (intact.end + 1) * sectorsPerPage
				check(model.judgeWithFault(start, len(model.sectors), class) == intact, model, "fault after the end", start)
			}
		}
	})
	t.Logf("%d cases", caseCount)
	require.Greater(t, caseCount, 100_000)
}

func TestLaterGroupRevealsALostWrite(t *testing.T) {
	sectors := slices.Repeat([]sectorInfo{{class: sectorOlder}}, modelPageCount*sectorsPerPage)
	sectors[2*sectorsPerPage] = sectorInfo{class: sectorCurrent, syncedPages: 2, endsGroup: true}
	require.True(t, judgeFile(fileRecord{State: recordOpen, PageCount: modelPageCount}, sectors).isLost)
}

func TestIntegrityOfEveryBoot(t *testing.T) {
	history := superblock{boots: []bootRecord{{ID: 11, Start: 1, IsUnproven: true}, {ID: 12, Start: 2}, {ID: 14, Start: 4}}}
	const lost, unknown, unproven = IntegrityLost, IntegrityUnknown, IntegrityUnproven
	for through, expected := range [][3]Integrity{{unproven, unknown, unknown}, {lost, unknown, unknown}, {lost, lost, unknown}, {lost, lost, unknown}, {lost, lost, lost}} {
		for other := range startNumber(through) + 1 {
			for _, limits := range [][2]startNumber{{startNumber(through), other}, {other, startNumber(through)}} {
				history.LostThrough = limits[0]
				for index, boot := range history.boots {
					require.Equal(t, expected[index], history.getIntegrity(boot.ID, limits[1]))
				}
				require.Equal(t, lost, history.getIntegrity(13, limits[1]))
			}
		}
	}
}
