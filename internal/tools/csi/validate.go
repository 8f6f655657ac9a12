package csi

import (
	"cmp"
	"math"
	"path/filepath"
	"slices"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
)

const (
	defaultSizeBytes = 1 << 30

	retentionParameter      = "retention"
	sectorSizeParameter     = "sectorSize"
	standbyClusterParameter = "standbyCluster"
	// The sidecars add parameters with this prefix.
	sidecarPrefix      = "csi.storage.k8s.io/"
	namespaceParameter = sidecarPrefix + "pvc/namespace"
	claimParameter     = sidecarPrefix + "pvc/name"
)

var supportedAccessModes = []spec.VolumeCapability_AccessMode_Mode{
	spec.VolumeCapability_AccessMode_SINGLE_NODE_WRITER,
	spec.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY,
	spec.VolumeCapability_AccessMode_SINGLE_NODE_SINGLE_WRITER,
	spec.VolumeCapability_AccessMode_SINGLE_NODE_MULTI_WRITER,
}

func requireField[Value comparable](name string, value Value) error {
	var zero Value
	if value == zero {
		return status.Errorf(codes.InvalidArgument, "%s is required", name)
	}
	return nil
}

func requireAbsolutePath(name, path string) error {
	if !filepath.IsAbs(path) {
		return status.Errorf(codes.InvalidArgument, "%s %q is not an absolute path", name, path)
	}
	return nil
}

// parseCapability returns the file system of capability, which is rawBlock for block access.
// The specification prescribes a different unsupportedCode for each method.
func (d *driver) parseCapability(capability *spec.VolumeCapability, unsupportedCode codes.Code) (Filesystem, error) {
	mode := capability.GetAccessMode().GetMode()
	switch {
	case capability.GetAccessType() == nil || mode == spec.VolumeCapability_AccessMode_UNKNOWN:
		return "", status.Error(codes.InvalidArgument, "a volume capability with access_type and access_mode is required")
	case !slices.Contains(supportedAccessModes, mode):
		return "", status.Errorf(unsupportedCode, "access mode %s is not supported; use ReadWriteOnce or ReadWriteOncePod", mode)
	case capability.GetBlock() != nil && mode == spec.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY:
		return "", status.Errorf(unsupportedCode, "access mode %s is not supported for a raw block volume", mode)
	case capability.GetBlock() != nil:
		return rawBlock, nil
	}
	filesystem, err := ParseFilesystem(cmp.Or(capability.GetMount().GetFsType(), string(d.DefaultFilesystem)))
	if err != nil {
		return "", status.Error(unsupportedCode, err.Error())
	}
	return filesystem, nil
}

// checkOptionalCapability validates the volume_capability of an expansion, which may be nil.
func (d *driver) checkOptionalCapability(capability *spec.VolumeCapability) (err error) {
	if capability != nil {
		_, err = d.parseCapability(capability, codes.InvalidArgument)
	}
	return err
}

// volumeParameters are the parsed parameters of CreateVolume. Each field may be unset.
type volumeParameters struct {
	retention        *durationpb.Duration
	sectorSize       block.SectorSize
	namespace, claim string
	standbyCluster   string
}

func parseVolumeParameters(parameters map[string]string) (volumeParameters, error) {
	parsed := volumeParameters{namespace: parameters[namespaceParameter], claim: parameters[claimParameter]}
	if text, isSet := parameters[retentionParameter]; isSet {
		retention, err := units.ParseRetention(text)
		if err != nil {
			return parsed, status.Errorf(codes.InvalidArgument, "parameter %s: %v", retentionParameter, err)
		}
		parsed.retention = durationpb.New(retention)
	}
	if text, isSet := parameters[sectorSizeParameter]; isSet {
		var err error
		if parsed.sectorSize, err = units.ParseSectorSize(text); err != nil {
			return parsed, status.Errorf(codes.InvalidArgument, "parameter %s: %v", sectorSizeParameter, err)
		}
	}
	if text, isSet := parameters[standbyClusterParameter]; isSet {
		if err := id.ValidateName(text); err != nil {
			return parsed, status.Errorf(codes.InvalidArgument, "parameter %s: %v", standbyClusterParameter, err)
		}
		parsed.standbyCluster = text
	}
	return parsed, rejectUnknownParameters(parameters, retentionParameter, sectorSizeParameter, standbyClusterParameter, maxWritesParameter, maxWriteBytesParameter)
}

func rejectUnknownParameters(parameters map[string]string, knownKeys ...string) error {
	for key := range parameters {
		if !slices.Contains(knownKeys, key) && !strings.HasPrefix(key, sidecarPrefix) {
			return status.Errorf(codes.InvalidArgument, "parameter %q is not one of %q and lacks the prefix %s", key, knownKeys, sidecarPrefix)
		}
	}
	return nil
}

// selectSize returns the smallest size in capacity that is whole blocks and at least minBytes.
// Without required_bytes it aims for preferredBytes.
func selectSize(capacity *spec.CapacityRange, minBytes, preferredBytes uint64) (uint64, error) {
	if capacity.GetRequiredBytes() < 0 || capacity.GetLimitBytes() < 0 {
		return 0, status.Errorf(codes.InvalidArgument, "capacity_range {%v} has a negative field", capacity)
	}
	limitBytes := uint64(cmp.Or(capacity.GetLimitBytes(), math.MaxInt64)) / block.Size * block.Size
	sizeBytes := max(cmp.Or(uint64(capacity.GetRequiredBytes()), min(preferredBytes, limitBytes)), minBytes, 1)
	sizeBytes = (sizeBytes + block.Size - 1) / block.Size * block.Size
	if sizeBytes > limitBytes {
		return 0, status.Errorf(codes.OutOfRange, "the smallest possible size is %d bytes, which exceeds capacity_range {%v}", sizeBytes, capacity)
	}
	return sizeBytes, nil
}

func isInRange(sizeBytes uint64, capacity *spec.CapacityRange) bool {
	return int64(sizeBytes) >= capacity.GetRequiredBytes() && int64(sizeBytes) <= cmp.Or(capacity.GetLimitBytes(), math.MaxInt64)
}
