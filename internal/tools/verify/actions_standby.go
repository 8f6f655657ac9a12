package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
)

// maxGuardingExpiryCount is half of the guards that block a standby. Each expiry makes one.
const maxGuardingExpiryCount = 8

// standbyState is what a driver knows about the standby of its volume.
type standbyState struct {
	cluster     Cluster
	expiryCount int
}

func convertTime(instant Time) *timestamppb.Timestamp {
	if instant == 0 {
		return nil
	}
	return timestamppb.New(time.Unix(0, int64(instant)))
}

// waitForStandby creates the standby unless it exists, and returns a recovery time that is not before instant.
func (d *volumeDriver) waitForStandby(ctx context.Context, instant Time) (recoveryTime Time, _ error) {
	if d.standby == nil {
		d.standby = &standbyState{cluster: d.selectOtherCluster()}
	}
	peer := d.standby.cluster
	_, err := callUntilSuccess(ctx, d, Request{Kind: KindStandby, Destination: peer.Name}, d.cluster.Client.CreateStandby,
		&varvev1.CreateStandbyRequest{Name: d.name, StandbyCluster: peer.Name})
	if err != nil {
		return 0, err
	}
	err = d.repeatStep(ctx, KindStandby, func(ctx context.Context) error {
		listed, err := peer.Client.ListStandbys(ctx, &varvev1.ListStandbysRequest{})
		if err != nil {
			return err
		}
		index := slices.IndexFunc(listed.Standbys, func(standby *varvev1.Standby) bool {
			return standby.Name == d.name && standby.StandbyCluster == peer.Name
		})
		if index < 0 {
			return fmt.Errorf("cluster %s lists no standby", peer.Name)
		}
		if recoveryTime = Time(listed.Standbys[index].RecoveryTime.AsTime().UnixNano()); recoveryTime < instant {
			return fmt.Errorf("the standby lacks the instant %s: %v", instant, listed.Standbys[index])
		}
		return nil
	})
	return recoveryTime, err
}

// dropStandby deletes the records of the standby in both clusters. name is that of the volume at the creation of the standby.
func (d *volumeDriver) dropStandby(ctx context.Context, name string) error {
	if d.standby == nil {
		return nil
	}
	peer := d.standby.cluster
	d.standby = nil
	_, err := callUntilSuccess(ctx, d, Request{Kind: KindStopStandby}, d.cluster.Client.DeleteStandby, &varvev1.DeleteStandbyRequest{Name: name})
	if err == nil {
		_, err = callUntilSuccess(ctx, d, Request{Kind: KindDropStandby}, peer.Client.DeleteStandby, &varvev1.DeleteStandbyRequest{Name: name, DropHistory: true})
	}
	return err
}

// cloneStandby reads an instant from the standby, or its recovery time.
func (d *volumeDriver) cloneStandby(ctx context.Context) error {
	instant := d.selectInstant()
	recoveryTime, err := d.waitForStandby(ctx, instant)
	if err != nil {
		return err
	}
	instant = selectElement(d.random, []Time{instant, recoveryTime})
	clone := d.newDriver(d.newVolumeName(), d.standby.cluster)
	_, err = callUntilSuccess(client.WithRequestID(ctx), clone, Request{Kind: KindDrill, Source: d.getRecordedName(), Instant: instant, RecoveryTime: recoveryTime},
		clone.cluster.Client.CloneStandby, &varvev1.CloneStandbyRequest{Standby: d.name, Name: clone.name, Time: convertTime(instant)})
	return clone.finishDrill(ctx, err)
}

// finishDrill scans and deletes the clone whose creation has returned cloneErr.
func (d *volumeDriver) finishDrill(ctx context.Context, cloneErr error) error {
	if cloneErr == nil {
		return d.finishVolume(ctx, false)
	}
	if err := ignoreCode(cloneErr, codes.OutOfRange); err != nil {
		return err
	}
	return d.deleteVolume(ctx) // An attempt may have succeeded before the instant expired.
}

// promoteStandby continues on the promoted volume, after it has read the superseded one and an instant before the promotion.
func (d *volumeDriver) promoteStandby(ctx context.Context) (err error) {
	earlier := d.selectInstant()
	request := Request{Kind: KindPromote, Source: d.getRecordedName(), Force: d.random.IntN(2) == 0, Instant: selectElement(d.random, []Time{0, 0, d.selectInstant()})}
	if request.RecoveryTime, err = d.waitForStandby(ctx, max(earlier, request.Instant)); err != nil {
		return err
	}
	promoted := d.newDriver(d.name, d.standby.cluster)
	promoted.recordedName = d.name + promotionSeparator + d.newVolumeName()
	volume, err := callWithoutRecord(ctx, d, d.cluster.Client.GetVolume, &varvev1.GetVolumeRequest{Name: d.name})
	if err != nil {
		return err
	}
	promotedTo, err := d.requestPromotion(ctx, promoted, request)
	if request.Instant = 0; err != nil && ignoreCode(err, codes.OutOfRange) == nil {
		promotedTo, err = d.requestPromotion(ctx, promoted, request)
	}
	if err != nil {
		return err
	}
	promoted.knownSince = d.recorder.readClock()
	if err := promoted.startSession(ctx, promoted.selectLocalNode(), false); err != nil {
		return err
	}
	clone := d.newDriver(d.newVolumeName(), promoted.cluster)
	request = Request{Kind: KindDrill, Source: request.Source, Instant: min(earlier, promotedTo), RecoveryTime: promotedTo}
	_, err = callUntilSuccess(client.WithRequestID(ctx), clone, request, clone.cluster.Client.CloneVolume,
		&varvev1.CloneVolumeRequest{Source: d.name, Name: clone.name, At: convertInstant(request), Labels: map[string]string{runLabel: d.id}})
	if err = clone.finishDrill(ctx, err); err == nil {
		err = d.finishSupersededVolume(ctx, fmt.Sprintf("%s-superseded-%s", d.name, volume.Id))
	}
	d.volumeState = promoted.volumeState
	return err
}

// requestPromotion records each attempt twice: as the creation of promoted, and as a fence of the writer of d.
func (d *volumeDriver) requestPromotion(ctx context.Context, promoted *volumeDriver, request Request) (promotedTo Time, _ error) {
	input := &varvev1.PromoteStandbysRequest{Names: []string{d.name}, Time: convertTime(request.Instant), SourceIsStopped: request.Force}
	err := d.repeatStep(ctx, KindPromote, func(ctx context.Context) error {
		recordFence, recordCreation := d.recordCall(Request{Kind: KindSupersede}), promoted.recordCall(request)
		output, err := promoted.cluster.Client.PromoteStandbys(ctx, input)
		creation, fence := newResponse(nil, err), newResponse(nil, err)
		if err == nil {
			promotedTo = Time(output.PromotedTo.AsTime().UnixNano())
			creation.PromotedTo = promotedTo
		}
		if err == nil && request.Force {
			fence.Code = CodeUnconfirmed
		}
		recordCreation(creation)
		if recordFence(fence); fence.Code == "" {
			d.session.markFenced()
		}
		return err
	})
	return promotedTo, err
}

// finishSupersededVolume waits until the source has renamed the volume, and then reads its last writes and deletes it.
func (d *volumeDriver) finishSupersededVolume(ctx context.Context, newName string) error {
	if _, err := callWithoutRecord(ctx, d, d.cluster.Client.SetHold, &varvev1.SetHoldRequest{Name: newName}); err != nil {
		return err
	}
	if err := d.requireDeparture(ctx); err != nil {
		return err
	}
	if err := d.dropStandby(ctx, d.name); err != nil {
		return err
	}
	d.name, d.recordedName = newName, d.getRecordedName()
	if _, err := callWithoutRecord(ctx, d, d.cluster.Client.SetHold, &varvev1.SetHoldRequest{Name: newName, Release: true}); err != nil {
		return err
	}
	return d.finishVolume(ctx, false)
}

// callWithoutRecord is callUntilSuccess for a step of a promotion that the checker does not need.
func callWithoutRecord[Input, Output any](ctx context.Context, d *volumeDriver, method apiMethod[Input, Output], input Input) (output Output, err error) {
	err = d.repeatStep(ctx, KindPromote, func(ctx context.Context) (err error) {
		output, err = method(ctx, input)
		return err
	})
	return output, err
}
