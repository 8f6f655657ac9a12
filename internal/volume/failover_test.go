package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
