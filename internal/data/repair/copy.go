package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// entriesPerCopy is the number of entries that are looked up and copied under one lock.
const entriesPerCopy = 10 * pool.MaxHashesPerGet

// extraCopySlotCount is the gets that a node runs in addition to one per partition. In a large
// cluster a node repairs a single partition, whose rate would otherwise be bound by latency.
const extraCopySlotCount = 4

var errSourceUnavailable = errors.New("the source is down or has restarted, or its block store is unavailable")

// copySource is a holder that has listed entries of a partition under a table.
type copySource struct {
	node      id.Node
	version   id.TableVersion
	partition id.Partition
	flow      *scheduling.Flow
	// isBusy limits an idle node to the rate of a busy one, to protect the foreground requests of the source.
	isBusy bool
	// isFill makes the rate apply to each source, instead of to their sum. copyBatch sets it.
	isFill bool
}

// detectFill reports whether most blocks of this node came from its repairs, as after a join or a start with empty disks.
// All other nodes then send to this one, whereas they share the copies of a lost node.
func (s *Service) detectFill() bool {
	stored, err := s.config.Store.Summarize(blockstore.AllHashes)
	isFilling := err == nil && 2*s.copiedBlockCount.Load() >= stored.Count
	s.isFilling.Store(isFilling)
	return isFilling
}

// copyEntries durably gives this node each entry, with at least its stamp. It
// returns the number of blocks that are missing here and that source no longer has.
func (s *Service) copyEntries(ctx context.Context, source copySource, entries []stampedHash) (unavailableCount int, err error) {
	for batch := range slices.Chunk(entries, entriesPerCopy) {
		count, err := s.copyBatch(ctx, source, batch)
		if err != nil {
			return 0, fmt.Errorf("copy blocks from node %s to node %s: %w", source.node, s.self, err)
		}
		unavailableCount += count
	}
	return unavailableCount, nil
}

func (s *Service) copyBatch(ctx context.Context, source copySource, entries []stampedHash) (unavailableCount int, err error) {
	source.isFill = s.detectFill()
	lookups := source
	lookups.isBusy = false // Only this node makes them.
	if err := s.throttle.waitForCopy(ctx, lookups, uint64(len(entries))*lookupCost); err != nil {
		return 0, err
	}
	// A source whose disk has stalled must not keep the lock from the holders that work.
	if member, _ := s.config.Members.GetSnapshot().GetNode(source.node); member.IsStoreUp() {
		var cancel context.CancelCauseFunc
		ctx, cancel = membership.BindToNode(ctx, s.config.Members, source.node, membership.Node.IsStoreUp, errSourceUnavailable)
		defer cancel(nil)
		defer func() {
			if err != nil && ctx.Err() != nil {
				err = context.Cause(ctx)
			}
		}()
		lock := s.copyLocks[source.partition%copyLockCount]
		if err := lock.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer lock.Release(1)
	}
	missing, err := s.raiseStamps(ctx, source, entries)
	if err != nil || len(missing) == 0 {
		return 0, err
	}
	stamps := make(map[block.Hash]id.Generation, len(entries))
	for _, entry := range entries {
		stamps[entry.Hash] = entry.Stamp
	}
	return s.copyConcurrently(ctx, source, missing, stamps)
}

// copyConcurrently uses one worker, and as many more as s.extraCopySlots has free.
func (s *Service) copyConcurrently(
	ctx context.Context, source copySource, missing []block.Hash, stamps map[block.Hash]id.Generation,
) (unavailableCount int, err error) {
	chunks := slices.Collect(slices.Chunk(missing, pool.MaxHashesPerGet))
	workerCount := 1
	for workerCount < len(chunks) && s.extraCopySlots.TryAcquire(1) {
		workerCount++
	}
	defer s.extraCopySlots.Release(int64(workerCount - 1))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	var copiedCount atomic.Int64
	for _, hashes := range chunks {
		workers.Go(func() error {
			count, err := s.copyBlocks(ctx, source, hashes, stamps)
			copiedCount.Add(int64(count))
			return err
		})
	}
	err = workers.Wait()
	return len(missing) - int(copiedCount.Load()), err
}

// raiseStamps applies the stamps of the entries that this node has, and returns the others.
func (s *Service) raiseStamps(ctx context.Context, source copySource, entries []stampedHash) (missing []block.Hash, err error) {
	var outdated []blockstore.Entry
	for _, entry := range entries {
		switch stored, err := s.config.Store.GetEntry(entry.Hash); {
		case errors.Is(err, blockstore.ErrNotFound), err == nil && s.config.Store.IsUnreadable(entry.Hash):
			missing = append(missing, entry.Hash)
		case err != nil:
			return nil, err
		case stored.Stamp < entry.Stamp:
			outdated = append(outdated, entry.toEntry())
		}
	}
	if len(outdated) == 0 {
		return missing, nil
	}
	// The store reads each copy before it raises its stamp.
	if err := s.throttle.waitForBytes(ctx, source.flow, uint64(len(outdated))*block.Size); err != nil {
		return nil, err
	}
	err = s.config.Server.RunUnderTable(ctx, source.node, source.version, func(*placement.Table) error {
		discarded, err := s.config.Store.RaiseStamps(ctx, outdated)
		missing = append(missing, discarded...)
		return err
	})
	return missing, err
}

func (s *Service) copyBlocks(
	ctx context.Context, source copySource, hashes []block.Hash, stamps map[block.Hash]id.Generation,
) (copiedCount int, err error) {
	if err := s.checkSpace(source.partition); err != nil {
		return 0, err
	}
	if err := s.checkReachable(ctx, source.node); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	copiedCount, size, err := s.transferBlocks(ctx, source, hashes, stamps)
	if err != nil {
		return 0, err
	}
	s.copiedBlockCount.Add(uint64(copiedCount))
	s.copiedBytes.Add(size)
	return copiedCount, s.throttle.waitForCopy(ctx, source, size)
}

func (s *Service) transferBlocks(
	ctx context.Context, source copySource, hashes []block.Hash, stamps map[block.Hash]id.Generation,
) (copiedCount int, size uint64, err error) {
	done := make(chan struct{})
	s.runningCopies.Store(done, nil)
	defer close(done)
	defer s.runningCopies.Delete(done)
	copies, err := s.config.Client.ReadCopies(ctx, source.node, hashes)
	if err != nil {
		return 0, 0, err
	}
	stamped := make([]blockstore.StampedBlock, len(copies))
	for index, received := range copies {
		stamped[index] = blockstore.StampedBlock{Block: received, Stamp: stamps[received.Hash]}
		size += uint64(len(received.Encoded))
	}
	return len(copies), size, s.config.Server.RunUnderTable(ctx, source.node, source.version, func(*placement.Table) error {
		return s.config.Store.PutStamped(ctx, stamped, blockstore.PutOptions{})
	})
}

// WaitForCopies returns once the blocks that this node had begun to fetch from other holders are stored or given up.
func (s *Service) WaitForCopies(ctx context.Context) error {
	for done := range s.runningCopies.Range {
		if err := notify.Wait(ctx, done.(chan struct{})); err != nil {
			return err
		}
	}
	return nil
}
