package repair

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/retry"
)

const (
	// A node that serves requests raises its serial once per serialIntervalPerNode times the node
	// count, so the catalog receives at most ten such writes per second.
	serialIntervalPerNode = 100 * time.Millisecond
	minSerialInterval     = 5 * time.Second
)

// raiseSerials keeps a rising number on this node's disks and in the catalog, written in that
// order. A disk whose number is below the catalog's is thus an older image, and counts as lost.
func (s *Service) raiseSerials(ctx context.Context) error {
	serial, err := s.diskLosses.recordStart(ctx, s.config.Store.ReadSerial())
	if err != nil {
		return err
	}
	for {
		serial++
		activityCount := s.countActivity()
		if err = s.config.Store.WriteSerial(serial); err == nil {
			_, err = s.config.Catalog.Transact(ctx, s.diskLosses.serials.PutRecord(string(s.self), serial))
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the serial of the block store was not raised", "error", err)
		}
		for isIdle := true; isIdle; isIdle = s.countActivity() == activityCount {
			interval := time.Duration(s.config.Members.GetSnapshot().CountNodes()) * serialIntervalPerNode
			if err := retry.Sleep(ctx, max(interval, minSerialInterval)); err != nil {
				return err
			}
		}
	}
}

// countActivity returns a number that rises after the store may have gained a block.
func (s *Service) countActivity() uint64 {
	return s.config.Server.CountPuts() + s.copiedBlockCount.Load()
}
