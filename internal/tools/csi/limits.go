package csi

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
)

const (
	maxWritesParameter     = "maxWritesPerSecond"
	maxWriteBytesParameter = "maxWriteBytesPerSecond"
)

// writeLimits has the limits that parameters name. A nil one stays as it is.
type writeLimits struct{ writesPerSecond, bytesPerSecond *uint64 }

func (l *writeLimits) applyParameters(parameters map[string]string) error {
	parseLimit := func(key string, target **uint64, parse func(string) (uint64, error)) error {
		text, isSet := parameters[key]
		if !isSet {
			return nil
		}
		limit, err := parse(text)
		if err != nil {
			return status.Errorf(codes.InvalidArgument, "parameter %s: %v", key, err)
		}
		*target = &limit
		return nil
	}
	parseCount := func(text string) (uint64, error) { return strconv.ParseUint(strings.TrimSpace(text), 10, 64) }
	return cmp.Or(parseLimit(maxWritesParameter, &l.writesPerSecond, parseCount), parseLimit(maxWriteBytesParameter, &l.bytesPerSecond, units.ParseBytes))
}

// applyMutableParameters takes those of a VolumeAttributesClass.
func (l *writeLimits) applyMutableParameters(parameters map[string]string) error {
	return cmp.Or(rejectUnknownParameters(parameters, maxWritesParameter, maxWriteBytesParameter), l.applyParameters(parameters))
}

func (s *controllerService) ControllerModifyVolume(ctx context.Context, request *spec.ControllerModifyVolumeRequest) (*spec.ControllerModifyVolumeResponse, error) {
	var limits writeLimits
	if err := cmp.Or(requireField("volume_id", request.VolumeId), limits.applyMutableParameters(request.MutableParameters)); err != nil {
		return nil, err
	}
	volume, err := s.getVolume(ctx, request.VolumeId)
	if err == nil {
		err = s.setLimits(ctx, volume, limits)
	}
	return &spec.ControllerModifyVolumeResponse{}, err
}

func (s *controllerService) setLimits(ctx context.Context, volume *varvev1.Volume, limits writeLimits) (err error) {
	if limits != (writeLimits{}) {
		_, err = s.Cluster.SetWriteLimits(ctx, &varvev1.SetWriteLimitsRequest{
			Name: volume.Name, MaxWritesPerSecond: limits.writesPerSecond, MaxWriteBytesPerSecond: limits.bytesPerSecond,
		})
	}
	return err
}

// setInitialLimits fails with a code that is not final, as createStandby does.
func (s *controllerService) setInitialLimits(ctx context.Context, volume *varvev1.Volume, limits writeLimits) error {
	if err := s.setLimits(ctx, volume, limits); err != nil {
		return status.Errorf(codes.Unavailable, "set the write limits of volume %q: %s", volume.Name, status.Convert(err).Message())
	}
	return nil
}
