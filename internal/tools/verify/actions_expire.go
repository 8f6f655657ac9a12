package verify

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// expiryRefusals are the codes for a bound outside the history, too many ranges, and a credential other than an administrator's.
var expiryRefusals = []codes.Code{codes.OutOfRange, codes.InvalidArgument, codes.PermissionDenied}

// expireRange drops a range that spans a few actions, so that most of the history remains to be checked. It then reads a past state.
func (d *volumeDriver) expireRange(ctx context.Context) error {
	to := d.selectInstant()
	from := max(d.knownSince, to.add(-time.Duration(d.random.ExpFloat64()*2*float64(d.config.ActionInterval))))
	if from >= to || d.standby != nil && d.standby.expiryCount == maxGuardingExpiryCount {
		return nil
	}
	if d.standby != nil {
		d.standby.expiryCount++
	}
	d.boundaryInstants = []Time{from, from + 1, to - 1, to}
	request := &varvev1.ExpireHistoryRequest{
		Name: d.name, Range: &varvev1.TimeRange{From: convertInstant(Request{Instant: from}), To: convertInstant(Request{Instant: to})},
	}
	err := d.repeatStep(ctx, KindExpire, func(ctx context.Context) error {
		_, err := callOnce(ctx, d, Request{Kind: KindExpire, From: from, To: to}, d.cluster.Client.ExpireHistory, request)
		if slices.Contains(expiryRefusals, status.Code(err)) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return d.readView(ctx)
}
