package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestErasureWarnsOfEachRootThatAPurgeDoesNotList(t *testing.T) {
	const liveID, purgedID, removedID = 1, 2, 3
	listProblems := func(roots catalog.Roots) []string {
		roots.Volumes = []catalog.Volume{{ID: liveID, Root: block.Hash{1}}, {ID: purgedID}}
		c := &cycle{erasure: erasure{requests: make([]catalog.ErasureRequest, 1)}}
		c.inspectRoots(roots)
		return c.report.Problems
	}
	for _, purpose := range []catalog.PinPurpose{"scrub", catalog.PinRead, catalog.PinClone, catalog.PinMove, catalog.PinImport} {
		require.Empty(t, listProblems(catalog.Roots{Pins: []catalog.Pin{{Volume: liveID, Purpose: purpose}}}), purpose)
		require.Len(t, listProblems(catalog.Roots{Pins: []catalog.Pin{{Volume: purgedID, Purpose: purpose}, {Volume: removedID, Purpose: purpose}}}), 1, purpose)
	}
	require.Len(t, listProblems(catalog.Roots{Snapshots: []catalog.Snapshot{{Volume: removedID}}}), 1)
	require.Empty(t, listProblems(catalog.Roots{
		Snapshots: []catalog.Snapshot{{Volume: purgedID}}, Pins: []catalog.Pin{{Volume: purgedID, Purpose: catalog.PinBackup}},
	}))
}
