package api

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/volume"
)

func (s *volumeService) BeginFormat(ctx context.Context, request *varvev1.FormatRequest) (*varvev1.BeginFormatResponse, error) {
	attachment, err := parseAttachmentID(request.AttachmentId)
	if err != nil {
		return nil, err
	}
	isAllowed, err := s.Volumes.BeginFormat(ctx, request.Name, attachment)
	return &varvev1.BeginFormatResponse{Allowed: isAllowed}, err
}

func (s *volumeService) FinishFormat(ctx context.Context, request *varvev1.FormatRequest) (*emptypb.Empty, error) {
	attachment, err := parseAttachmentID(request.AttachmentId)
	if err != nil {
		return nil, err
	}
	return &emptypb.Empty{}, s.Volumes.FinishFormat(ctx, request.Name, attachment)
}

func parseAttachmentID(text string) (id.Attachment, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: attachment_id %.40q is not the id of an attachment", volume.ErrInvalidArgument, text)
	}
	return id.Attachment(value), nil
}
