package api

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const rangesPerPage = 100_000

func (s *volumeService) MapOffset(ctx context.Context, request *varvev1.MapOffsetRequest) (*varvev1.MapOffsetResponse, error) {
	mapping, err := s.Volumes.Map(ctx, request.Name, block.Offset(request.Offset), parseInstant(request.At))
	if err != nil {
		return nil, err
	}
	return &varvev1.MapOffsetResponse{Hash: mapping.Hash.String(), Time: FormatTimestamp(mapping.Time)}, nil
}

func (s *volumeService) GetHistory(ctx context.Context, request *varvev1.GetHistoryRequest) (*varvev1.History, error) {
	history, err := s.Volumes.ReadHistory(ctx, volume.HistoryRequest{
		Name: request.Name, From: parseTimestamp(request.From), To: parseTimestamp(request.To), Bucket: request.Step.AsDuration(),
	})
	if err != nil {
		return nil, err
	}
	return formatHistory(history), nil
}

func formatHistory(history volume.History) *varvev1.History {
	response := &varvev1.History{
		From: FormatTimestamp(history.From), To: FormatTimestamp(history.To), Step: durationpb.New(history.Bucket),
		OmittedEventCount: uint64(history.OmittedEventCount),
	}
	for _, bucket := range history.Buckets {
		response.Buckets = append(response.Buckets, &varvev1.HistoryBucket{
			StartTime: FormatTimestamp(bucket.Start), WriteCount: bucket.WriteCount, WrittenBytes: bucket.WrittenBytes,
			StoredBytes: bucket.StoredBytes, ZeroedBytes: bucket.ZeroedBytes, OverwrittenShare: bucket.OverwrittenShare,
			IncompressibleBytes: bucket.IncompressibleBytes,
		})
	}
	for _, event := range history.Events {
		response.Events = append(response.Events, &varvev1.HistoryEvent{
			Time: FormatTimestamp(event.Time), Kind: string(event.Kind), Detail: event.Detail,
		})
	}
	return response
}

func (s *volumeService) DiffVolume(ctx context.Context, request *varvev1.DiffVolumeRequest) (*varvev1.DiffVolumeResponse, error) {
	response := &varvev1.DiffVolumeResponse{}
	err := s.Volumes.Diff(ctx, request.Name, parseInstant(request.From), parseInstant(request.To), block.Offset(request.StartOffset), func(changed volume.Range) bool {
		offset := uint64(changed.Offset)
		if len(response.Ranges) == rangesPerPage {
			response.NextOffset = &offset
			return false
		}
		response.Ranges = append(response.Ranges, &varvev1.ByteRange{Offset: offset, Length: changed.Length})
		return true
	})
	return response, err
}
