package volume

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/writelog"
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
func (m *Manager) trackRejoinTime(ctx context.Context) error {
	for {
		changed := m.config.Members.Changed()
		if len(listDownNodes(m.config.Members.GetSnapshot())) > 0 {
			m.allNodesUpSince.Store(nil)
		} else {
			m.allNodesUpSince.CompareAndSwap(nil, new(time.Now()))
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// closeLoss ends the open lost range of volume, if any, when the last node reached the restored catalog, or else at the present.
func (m *Manager) closeLoss(volume *catalog.Volume) {
	if !volume.HasOpenLoss() {
		return
	}
	end := m.config.Clock.ReadInterval().Midpoint()
	if since := m.allNodesUpSince.Load(); since != nil {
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
func (m *Manager) AdvanceEpoch(volume *catalog.Volume) {
	if volume.HasOpenLoss() && writelog.CanFormQuorum(len(listDownNodes(m.config.Members.GetSnapshot()))) {
		volume.ExtendOpenLoss(m.config.Clock.ReadInterval().Midpoint())
		return
	}
	m.closeLoss(volume)
	volume.Epoch++
}

// closeLosses stores closeLoss for volumes once every node is up or destroyed.
func (t *maintainer) closeLosses(ctx context.Context, volumes []catalog.Volume, members *membership.Snapshot) error {
	if len(listDownNodes(members)) > 0 {
		return nil
	}
	volumes = slices.DeleteFunc(slices.Clone(volumes), func(volume catalog.Volume) bool { return !volume.HasOpenLoss() })
	return runForEach(volumes, func(volume catalog.Volume) error {
		_, err := t.manager.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
			t.manager.closeLoss(current)
			return nil
		})
		return err
	})
}
