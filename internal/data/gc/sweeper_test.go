package gc

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCrashAfterASweepBringsNoGarbageBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		garbage, c := f.generateBlocks(20), f.newCycle()
		f.putBlocks(garbage)
		f.runSteps(c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions, c.markShards, c.sweepNodes)
		for _, node := range f.ListNodes() {
			f.StartNode(node.Name, f.CrashNode(node.Name))
		}
		require.Zero(t, f.countCopies(garbage))
	})
}
