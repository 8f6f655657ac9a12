package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// settlePromotion completes an interrupted promotion, and repeats the fence of the source until that answers. It deletes the standby once its minimum retention has
// passed too. Until then, the standby lets an interrupted promotion continue, and keeps its guards.
func (f *follower) settlePromotion(ctx context.Context, current catalog.Record[progress]) error {
	// With an outdated cache, current may belong to a later standby of the name, which has another source.
	if standby, err := f.Records.standbys.Get(ctx, f.standby.Name); err != nil || standby.Value != f.standby {
		return ignoreNotFound(err)
	}
	next := current.Value
	if next.Promotion.IsSettled {
		horizon, _, err := f.Volumes.GetHorizon(ctx, next.MinRetention)
		if err != nil || next.Promotion.CreatedAt >= horizon {
			return err
		}
		return f.deleteStandby(ctx, f.standby.Name, requireFeed(f.Records.standbys, f.standby)) // A lock forbids only an early deletion.
	}
	if err := f.completeInterruptedPromotion(ctx, next); err != nil {
		return err
	}
	_, err := callPeer[clock.Timestamp](ctx, f.Service, f.standby.Peer, fenceTimeout, supersedeMethod, f.standby.newRequest())
	if err == nil || errors.Is(err, errStopped) {
		_, err = callPeer[struct{}](ctx, f.Service, f.standby.Peer, peerTimeout, endMethod, f.standby.newRequest())
	}
	if err != nil && !errors.Is(err, errStopped) {
		return fmt.Errorf("the source's volume is not known to be fenced: %w", err)
	}
	next.Promotion.IsSettled, next.Failure = true, failure{}
	_, err = f.Catalog.Transact(ctx, f.Records.replaceProgress(current, next))
	return err
}

// completeInterruptedPromotion returns once the volume is attachable. It leaves that to the command for completionDelay.
func (f *follower) completeInterruptedPromotion(ctx context.Context, current progress) error {
	for start := time.Now(); ; {
		record, err := f.Catalog.GetVolume(ctx, current.Promotion.Volume)
		switch {
		case err != nil || record.Leaving != catalog.UnrecordedPromotion:
			return ignoreNotFound(err)
		case time.Since(start) >= completionDelay:
			return f.completePromotions(ctx, []*member{{standby: f.standby, progress: current}})
		}
		if err := retry.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}
