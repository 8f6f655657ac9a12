package writelog_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestReplyFromAnEmptyDirectoryDoesNotCountOnceTheDiskHasReturned(t *testing.T) {
	for name, isClosed := range map[string]bool{"open segment": false, "closed segment": true} {
		t.Run(name, func(t *testing.T) {
			runWithConfig(t, threeCopies, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				members := f.listMembers()
				writer.writeEach("a")
				writer.Abort()
				if isClosed {
					f.Network.Isolate(members[3]) // No further member may receive a copy.
					f.Network.Isolate(members[4])
					f.recoverLog(members[0], f.raiseEpoch())
					f.Network.Heal()
				}
				f.CrashNode(members[0])
				f.CrashNode(members[1])
				disk := f.CrashNode(members[2])
				f.StartNode(members[2], vfs.NewCrashableMem())
				time.AfterFunc(time.Minute, func() {
					f.CrashNode(members[2])
					f.StartNode(members[2], disk)
					f.Members.SetState(members[0], membership.Destroyed)
					f.Members.SetState(members[1], membership.Destroyed)
				})
				require.Equal(t, []string{"a"}, f.takeOver(members[4]))
			})
		})
	}
}
