package api

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func (s *snapshotService) SetSchedule(ctx context.Context, request *varvev1.Schedule) (*varvev1.Schedule, error) {
	schedule, err := s.Volumes.SetSchedule(ctx, volume.Schedule{
		Name: request.Name, Selector: request.Selector, Interval: request.Interval.AsDuration(), Offset: request.Offset.AsDuration(),
		KeepCount: int(request.KeepCount), KeepAge: request.KeepAge.AsDuration(),
	})
	if err != nil {
		return nil, err
	}
	return formatSchedule(schedule), nil
}

func (s *snapshotService) ListSchedules(ctx context.Context, _ *emptypb.Empty) (*varvev1.ListSchedulesResponse, error) {
	schedules, err := s.Volumes.ListSchedules(ctx)
	response := &varvev1.ListSchedulesResponse{}
	for _, schedule := range schedules {
		response.Schedules = append(response.Schedules, formatSchedule(schedule))
	}
	return response, err
}

func (s *snapshotService) DeleteSchedule(ctx context.Context, request *varvev1.DeleteScheduleRequest) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, s.Volumes.DeleteSchedule(ctx, request.Name)
}

func formatSchedule(schedule volume.Schedule) *varvev1.Schedule {
	return &varvev1.Schedule{
		Name: schedule.Name, Selector: schedule.Selector, Interval: durationpb.New(schedule.Interval), Offset: durationpb.New(schedule.Offset),
		KeepCount: uint32(schedule.KeepCount), KeepAge: durationpb.New(schedule.KeepAge),
		NextTime: FormatTimestamp(schedule.GetNextTime()), Failure: schedule.Failure,
	}
}
