package writelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/store/logstore"
)

func TestAssignRangesAcrossTwoOpenSegments(t *testing.T) {
	type bounds [2]id.Sequence
	newSegment := func(held bounds) *sealedSegment {
		runs := []logstore.Run{{First: held[0], End: held[1], RequestEnd: held[1]}}
		return &sealedSegment{Segment: catalog.Segment{First: 1}, replies: map[id.Node]logstore.SealState{"node": {Runs: runs}}}
	}
	cases := map[string]struct {
		published      id.Sequence
		held, expected [2]bounds
	}{
		"writer has not switched":      {0, [2]bounds{{1, 5}, {}}, [2]bounds{{1, 5}, {5, 5}}},
		"tail was sent again":          {0, [2]bounds{{1, 5}, {3, 7}}, [2]bounds{{1, 3}, {3, 7}}},
		"old segment has more":         {0, [2]bounds{{1, 7}, {3, 4}}, [2]bounds{{1, 3}, {3, 7}}},
		"gap between the segments":     {0, [2]bounds{{1, 3}, {4, 7}}, [2]bounds{{1, 3}, {3, 3}}},
		"published beyond the switch":  {4, [2]bounds{{1, 3}, {3, 7}}, [2]bounds{{5, 5}, {5, 7}}},
		"first record was not written": {0, [2]bounds{{2, 3}, {2, 7}}, [2]bounds{{1, 1}, {1, 1}}},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			older, newer := newSegment(test.held[0]), newSegment(test.held[1])
			require.NoError(t, assignRanges([]*sealedSegment{older, newer}, test.published))
			require.Equal(t, test.expected, [2]bounds{{older.First, older.End}, {newer.First, newer.End}})
		})
	}
}

func TestLogWithoutEvidenceProvesNoAbsenceAsTheLastCopy(t *testing.T) {
	const lost, unknown, unproven = logstore.IntegrityLost, logstore.IntegrityUnknown, logstore.IntegrityUnproven
	for integrities, expected := range map[[3]logstore.Integrity]error{
		{unproven, unproven, unproven}: nil, {lost, unproven, unproven}: nil, {lost, lost, unknown}: nil, {lost, lost, unproven}: ErrDataLost,
	} {
		segment := sealedSegment{integrities: map[catalog.Member]logstore.Integrity{}}
		for index, node := range []id.Node{"a", "b", "c"} {
			segment.Members = append(segment.Members, catalog.Member{Node: node})
			segment.integrities[segment.Members[index]] = integrities[index]
		}
		_, err := segment.listAwaitedMembers(func(id.Node) bool { return false })
		require.ErrorIs(t, err, expected, "%v", integrities)
	}
}
