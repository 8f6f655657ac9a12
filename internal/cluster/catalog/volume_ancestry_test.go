package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

func TestAncestorsAreBoundedAndOmitNoSource(t *testing.T) {
	chain := []Volume{{ID: 1}}
	for index := range 2 * MaxRelatedIDCount {
		chain = append(chain, Volume{ID: id.Volume(index + 2), CreatedAt: clock.Timestamp(index + 1), Ancestors: chain[index].ListCloneAncestors()})
	}
	last := chain[len(chain)-1]
	require.Len(t, last.Ancestors, MaxRelatedIDCount)
	for _, source := range chain[:len(chain)-1] {
		source.ChangeID(^source.ID)
		require.True(t, last.MayDescendFrom(source), "source %s", source.ID)
		require.False(t, source.MayDescendFrom(last), "source %s", source.ID)
	}
	require.False(t, last.MayDescendFrom(Volume{ID: 1 << 20}))
}
