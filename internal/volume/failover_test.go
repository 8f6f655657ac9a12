package volume_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/testenv"
	"github.com/varve-storage/varve/internal/volume"
	"github.com/varve-storage/varve/internal/volume/volumetest"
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

// The client has abandoned attempt 0 at its deadline, so nothing ends it.
func TestKnownIssueAbandonedAttachTakesEffectAfterADetach(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	before, err := f.manager.Get(f.ctx, "data")
	require.NoError(t, err)
	precondition := volume.Precondition{Volume: before.ID, Epoch: before.Epoch}
	delayed := volume.AttachRequest{Name: "data", Node: f.Nodes[0].Name, Precondition: precondition, Attempt: catalog.Attempt{Request: "request"}}
	require.NoError(t, f.manager.Detach(f.ctx, volume.DetachRequest{Name: "data", Precondition: precondition}))

	var violation error
	if _, err = f.manager.Attach(f.ctx, delayed); err == nil {
		violation = errors.New("an attach that was sent before a detach took effect after it")
	}
	testenv.ExpectFailure(t, violation)
}
