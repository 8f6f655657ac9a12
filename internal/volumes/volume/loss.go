package volume

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/writelog"
)

// listDownNodes omits the destroyed nodes.
func listDownNodes(members *membership.Snapshot) (names []id.Node) {
	for _, node := range members.ListNodes() {
		if !node.Up && node.State != membership.Destroyed {
			names = append(names, node.Name)
		}
	}
	return names
}

// trackRejoinTime maintains m.allNodesUpSince until ctx ends.
func (e *Epochs) trackRejoinTime(ctx context.Context) error {
	for {
		changed := e.config.Members.Changed()
		if len(listDownNodes(e.config.Members.GetSnapshot())) > 0 {
			e.allNodesUpSince.Store(nil)
		} else {
			e.allNodesUpSince.CompareAndSwap(nil, new(time.Now()))
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// closeLoss ends the open lost range of volume, if any, when the last node reached the restored catalog, or else at the present.
func (e *Epochs) closeLoss(volume *catalog.Volume) {
	if !volume.HasOpenLoss() {
		return
	}
	end := e.config.Clock.ReadInterval().Midpoint()
	if since := e.allNodesUpSince.Load(); since != nil {
		// A node that ran through the restore may never have seen another one down.
		rejoinTime := end.Add(-time.Since(*since))
		if (catalog.Restore{Time: rejoinTime}).GetEpoch() >= volume.Epoch {
			end = rejoinTime
		}
	}
	volume.CloseLoss(end)
}

// AdvanceEpoch raises the epoch of volume. An open lost range stays open if the nodes
// that are down can form a log quorum for a writer of the lost catalog.
func (e *Epochs) AdvanceEpoch(volume *catalog.Volume) {
	if volume.HasOpenLoss() && writelog.CanFormQuorum(len(listDownNodes(e.config.Members.GetSnapshot()))) {
		volume.ExtendOpenLoss(e.config.Clock.ReadInterval().Midpoint())
		return
	}
	e.closeLoss(volume)
	volume.Epoch++
	volume.SkipOpenLossEpochs()
}

// closeLosses stores closeLoss for volumes once every node is up or destroyed.
func (t *maintainer) closeLosses(ctx context.Context, volumes []catalog.Volume, members *membership.Snapshot) error {
	if len(listDownNodes(members)) > 0 {
		return nil
	}
	volumes = slices.DeleteFunc(slices.Clone(volumes), func(volume catalog.Volume) bool { return !volume.HasOpenLoss() })
	return runForEach(volumes, func(volume catalog.Volume) error {
		_, err := t.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
			t.epochs.closeLoss(current)
			return nil
		})
		return err
	})
}
