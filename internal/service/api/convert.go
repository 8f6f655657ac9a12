package api

import (
	"fmt"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const pageSize = 2000

// FormatTimestamp converts a timestamp for a response. Zero becomes an unset field.
func FormatTimestamp(timestamp clock.Timestamp) *timestamppb.Timestamp {
	if timestamp == 0 {
		return nil
	}
	return timestamppb.New(timestamp.Time())
}

// FormatNodes converts node names for a response.
func FormatNodes(nodes []id.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = string(node)
	}
	return names
}

// parseTimestamp returns zero, which means the present, only for an unset field.
// It saturates, so a time that a clock.Timestamp cannot hold is out of every range.
func parseTimestamp(timestamp *timestamppb.Timestamp) clock.Timestamp {
	if timestamp == nil {
		return 0
	}
	return max(clock.Timestamp(timestamp.AsTime().Sub(time.Unix(0, 0))), 1)
}

func parseInstant(instant *varvev1.Instant) volume.Instant {
	if instant.GetTime() == nil {
		return volume.Instant{Snapshot: instant.GetSnapshot()}
	}
	return volume.Instant{Time: parseTimestamp(instant.GetTime()), Age: instant.GetAge().AsDuration()}
}

func formatInstant(instant volume.Instant) *varvev1.Instant {
	switch {
	case instant.Snapshot != "":
		return &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: instant.Snapshot}}
	case instant.Time != 0:
		return &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: FormatTimestamp(instant.Time)}, Age: formatAge(instant.Age)}
	default:
		return nil
	}
}

func formatAge(age time.Duration) *durationpb.Duration {
	if age <= 0 {
		return nil
	}
	return durationpb.New(age)
}

// parseRetention returns zero, which means the default, only for an unset field.
func parseRetention(retention *durationpb.Duration) (time.Duration, error) {
	if retention != nil && retention.AsDuration() <= 0 {
		return 0, fmt.Errorf("%w: retention %s is not positive", volume.ErrInvalidArgument, retention.AsDuration())
	}
	return retention.AsDuration(), nil
}

// parsePrecondition must have isRequired for a request that fences a writer or replaces its data.
// A gRPC deadline is relative, so a node that was paused runs such a request after any delay.
func parsePrecondition(precondition *varvev1.Precondition, isRequired bool) (volume.Precondition, error) {
	if precondition == nil && isRequired {
		return volume.Precondition{}, fmt.Errorf("%w: precondition is required; send the id and epoch from GetVolume", volume.ErrInvalidArgument)
	}
	if precondition == nil {
		return volume.Precondition{}, nil
	}
	volumeID, err := parseID[id.Volume]("volume_id", precondition.VolumeId)
	return volume.Precondition{Volume: volumeID, Epoch: id.Epoch(precondition.Epoch)}, err
}

// parseID rejects zero, which would mean "none".
func parseID[ID id.Volume | id.Attachment | id.Move](fieldName, text string) (ID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || value == 0 {
		return 0, fmt.Errorf("%w: %s %.40q is not a non-zero hexadecimal ID", volume.ErrInvalidArgument, fieldName, text)
	}
	return ID(value), nil
}

func formatVolume(info volume.Info) *varvev1.Volume {
	var attachmentID *string
	if info.AttachmentID != nil {
		attachmentID = new(info.AttachmentID.String())
	}
	return &varvev1.Volume{
		Name: info.Name, Id: info.ID.String(), SizeBytes: info.SizeBytes, SectorSize: uint32(info.SectorSize),
		Retention: durationpb.New(info.Retention), Labels: info.Labels, Hold: info.Hold, Hydrated: info.Hydrated, HasMoved: info.HasMoved,
		AttachedNode: string(info.AttachedNode), Epoch: uint64(info.Epoch), DetachCount: &info.DetachCount, LogNodes: FormatNodes(info.LogNodes),
		MaxWritesPerSecond: info.WriteLimits.WritesPerSecond, MaxWriteBytesPerSecond: info.WriteLimits.BytesPerSecond,
		LiveBytes: info.Usage.LiveBytes, HistoryBytes: info.Usage.HistoryBytes, WrittenBytesPerSecond: info.Usage.WrittenBytesPerSecond,
		ExpiredRanges: formatExpiredRanges(info.ExpiredTimes), LastExpiry: formatExpiry(info.LastExpiry),
		SourceInstant: formatInstant(info.SourceInstant),
		CreatedTime:   FormatTimestamp(info.CreatedAt),
		EarliestTime:  FormatTimestamp(info.EarliestTime),
		DeletedTime:   FormatTimestamp(info.DeletedAt),
		AttachmentId:  attachmentID,
	}
}

func formatVolumeResult(info volume.Info, err error) (*varvev1.Volume, error) {
	if err != nil {
		return nil, err
	}
	return formatVolume(info), nil
}
