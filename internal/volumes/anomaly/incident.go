package anomaly

import (
	"cmp"

	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
)

// Incident is an interval whose writes differ from the earlier ones. varvev1.Finding documents its fields.
type Incident struct {
	Kind                                    Kind
	Start, End                              clock.Timestamp
	WrittenBytes                            uint64
	IncompressibleShare, OverwrittenShare   float64
	RestoreTime, FallbackTime, RevertedTime clock.Timestamp
}

func (reader seriesReader) newIncident(r run, firstChange, earliestTime clock.Timestamp) Incident {
	minTime := earliestTime
	if r.restoreCount > 0 { // The instants just before a restore have the state that it discarded.
		minTime = reader.restores[r.restoreCount-1].time
	}
	// The run may have begun among the writes that an expiry has removed.
	restoreTime := reader.findInstantBeforeExpiries(max(firstChange-1, minTime), maxRunGap)
	if restoreTime < earliestTime {
		restoreTime = reader.findInstantAfterExpiries(max(firstChange-1, minTime))
	}
	incident := Incident{
		Kind: r.kind, Start: r.start, End: r.end, WrittenBytes: uint64(r.WrittenBytes),
		IncompressibleShare: r.getIncompressibleShare(), OverwrittenShare: r.getOverwrittenShare(),
		RestoreTime: restoreTime, RevertedTime: reader.findRevertingRestore(r),
	}
	if fallbackTime := reader.findInstantBeforeExpiries(incident.RestoreTime.Add(-writebackDelay), 0); fallbackTime > minTime {
		incident.FallbackTime = fallbackTime
	}
	return incident
}

// IsExpired reports whether an instant that the incident offers precedes earliestTime.
func (i Incident) IsExpired(earliestTime clock.Timestamp) bool {
	return cmp.Or(i.FallbackTime, i.RestoreTime) < earliestTime
}

// FormatMessage returns the incident of volume as an API message.
func (i Incident) FormatMessage(volume string) *varvev1.Finding {
	message := &varvev1.Finding{
		Volume: volume, Kind: string(i.Kind), StartTime: timestamppb.New(i.Start.Time()), EndTime: timestamppb.New(i.End.Time()),
		WrittenBytes: i.WrittenBytes, IncompressibleShare: i.IncompressibleShare, OverwrittenShare: i.OverwrittenShare,
		RestoreTime: timestamppb.New(i.RestoreTime.Time()),
	}
	if i.FallbackTime != 0 {
		message.FallbackTime = timestamppb.New(i.FallbackTime.Time())
	}
	if i.RevertedTime != 0 {
		message.RevertedTime = timestamppb.New(i.RevertedTime.Time())
	}
	return message
}
