package api

import (
	"context"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func (s *volumeService) ListViews(ctx context.Context, request *varvev1.ListViewsRequest) (*varvev1.ListViewsResponse, error) {
	views, err := s.Volumes.ListViews(ctx, request.Volume)
	getKey := func(view volume.View) string { return view.VolumeName + " " + view.Time.String() + view.ID.String() }
	page, lastKey := paging.SelectPage(views, getKey, request.PageToken, pageSize)
	response := &varvev1.ListViewsResponse{NextPageToken: lastKey}
	for _, view := range page {
		response.Views = append(response.Views, &varvev1.View{
			Id: view.ID.String(), Volume: view.VolumeName, Node: string(view.Node), ViewTime: FormatTimestamp(view.Time), HasDevice: view.HasDevice,
		})
	}
	return response, err
}
