package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestLostArrivalRenamesNoUnrelatedVolume(t *testing.T) {
	for name, test := range map[string]struct {
		source             string
		hasLeft, isRenamed bool
	}{
		"unrelated":       {"c", false, false},
		"direct source":   {"a", false, true},
		"indirect source": {"c", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				backup := a.createBackup()
				if test.hasLeft {
					m.moveAndSettle(a, "b")
					m.purgeVolume(b)
				}
				time.Sleep(time.Second)
				// Release 0.1.0 keeps no manifest of a completed move, so the loss of its arrival has no CreatedAt.
				arrival := registry.Move{Proposal: registry.Proposal{Name: volumeName}, Peer: test.source, ImportedAt: virtualClock{}.ReadWall()}
				_, err := b.Catalog.Transact(m.ctx, b.Registry.SetLostImport(1, new(merger).newLostImport(arrival, nil)))
				require.NoError(m.t, err)
				a.crashAndRestore(backup)
				m.waitUntilSettled()
				require.Equal(m.t, test.isRenamed, m.getOnlyCopy().record.Name != volumeName)
			})
		})
	}
}
