package verify

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// action is something that an operator does to a volume under load. If it fences
// the writer, it must end with startSession.
type action struct {
	name string
	// weight is the relative frequency.
	weight  int
	execute func(*volumeDriver, context.Context) error
}

// StandbyActions are not in ListActions, because they need an administrator's credential for unlocked clusters of version 3.
var StandbyActions = []string{"drill", "promote"}

// peerActions are drawn only if the run has several clusters.
var peerActions = append([]string{"move", "abort"}, StandbyActions...)

var allActions = []action{
	{"failover", 6, (*volumeDriver).forceAttach},
	{"reattach", 3, (*volumeDriver).detachAndAttach},
	{"restore", 3, (*volumeDriver).restoreAndUndo},
	{"clone", 2, (*volumeDriver).cloneVolume},
	{"snapshot", 2, (*volumeDriver).createSnapshot},
	{"view", 3, (*volumeDriver).readView},
	{"lookup", 2, (*volumeDriver).lookUpBlock},
	{"expire", 2, (*volumeDriver).expireRange},
	{"resize", 1, (*volumeDriver).growVolume},
	{"undelete", 1, (*volumeDriver).deleteAndUndelete},
	{"move", 4, func(d *volumeDriver, ctx context.Context) error { return d.moveVolume(ctx, false) }},
	{"abort", 2, func(d *volumeDriver, ctx context.Context) error { return d.moveVolume(ctx, true) }},
	{"drill", 4, (*volumeDriver).cloneStandby},
	{"promote", 2, (*volumeDriver).promoteStandby},
}

// ListActions returns the names of the default operator actions.
func ListActions() (names []string) {
	for _, action := range allActions {
		if !slices.Contains(StandbyActions, action.name) {
			names = append(names, action.name)
		}
	}
	return names
}

func (d *volumeDriver) runRandomAction(ctx context.Context) error {
	var weighted []action
	for _, candidate := range allActions {
		if slices.Contains(d.config.Actions, candidate.name) && (!slices.Contains(peerActions, candidate.name) || len(d.config.Clusters) > 1) {
			weighted = append(weighted, slices.Repeat([]action{candidate}, candidate.weight)...)
		}
	}
	if len(weighted) == 0 {
		return nil
	}
	return selectElement(d.random, weighted).execute(d, ctx)
}

func (d *volumeDriver) forceAttach(ctx context.Context) error {
	if len(d.cluster.RemoteNodes) > 0 && d.random.IntN(2) == 0 {
		attemptCtx, cancel := context.WithTimeout(ctx, d.config.AttemptTimeout)
		defer cancel()
		// The outcome is in the record, and the next attach is valid after either.
		_, _ = d.attachVolume(attemptCtx, selectElement(d.random, d.cluster.RemoteNodes), true)
	}
	return d.startSession(ctx, d.selectLocalNode(), true)
}

func (d *volumeDriver) detachAndAttach(ctx context.Context) error {
	if err := d.detachVolume(ctx); err != nil {
		return err
	}
	return d.startSession(ctx, d.selectLocalNode(), false)
}

func (d *volumeDriver) growVolume(ctx context.Context) error {
	sectorCount := d.session.getSectorCount() + growthSectorCount
	if sectorCount > maxSectorCount {
		return nil
	}
	return d.repeatStep(ctx, KindResize, func(ctx context.Context) error {
		_, err := callOnce(ctx, d, Request{Kind: KindResize, SectorCount: sectorCount}, d.cluster.Client.ResizeVolume,
			&varvev1.ResizeVolumeRequest{Name: d.name, SizeBytes: uint64(sectorCount) * sectorSize})
		select {
		case <-d.session.ended: // A resize needs the writer, whose node may never return. driveVolume replaces it.
			if slices.Contains([]codes.Code{codes.Unavailable, codes.FailedPrecondition, codes.DeadlineExceeded}, status.Code(err)) {
				return nil
			}
		default:
		}
		return err
	})
}

func (d *volumeDriver) deleteAndUndelete(ctx context.Context) error {
	if d.config.Retention <= 2*d.config.StallTimeout {
		return nil // The volume could expire between the two steps.
	}
	if err := d.deleteVolume(ctx); err != nil {
		return err
	}
	_, err := callUntilSuccess(ctx, d, Request{Kind: KindUndelete}, d.cluster.Client.UndeleteVolume, &varvev1.UndeleteVolumeRequest{Name: d.name})
	if err != nil {
		return err
	}
	return d.startSession(ctx, d.selectLocalNode(), false)
}
