package api

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
)

func (s *volumeService) BeginFormat(ctx context.Context, request *varvev1.FormatRequest) (*varvev1.BeginFormatResponse, error) {
	attachment, err := parseID[id.Attachment]("attachment_id", request.AttachmentId)
	if err != nil {
		return nil, err
	}
	isAllowed, err := s.Volumes.BeginFormat(ctx, request.Name, attachment)
	return &varvev1.BeginFormatResponse{Allowed: isAllowed}, err
}

func (s *volumeService) FinishFormat(ctx context.Context, request *varvev1.FormatRequest) (*emptypb.Empty, error) {
	attachment, err := parseID[id.Attachment]("attachment_id", request.AttachmentId)
	if err != nil {
		return nil, err
	}
	return &emptypb.Empty{}, s.Volumes.FinishFormat(ctx, request.Name, attachment)
}
