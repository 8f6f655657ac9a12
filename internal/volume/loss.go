package volume

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/notify"
)

// rejoinTimeout is how long the lost range of a restored volume stays open for nodes that are down.
const rejoinTimeout = 10 * time.Minute

func hasDownNode(members *membership.Snapshot) bool {
	return slices.ContainsFunc(members.ListNodes(), func(node membership.Node) bool { return !node.Up && node.State != membership.Destroyed })
}

// trackRejoinTime maintains m.allNodesUpSince until ctx ends.
func (m *Manager) trackRejoinTime(ctx context.Context) error {
	for {
		changed := m.config.Members.Changed()
		if hasDownNode(m.config.Members.GetSnapshot()) {
			m.allNodesUpSince.Store(nil)
		} else {
			m.allNodesUpSince.CompareAndSwap(nil, new(time.Now()))
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// CloseLoss ends the open lost range of volume, if any, when the last node reached the restored catalog, or else at the present.
func (m *Manager) CloseLoss(volume *catalog.Volume) {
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

// closeLosses stores CloseLoss for volumes once all nodes are up, or after rejoinTimeout.
func (t *maintainer) closeLosses(ctx context.Context, volumes []catalog.Volume, members *membership.Snapshot) error {
	volumes = slices.DeleteFunc(slices.Clone(volumes), func(volume catalog.Volume) bool { return !volume.HasOpenLoss() })
	if len(volumes) == 0 {
		t.openLossSince = time.Time{}
		return nil
	}
	if t.openLossSince.IsZero() {
		t.openLossSince = time.Now()
	}
	if hasDownNode(members) && time.Since(t.openLossSince) < rejoinTimeout {
		return nil
	}
	return runForEach(volumes, func(volume catalog.Volume) error {
		_, err := t.manager.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
			t.manager.CloseLoss(current)
			return nil
		})
		return err
	})
}
