package api

import (
	"context"
	"slices"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

type findingService struct {
	varvev1.UnimplementedFindingServiceServer
	Config
	pager paging.Pager[catalog.Volume]
}

func (s *findingService) ListFindings(ctx context.Context, request *varvev1.ListFindingsRequest) (*varvev1.ListFindingsResponse, error) {
	selector, err := labels.ParseSelector(request.Selector)
	if err != nil {
		return nil, err
	}
	page, nextToken, err := s.pager.GetPage(request.PageToken, pageSize, func(record catalog.Volume) string { return record.Name }, func() ([]catalog.Volume, error) {
		volumes, err := s.Catalog.ListVolumes(ctx)
		return slices.DeleteFunc(volumes, func(record catalog.Volume) bool { return record.DeletedAt != 0 || !selector.Matches(record.Labels) }), err
	})
	if err != nil {
		return nil, err
	}
	response := &varvev1.ListFindingsResponse{VolumeCount: uint64(len(page)), Errors: map[string]string{}, NextPageToken: nextToken}
	results := s.Findings.ListResults(ctx, page)
	for _, record := range page {
		result := results[record.ID]
		for _, incident := range result.Incidents {
			response.Findings = append(response.Findings, incident.FormatMessage(record.Name))
		}
		response.OmittedFindingCount += uint64(result.OmittedCount)
		if result.Failure != "" {
			response.Errors[record.Name] = result.Failure
		}
	}
	return response, nil
}
