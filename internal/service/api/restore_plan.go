package api

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

type restorePlanService struct {
	varvev1.UnimplementedRestorePlanServiceServer
	Config
}

func (s *restorePlanService) BeginRestorePlan(ctx context.Context, request *varvev1.BeginRestorePlanRequest) (*varvev1.BeginRestorePlanResponse, error) {
	plan, isResumed, err := s.Volumes.BeginRestorePlan(ctx, parseRestorePlan(ctx, request))
	if err != nil || !isResumed {
		return &varvev1.BeginRestorePlanResponse{Plan: formatRestorePlan(plan)}, err
	}
	return s.describeResumedPlan(ctx, plan)
}

func parseRestorePlan(ctx context.Context, request *varvev1.BeginRestorePlanRequest) volume.RestorePlan {
	return volume.RestorePlan{
		Names: request.Names, Selector: request.Selector, To: parseTimestamp(request.To), Age: request.Age.AsDuration(),
		Role: string(getCaller(ctx).Role), MustResume: request.Resume,
	}
}

func (s *restorePlanService) describeResumedPlan(ctx context.Context, plan volume.RestorePlan) (*varvev1.BeginRestorePlanResponse, error) {
	response := &varvev1.BeginRestorePlanResponse{Plan: formatRestorePlan(plan), Resumed: true, UndoTimes: map[string]*timestamppb.Timestamp{}}
	undoTimes, err := s.Volumes.ListUndoTimes(ctx, plan)
	for name, undoTime := range undoTimes {
		response.UndoTimes[name] = FormatTimestamp(undoTime)
	}
	return response, err
}

func (s *restorePlanService) ListRestorePlans(ctx context.Context, request *varvev1.ListRestorePlansRequest) (*varvev1.ListRestorePlansResponse, error) {
	plans, err := s.Volumes.ListRestorePlans(ctx)
	response := &varvev1.ListRestorePlansResponse{}
	var isCompleted map[string]bool
	if err == nil && len(plans) > 0 {
		isCompleted, err = s.Volumes.FindCompletedPlans(ctx, plans)
	}
	for _, plan := range plans {
		message := formatRestorePlan(plan)
		message.Completed = isCompleted[plan.ID]
		response.Plans = append(response.Plans, message)
	}
	if err != nil || request.DryRun == nil {
		return response, err
	}
	plan, isFound, err := s.Volumes.FindRepeatedPlan(ctx, parseRestorePlan(ctx, request.DryRun))
	if err == nil && isFound {
		response.Resumption, err = s.describeResumedPlan(ctx, plan)
	}
	return response, err
}

func (s *restorePlanService) EndRestorePlan(ctx context.Context, request *varvev1.EndRestorePlanRequest) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, s.Volumes.EndRestorePlan(ctx, request.Id, id.Revision(request.Revision))
}

func formatRestorePlan(plan volume.RestorePlan) *varvev1.RestorePlan {
	return &varvev1.RestorePlan{
		Id: plan.ID, Names: plan.Names, To: FormatTimestamp(plan.To), StartedTime: FormatTimestamp(plan.StartedAt), Revision: int64(plan.Revision),
	}
}
