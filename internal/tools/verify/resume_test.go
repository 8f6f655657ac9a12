package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumeFindsWhatEachInterruptionLeaves(t *testing.T) {
	snapshot := map[string]struct{}{"s": {}}
	var record Record
	for _, step := range []struct {
		kind Kind
		// isResumable and snapshots are expected while the request has no response.
		isResumable bool
		snapshots   map[string]struct{}
	}{
		{KindClone, false, nil}, {KindAttach, false, nil}, {KindScan, true, nil}, {KindSnapshot, true, snapshot},
		{KindDelete, false, snapshot}, {KindUndelete, false, snapshot}, {KindScan, true, snapshot},
		{KindDeleteSnapshot, true, snapshot}, {KindDelete, false, nil}, {KindUndelete, false, nil}, {KindDelete, false, nil},
	} {
		operation := &Operation{Request: Request{Kind: step.kind, Cluster: "a", Volume: "v", Snapshot: "s"}, ReceivedAt: never}
		record.Operations = append(record.Operations, operation)
		volume := findRemainingVolumes([]Record{record})["v"]
		require.NotNil(t, volume, step)
		require.Equal(t, step.isResumable, volume.isResumable, step)
		require.Len(t, volume.snapshots, len(step.snapshots), step)
		operation.ReceivedAt = 1
	}
	record.Operations = append(record.Operations, &Operation{Request: Request{Kind: KindWrite, Volume: "v"}})
	require.Empty(t, findRemainingVolumes([]Record{record}))
}
