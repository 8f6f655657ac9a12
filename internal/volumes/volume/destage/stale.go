package destage

import (
	"context"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// MarkStaleStamps makes a volume refuse the instants that stamps may misorder, because the node that
// took them may have missed a step of cluster time after since. It must precede their publish.
func (s *Service) MarkStaleStamps(ctx context.Context, volumeID id.Volume, since clock.Timestamp, stamps clock.Interval) error {
	ranges, err := s.config.Retention.FindStaleTimes(ctx, since, stamps)
	if err != nil || len(ranges) == 0 {
		return err
	}
	var marked clock.Interval
	volume, err := s.config.Catalog.UpdateVolume(ctx, catalog.Volume{ID: volumeID}, func(volume *catalog.Volume) error {
		for _, instants := range ranges {
			marked = volume.AddAmbiguousTimes(instants)
		}
		return nil
	})
	if err == nil {
		s.config.Logger.Warn("cluster time stepped during writes, so a range of instants is not restorable",
			"volume", volume.Name, "from", marked.Earliest, "to", marked.Latest)
	}
	return err
}

// getConfirmedTime returns an instant before which the volume's last writer had followed every step.
func getConfirmedTime(volume catalog.Volume) clock.Timestamp {
	for _, ambiguous := range volume.AmbiguousTimes {
		if ambiguous.Contains(volume.PublishedTime) {
			// A recovery may have published the stamp, and the step that its writer misses may precede the range.
			return 0
		}
	}
	return volume.PublishedTime
}
