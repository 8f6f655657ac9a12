package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// ErrRestoreSuperseded reports a request of a RestorePlan that another command has ended or overridden.
var ErrRestoreSuperseded = errors.New("another command has superseded this restore")

// planGuard confines a restore to its RestorePlan. With an empty planID, it accepts every restore.
type planGuard struct {
	plans  *RestorePlans
	planID string
	// record is zero if the plan had ended when the request arrived.
	record catalog.Record[planHeader]
}

func (s *RestorePlans) newPlanGuard(ctx context.Context, planID string) (guard *planGuard, err error) {
	guard = &planGuard{plans: s, planID: planID}
	if planID != "" {
		guard.record, err = s.findRestorePlan(ctx, planID)
	}
	return guard, err
}

// isRestoredSinceRequest reports whether the last restore of volume belongs to the plan or to a later command.
func (g *planGuard) isRestoredSinceRequest(volume catalog.Volume) bool {
	last := volume.LastRestore
	// A RequestRevision above the revision of its own record is from another catalog.
	isLater := g.record.Revision != 0 && g.record.Revision < last.RequestRevision && last.RequestRevision <= volume.Revision
	return isLater || g.planID != "" && last.PlanID == g.planID
}

// checkPending fails tx unless the plan exists and has yet to restore volume to instant.
func (g *planGuard) checkPending(tx *catalog.Transaction, volume catalog.Volume, instant clock.Timestamp) error {
	if g.planID == "" {
		return nil
	}
	if err := g.plans.headers.AssumeRecord(g.record)(tx); err != nil {
		return err
	}
	current, _, err := g.plans.headers.Read(tx, g.record.Key)
	switch {
	case err != nil:
		return err
	case current.Value.ID != g.planID:
		return fmt.Errorf("%w: plan %.64q was finished, replaced or aborted", ErrRestoreSuperseded, g.planID)
	case current.Value.To != instant:
		return fmt.Errorf("%w: the instant is %s, expected the plan's instant %s", ErrInvalidArgument, instant, current.Value.To)
	case g.isRestoredSinceRequest(volume):
		return fmt.Errorf("%w: it has restored volume %q to %s", ErrRestoreSuperseded, volume.Name, volume.LastRestore.To)
	}
	return nil
}
