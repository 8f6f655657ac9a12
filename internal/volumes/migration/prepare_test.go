package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestAbortedDuplicateDoesNotHideTheImportOfItsVolume(t *testing.T) {
	imported := registry.Move{Proposal: registry.Proposal{Name: "data"}, Direction: registry.Outgoing, Volume: 1, State: registry.Completed, StartedAt: 1}
	aborted := imported
	aborted.State, aborted.StartedAt = registry.Aborted, 2
	require.Equal(t, imported, findLastOutgoingMove([]registry.Move{imported, aborted}, "data"))

	aborted.Volume = 2 // A later volume of that name has not moved.
	require.Equal(t, aborted, findLastOutgoingMove([]registry.Move{imported, aborted}, "data"))
}
