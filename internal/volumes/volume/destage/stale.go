package destage

import (
	"context"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// MarkOwnStaleTimestamps makes a volume refuse the instants that timestamps of this node may misorder. It must precede their publish.
func (s *Service) MarkOwnStaleTimestamps(ctx context.Context, volumeID id.Volume, timestamps clock.Interval) error {
	ranges, err := s.config.Retention.FindOwnStaleTimes(ctx, timestamps)
	if err != nil {
		return err
	}
	return s.markAmbiguousTimes(ctx, volumeID, ranges)
}

// markRecoveredTimestamps is MarkOwnStaleTimestamps for the timestamps of an earlier writer of volume.
// They follow confirmedTime, which is its PublishedTime or its ConfirmedTimestamp.
func (s *Service) markRecoveredTimestamps(ctx context.Context, volume catalog.Volume, confirmedTime clock.Timestamp, timestamps clock.Interval) error {
	ranges, err := s.config.Retention.FindStaleTimes(ctx, getFollowedTime(volume, confirmedTime), timestamps)
	if err != nil {
		return err
	}
	for _, segment := range volume.Segments {
		for _, pause := range segment.StaleTimes {
			if pause.Overlaps(timestamps) {
				ranges = append(ranges, clock.Interval{Earliest: max(pause.Earliest, timestamps.Earliest), Latest: pause.Latest})
			}
		}
	}
	return s.markAmbiguousTimes(ctx, volume.ID, ranges)
}

func (s *Service) markAmbiguousTimes(ctx context.Context, volumeID id.Volume, ranges []clock.Interval) error {
	if len(ranges) == 0 {
		return nil
	}
	var marked clock.Interval
	volume, err := s.config.Catalog.UpdateVolume(ctx, catalog.Volume{ID: volumeID}, func(volume *catalog.Volume) error {
		for _, instants := range ranges {
			marked = volume.AddAmbiguousTimes(instants)
		}
		return nil
	})
	if err == nil {
		s.config.Logger.Warn("cluster time stepped or the writer's clock stood still during writes, so a range of instants is not restorable",
			"volume", volume.Name, "from", marked.Earliest, "to", marked.Latest)
	}
	return err
}

// getFollowedTime returns an instant before which the volume's last writer had followed every step.
func getFollowedTime(volume catalog.Volume, confirmedTime clock.Timestamp) clock.Timestamp {
	for _, ambiguous := range volume.AmbiguousTimes {
		if ambiguous.Contains(confirmedTime) {
			// A recovery may have published the timestamp, and the step that its writer misses may precede the range.
			return 0
		}
	}
	return confirmedTime
}
