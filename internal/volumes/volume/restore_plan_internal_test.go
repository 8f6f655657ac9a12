package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestRestorePlanOutlivesItsWindowOnlyAtTwoInstants(t *testing.T) {
	plan := RestorePlan{Names: []string{"a", "b"}, To: 10, StartedAt: 20}
	pending := catalog.Volume{}
	restored := catalog.Volume{LastRestore: catalog.VolumeRestore{To: 10, UndoTime: 21}}
	written := catalog.Volume{LastRestore: restored.LastRestore, PublishedSequence: 1}
	writtenBeforeStart := catalog.Volume{LastRestore: catalog.VolumeRestore{To: 10, UndoTime: 15}, PublishedSequence: 1}
	undone := catalog.Volume{LastRestore: catalog.VolumeRestore{To: 21, UndoTime: 30}}
	for name, test := range map[string]struct {
		a, b                    catalog.Volume
		isResumed, isUnfinished bool
	}{
		"no progress":              {a: pending, b: pending, isResumed: true},
		"half":                     {a: restored, b: pending, isResumed: true, isUnfinished: true},
		"half and in use":          {a: written, b: pending, isResumed: true, isUnfinished: true},
		"earlier restore":          {a: restored, b: writtenBeforeStart, isResumed: true, isUnfinished: true},
		"half and undone":          {a: undone, b: pending, isResumed: true},
		"remainder deleted":        {a: restored, b: catalog.Volume{DeletedAt: 30}, isResumed: true},
		"complete":                 {a: restored, b: restored, isResumed: true},
		"complete and in use":      {a: restored, b: written, isResumed: true},
		"restored to another time": {a: undone, b: undone},
	} {
		test.a.Name, test.b.Name = "a", "b"
		volumes := []catalog.Volume{test.a, test.b}
		require.Equal(t, test.isUnfinished, plan.checkConsistent(volumes) != nil, name)
		require.Equal(t, test.isResumed, !plan.isObsolete(volumes, clock.Timestamp(time.Minute)), name)
		require.Equal(t, test.isUnfinished, !plan.isObsolete(volumes, clock.Timestamp(2*RepetitionWindow)), name)
	}
}

func TestRestorePlanOfOneVolumeOutlivesLaterWrites(t *testing.T) {
	plan, now := RestorePlan{Names: []string{"a"}, To: 10, StartedAt: 20}, clock.Timestamp(time.Minute)
	volume := catalog.Volume{Name: "a", LastRestore: catalog.VolumeRestore{To: 10, UndoTime: 21}}
	require.False(t, plan.isObsolete([]catalog.Volume{volume}, now))
	volume.PublishedSequence++
	require.False(t, plan.isObsolete([]catalog.Volume{volume}, now))
	require.True(t, plan.isObsolete([]catalog.Volume{volume}, clock.Timestamp(2*RepetitionWindow)))
}
