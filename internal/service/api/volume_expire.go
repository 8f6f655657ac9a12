package api

import (
	"context"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func (s *volumeService) ExpireHistory(ctx context.Context, request *varvev1.ExpireHistoryRequest) (*varvev1.Volume, error) {
	from, to := parseInstant(request.Range.GetFrom()), parseInstant(request.Range.GetTo())
	expiry := catalog.VolumeExpiry{
		Times: clock.OpenInterval{From: from.Time, To: to.Time}, FromAge: from.Age, ToAge: to.Age, SelectionHash: request.Range.GetSelectionHash(),
	}
	return formatVolumeResult(s.Volumes.Expire(ctx, volume.ExpireRequest{Name: request.Name, Expiry: expiry, DryRun: request.DryRun}))
}

func formatExpiry(expiry *catalog.VolumeExpiry) *varvev1.TimeRange {
	if expiry == nil {
		return nil
	}
	times := &varvev1.TimeRange{
		From: formatInstant(volume.Instant{Time: expiry.Times.From, Age: expiry.FromAge}),
		To:   formatInstant(volume.Instant{Time: expiry.Times.To, Age: expiry.ToAge}),
	}
	if expiry.SelectionHash != 0 {
		times.SelectionHash = new(expiry.SelectionHash)
	}
	return times
}

func formatExpiredRanges(ranges []clock.OpenInterval) (formatted []*varvev1.TimeRange) {
	for _, times := range ranges {
		formatted = append(formatted, formatExpiry(&catalog.VolumeExpiry{Times: times}))
	}
	return formatted
}
