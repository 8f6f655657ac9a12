package gc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
)

func TestPartlyConnectedNodeMarksNoShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range 20 {
			f.createVolume(f.generateBlocks(50))
		}
		for _, peer := range []id.Node{"n1", "n2", "n3"} {
			f.Network.Cut("n4", peer)
		}
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.IsPartlyConnected = true })
		time.Sleep(time.Second)
		for _, problem := range f.runCycle().Problems {
			require.Contains(t, problem, "node n4 keeps its garbage")
		}
	})
}
