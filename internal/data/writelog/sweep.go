package writelog

import (
	"context"
	"errors"
	"sync"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// emptySegmentSweeps is the number of sweeps between catalog reads for a segment with no stored or damaged record.
const emptySegmentSweeps = 180

// Run frees the segments for which no writer sends trim or drop requests, and stores
// this machine's pauses, until ctx ends. It then returns nil.
func (s *Server) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.sweepAfterRestores(ctx) })
	tasks.Go(func() { s.pauses.runRecorder(ctx) })
	var unchangedSweeps map[logstore.SegmentInfo]int
	for {
		previous := unchangedSweeps
		unchangedSweeps = make(map[logstore.SegmentInfo]int, len(previous))
		for _, info := range s.store.ListSegments() {
			count := previous[info] + 1
			unchangedSweeps[info] = count
			needsTrim := info.Oldest != 0 || info.IsDamaged // The cluster is unhealthy until the damaged records are trimmed.
			if (needsTrim && (count > 1 || previous == nil)) || count%emptySegmentSweeps == 0 {
				err := s.sweepSegment(ctx, info)
				if err != nil && ctx.Err() == nil {
					s.config.Logger.Warn("cannot sweep log segment", "volume", info.Volume, "segment", info.ID, "error", err)
				}
			}
		}
		if retry.Sleep(ctx, s.config.SweepInterval) != nil {
			return nil
		}
	}
}

// sweepSegment trims or drops a segment as the catalog permits.
//
// A segment that was used before this catalog read had been listed, so its absence
// is final. An unused one may still be listed later. Dropping it is safe while it
// remains unused: this member then acts as sealed.
func (s *Server) sweepSegment(ctx context.Context, info logstore.SegmentInfo) error {
	volume, err := s.config.Catalog.GetVolume(ctx, info.Volume)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return err
	}
	for _, segment := range volume.Segments {
		if segment.ID == info.ID {
			s.store.Trim(info.ID, volume.PublishedSequence)
			return nil
		}
	}
	s.store.DropSegment(info)
	return nil
}
