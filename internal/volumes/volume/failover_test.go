package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestTakeoverDelayFencesOnlyANodeThatIsDown(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	writer := f.createDisk("data")
	takeOver := func(delay time.Duration) (volume.Attachment, error) {
		return f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[1].Name, TakeoverDelay: delay})
	}
	requireRefusal := func(delay time.Duration, situation string) {
		_, err := takeOver(delay)
		require.ErrorIs(t, err, volume.ErrAttached, situation)
		require.ErrorIs(t, f.manager.Detach(f.ctx, volume.DetachRequest{Name: "data", TakeoverDelay: delay}), volume.ErrAttached, situation)
	}

	requireRefusal(time.Nanosecond, "the node is up")
	member, _ := f.Log.Members.GetSnapshot().GetNode(f.Nodes[0].Name)
	f.Log.Members.RemoveNode(member.Name)
	requireRefusal(time.Nanosecond, "the membership view predates the node's registration")
	f.Log.Members.SetNode(member)
	f.Log.Members.SetUp(f.Nodes[0].Name, false)
	requireRefusal(time.Nanosecond, "the node counts as down, but answers")
	writer.writeData(0, generateBlock(1))
	f.CrashNode(0)
	requireRefusal(time.Hour, "the node has only just died")
	f.openDisk(takeOver(time.Nanosecond)).requireData(0, generateBlock(1))
}

func TestUnansweredAttachHasNoLaterEffect(t *testing.T) {
	for name, isView := range map[string]bool{"writer": false, "view": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			f.createVolume("data", volumeBytes)
			sendAttempt := func(number uint64) error {
				attempt := catalog.Attempt{Request: "request", Number: number}
				if isView {
					return getError(f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "data", Node: f.Nodes[0].Name, Attempt: attempt}))
				}
				return getError(f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[0].Name, Attempt: attempt}))
			}
			f.CrashNode(0)
			f.Log.Members.SetUp(f.Nodes[0].Name, true)
			require.ErrorIs(t, sendAttempt(0), volume.ErrNodeUnavailable)

			f.StartNode(0)
			require.ErrorContains(t, sendAttempt(0), "superseded") // A paused node would run this attempt now.
			require.NoError(t, sendAttempt(1))
		})
	}
}

// The client has abandoned attempt 0 at its deadline, so no later attempt ends it.
func TestAbandonedAttachHasNoEffectAfterADetach(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	node, otherNode := f.Nodes[0].Name, f.Nodes[1].Name
	for _, attachedNode := range []id.Node{"", node, otherNode} {
		if attachedNode != "" {
			_, err := f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: attachedNode, Force: true})
			require.NoError(t, err)
		}
		before, err := f.manager.Get(f.ctx, "data")
		require.NoError(t, err)
		precondition := volume.Precondition{Volume: before.ID, Epoch: before.Epoch}
		delayed := volume.AttachRequest{
			Name: "data", Node: node, Force: attachedNode == otherNode,
			Precondition: precondition, DetachCount: &before.DetachCount, Attempt: catalog.Attempt{Request: "request"},
		}
		require.NoError(t, f.manager.Detach(f.ctx, volume.DetachRequest{Name: "data", Node: node, Precondition: precondition}))

		_, err = f.manager.Attach(f.ctx, delayed)
		assert.ErrorIs(t, err, volume.ErrPreconditionFailed, "attached to %q before the detach", attachedNode)
	}
}
