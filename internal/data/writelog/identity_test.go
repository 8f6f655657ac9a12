package writelog_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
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

func TestVerifyBootAcceptsOnlyTheRunningProcess(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, f *fixture) {
		call := func(method transport.Method, request, response any) error {
			reply, err := transport.CallTyped[any, cbor.RawMessage](f.ctx, f.GetNode("node0").Endpoint, "node1", method, request)
			require.NoError(t, err)
			return cbor.Unmarshal(reply, response)
		}
		previous, running := f.GetNode("node1"), f.RestartNode("node1")
		require.NoError(t, writelog.VerifyBoot(call, running.Boot))
		require.Error(t, writelog.VerifyBoot(call, previous.Boot))
		require.Error(t, writelog.VerifyBoot(call, f.GetNode("node2").Boot))
		require.Error(t, writelog.VerifyBoot(call, 0))
		require.Empty(t, running.Store.ListSegments())
	})
}
