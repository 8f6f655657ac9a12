package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// maxSupersededPrefixLength leaves room in a name for the suffix of a superseded volume.
const maxSupersededPrefixLength = 200

var (
	errPromotionComplete = errors.New("the promotion is complete")
	errLineageEnded      = errors.New("the volume has another lineage")
)

// PromoteHead creates a volume with the name and the history of a standby, restored to the instant that selectInstant returns.
// It starts a new lineage, and refuses the instants after the watermark, at which the source may have had further writes.
// onCreate is a step of that transaction. The volume accepts no command until CompletePromotion.
func (l *Lifecycle) PromoteHead(
	ctx context.Context, selectInstant func(*catalog.Transaction) (HeadInstant, error), onCreate func(*catalog.Transaction, catalog.Volume) error,
) error {
	return l.useHead(ctx, selectInstant, func(source HeadInstant, pin catalog.Pin, view *timeindex.View) error {
		newest, err := l.pins.openView(ctx, pinnedState{pin: pin, isNewest: true})
		if err != nil {
			return err
		}
		now, err := clock.ReadConfirmed(ctx, l.config.Clock)
		if err != nil {
			return err
		}
		head := source.Head
		timestamp := max(head.Watermark+1, now.Latest)
		// CreatedAt precedes the history, because a group restore skips the volumes that were created after its instant.
		volume := catalog.Volume{
			ID: id.NewRandom[id.Volume](), Name: source.Name, Retention: head.Retention, Labels: head.Labels, Has512ByteSectors: head.Has512ByteSectors,
			CreatedAt: head.EarliestTime, EarliestTime: head.EarliestTime, PublishedTime: timestamp, Leaving: catalog.UnrecordedPromotion,
			FormerIDs: []id.Volume{source.Volume}, // A Kubernetes claim waits for a volume that has arrived, instead of getting an empty one.
		}
		delete(volume.Labels, claimlabels.GrantLabel) // Only this cluster's operators choose its namespace.
		if volume.SizeBytes, err = roundSize(max(view.SizeBytes(), min(newest.SizeBytes(), MaxSizeBytes))); err != nil {
			return err
		}
		volume.StartLineage()
		for _, refused := range append(head.RefusedTimes, clock.Interval{Earliest: head.Watermark + 1, Latest: timestamp - 1}) {
			refused = clock.Interval{Earliest: max(refused.Earliest, head.EarliestTime), Latest: min(refused.Latest, timestamp-1)}
			if refused.Earliest <= refused.Latest {
				volume.AddAmbiguousTimes(refused)
			}
		}
		volume.SkipOpenLossEpochs()
		event := timeindex.Event{Time: timestamp, Kind: timeindex.EventRestore, Detail: "to " + source.Time.String() + "; promotion of a standby"}
		change := timeindex.Change{Time: timestamp, SizeBytes: volume.SizeBytes, RestoreTo: view, Events: []timeindex.Event{event}}
		if err := clock.WaitUntilPast(ctx, l.config.Clock, timestamp); err != nil {
			return err
		}
		return l.destage.ExtendRoot(ctx, head.Root, nil, change, func(root block.Hash, requireFloor catalog.Option) error {
			volume.Root = root
			_, err := l.config.Catalog.CreateVolume(ctx, volume, requireFloor, catalog.RequirePin(pin.ID), func(tx *catalog.Transaction) error { return onCreate(tx, volume) })
			return err
		})
	})
}

// CompletePromotion makes a volume of PromoteHead usable, unless it is already. The backup of backupTime, unless that is zero,
// retains the first root of the volume, from which a restore to before the promotion recovers it.
func (l *Lifecycle) CompletePromotion(ctx context.Context, volumeID id.Volume, backupTime clock.Timestamp) error {
	pin := catalog.Pin{ID: id.NewRandom[id.Pin](), Volume: volumeID, Purpose: catalog.PinBackup, BackupTime: backupTime}
	_, err := l.config.Catalog.UpdateVolume(ctx, catalog.Volume{ID: volumeID}, func(volume *catalog.Volume) error {
		if volume.Leaving != catalog.UnrecordedPromotion {
			return errPromotionComplete
		}
		volume.Leaving, pin.Root = 0, volume.Root
		return nil
	}, func(tx *catalog.Transaction) error {
		if backupTime == 0 {
			return nil
		}
		return catalog.SetPin(pin)(tx)
	})
	if errors.Is(err, errPromotionComplete) || errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}

// FormatSupersededName returns the name that Supersede gives to a volume.
func FormatSupersededName(name string, volumeID id.Volume) string {
	return fmt.Sprintf("%.*s-superseded-%s", maxSupersededPrefixLength, name, volumeID)
}

// Supersede fences the writer of a volume whose lineage continues in successorCluster. The volume remains, on hold and in a new lineage,
// as NAME-superseded-ID, so no workload that knows name reaches it again. onFence is a step of the transaction of the rename.
// If the volume has another lineage already, Supersede only completes an interrupted fence.
func (f *Fencer) Supersede(
	ctx context.Context, volumeID id.Volume, lineage id.Lineage, name, successorCluster string, onFence func(*catalog.Transaction, catalog.Volume) error,
) error {
	record, err := f.config.Catalog.GetVolume(ctx, volumeID)
	if err != nil {
		return err
	}
	var current *catalog.Volume
	_, err = f.fenceWithConditions(ctx, record, func(volume *catalog.Volume) error {
		if current = volume; volume.GetLineage() != lineage {
			return errLineageEnded
		}
		if isPurged(*volume) {
			return checkNotDeleted(*volume)
		}
		if err := checkNotLeaving(*volume); err != nil { // Its message has the present name.
			return err
		}
		volume.StartLineage()
		volume.Name, volume.Hold = FormatSupersededName(name, volumeID), true
		if len(volume.Labels) < labels.MaxCount {
			labeled := map[string]string{}
			maps.Copy(labeled, volume.Labels)
			labeled[claimlabels.SupersededByLabel], volume.Labels = successorCluster, labeled
		}
		return nil
	}, func(tx *catalog.Transaction) error { return onFence(tx, *current) })
	if errors.Is(err, errLineageEnded) {
		return f.resumeFence(ctx, *current)
	}
	return ignoreFullPool(err)
}
