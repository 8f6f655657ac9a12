package gc

import (
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const reportPollInterval = 5 * time.Second

// handleSweep deletes this node's garbage. The coordinator names the session
// only if it has acknowledged the marks of every shard.
func (p *participant) handleSweep(ctx context.Context, _ id.Node, identifier sessionID) (sweepResponse, error) {
	s, err := p.findSession(identifier)
	if err != nil {
		return sweepResponse{}, err
	}
	key := 0
	if s.sweepsOnce {
		key = 1
	}
	return s.sweepJobs.runJob(ctx, s, key, func(ctx context.Context) (sweepResponse, error) { return p.sweepStore(ctx, s) })
}

func (p *participant) sweepStore(ctx context.Context, s *session) (response sweepResponse, err error) {
	if !s.hasSwept.Swap(true) {
		go p.closeSessionAfterCycle(s)
	}
	if !s.sweepsOnce && p.config.WaitForCopies != nil {
		if err := p.config.WaitForCopies(ctx); err != nil {
			return response, fmt.Errorf("wait for the copies of repair: %w", err)
		}
	}
	recovery := p.config.Store.GetRecovery()

	table, below := s.table, s.sweepLimit
	if defect.IsEnabled(defect.SweepNewPartitions) {
		table = p.config.Tables.GetTable()
	}
	if defect.IsEnabled(defect.SweepCurrentGeneration) {
		below++
	}
	hasMarks := make([]bool, table.GetPartitionCount())
	for _, partition := range table.ListPartitions(p.config.Self) {
		hasMarks[partition] = true
	}
	census := &response.Census
	response.Garbage = map[id.Partition]blockstore.Summary{}
	err = s.marks.readAll(func(marks *markCursor) (err error) {
		response.Range = new(s.marks.hashRange)
		census.Deleted, err = p.config.Store.Sweep(ctx, *response.Range, below, func(entry blockstore.Entry) (bool, error) {
			found, isMarked, err := marks.findMark(entry.Hash)
			switch {
			case isMarked && found.isLive():
				census.Live.AddEntry(entry)
			case isMarked:
				census.History.AddEntry(entry)
			case entry.Stamp >= below || !hasMarks[table.GetPartition(entry.Hash)]:
				census.Recent.AddEntry(entry)
				response.MayKeepGarbage = response.MayKeepGarbage || entry.Stamp < below || entry.Stamp == recovery.MinimumStamp
			default:
				addGarbage(response.Garbage, table.GetPartition(entry.Hash), blockstore.SummarizeEntry(entry))
				return false, err
			}
			return true, err
		})
		return err
	})
	p.metrics.deletedBlocks.Add(float64(census.Deleted.BlockCount))
	if err != nil {
		return sweepResponse{}, fmt.Errorf("sweep: %w", err)
	}
	response.MayKeepGarbage = s.hasDropped.Swap(false) || response.MayKeepGarbage
	p.lastSweep.Store(&sweepOrigin{s.generation, recovery})
	// Garbage that a crash brings back makes repair scan its partitions. An erasure writes its own checkpoint, and a nearly full store keeps its space.
	if census.Deleted.BlockCount > 0 && s.sweepsOnce && !p.config.Store.GetSpace().NearlyFull {
		if err := p.config.Store.SyncDeletions(ctx); err != nil {
			p.config.Logger.Warn("a crash would undo the last deletions of the sweep", "error", err)
		}
	}
	if *response.Range == blockstore.AllHashes {
		p.metrics.liveBytes.Set(float64(census.Live.StoredBytes))
		p.metrics.historyBytes.Set(float64(census.History.StoredBytes))
	}
	p.metrics.lastSweepTime.SetToCurrentTime()
	return response, nil
}

func addGarbage(garbage map[id.Partition]blockstore.Summary, partition id.Partition, added blockstore.Summary) {
	added.Add(garbage[partition])
	garbage[partition] = added
}

// closeSessionAfterCycle ends s even if the coordinator cannot reach this node. Scrubs wait for a session that has swept.
func (p *participant) closeSessionAfterCycle(s *session) {
	for retry.Sleep(s.lifetime, reportPollInterval) == nil {
		if report, err := GetLastReport(s.lifetime, p.config.Catalog); err == nil && report.Generation >= s.generation {
			p.closeSession(s)
		}
	}
}
