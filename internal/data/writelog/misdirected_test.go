package writelog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
)

// runWithMisdirectedLog writes record "a" to three holders, which the segment then lists under the
// names of other nodes, as a writer of release 0.1.0 did. The name of the first is that of the second.
func runWithMisdirectedLog(t *testing.T, test func(t *testing.T, f *fixture, holders []id.Node, other id.Node)) {
	config := threeCopies
	config.NodeCount = 8
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		members := f.listMembers()
		writer.writeEach("a")
		writer.Abort()
		names := []id.Node{members[1]}
		for _, node := range f.Members.GetSnapshot().ListNodes() {
			if !slices.Contains(members, node.Name) {
				names = append(names, node.Name)
			}
		}
		f.updateVolume(func(volume *catalog.Volume) {
			volume.Segments[0].Verified = false
			for index, name := range names[:3] {
				volume.Segments[0].Members[index].Node = name
			}
		})
		test(t, f, members[:3], names[3])
	})
}

func TestMisdirectedMembersAreFoundByTheirBootIDs(t *testing.T) {
	for name, prepare := range map[string]func(*fixture, []id.Node){
		"running holders": func(*fixture, []id.Node) {},
		"restarted holders": func(f *fixture, holders []id.Node) {
			for _, holder := range holders {
				f.RestartNode(holder)
			}
		},
		"two erased holders": func(f *fixture, holders []id.Node) { f.clearNodes(holders[0], holders[2]) },
		"closed segment": func(f *fixture, holders []id.Node) {
			f.clearNodes(holders[1])
			f.updateVolume(func(volume *catalog.Volume) { volume.Segments[0].Closed, volume.Segments[0].End = true, 2 })
		},
		"salvage": func(f *fixture, holders []id.Node) {
			f.clearNodes(holders[1])
			_, err := f.GetNode(holders[0]).Client.Salvage(f.ctx, f.raiseEpoch(), func(*catalog.Volume) {})
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMisdirectedLog(t, func(t *testing.T, f *fixture, holders []id.Node, other id.Node) {
				prepare(f, holders)
				require.Equal(t, []string{"a"}, f.takeOver(other))
			})
		})
	}
}

func TestMisdirectedLogIsLostWithAllItsHolders(t *testing.T) {
	runWithMisdirectedLog(t, func(t *testing.T, f *fixture, holders []id.Node, other id.Node) {
		f.clearNodes(holders...)
		_, err := f.GetNode(other).Client.Recover(f.ctx, f.raiseEpoch())
		require.ErrorIs(t, err, writelog.ErrDataLost)
	})
}

func TestMisdirectedLogWaitsForAHolderThatHasRestartedAndIsDown(t *testing.T) {
	for name, prepare := range map[string]func(*fixture, id.Node){
		"open segment": func(*fixture, id.Node) {},
		"closed segment": func(f *fixture, _ id.Node) {
			f.updateVolume(func(volume *catalog.Volume) { volume.Segments[0].Closed, volume.Segments[0].End = true, 2 })
		},
		"salvage": func(f *fixture, other id.Node) {
			_, err := f.GetNode(other).Client.Salvage(f.ctx, f.raiseEpoch(), func(*catalog.Volume) {})
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMisdirectedLog(t, func(t *testing.T, f *fixture, holders []id.Node, other id.Node) {
				f.clearNodes(holders[1:]...)
				f.RestartNode(holders[0])
				disk := f.CrashNode(holders[0])
				f.Members.SetUp(holders[0], false)
				waits := make(chan []writelog.Wait, 1)
				time.AfterFunc(time.Minute, func() {
					waits <- f.GetNode(other).Client.ListWaits()
					f.StartNode(holders[0], disk)
				})
				prepare(f, other)
				require.Equal(t, []string{"a"}, f.takeOver(other))
				reported := <-waits
				require.Len(t, reported, 1)
				require.Contains(t, reported[0].Nodes, holders[0])
			})
		})
	}
}

func TestLossOfAVerifiedSegmentIsReportedWhileAnotherNodeIsDown(t *testing.T) {
	runWithNodes(t, 6, func(t *testing.T, f *fixture) {
		f.CrashNode("node5")
		f.Members.SetUp("node5", false)
		writer := f.openWriter("node0")
		writer.writeEach("a")
		writer.Abort()
		f.clearNodes(f.listMembers()...)
		_, err := f.GetNode("node0").Client.Recover(f.ctx, f.raiseEpoch())
		require.ErrorIs(t, err, writelog.ErrDataLost)
	})
}

func (f *fixture) clearNodes(names ...id.Node) {
	for _, name := range names {
		f.CrashNode(name)
		f.StartNode(name, vfs.NewCrashableMem())
	}
}
