package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

var (
	errOwnerDown = errors.New("an owner is down")
	errBatchFull = errors.New("batch is full")
	// errCopiesKept is the result of a task with keepsCopies that has offered all of a non-empty partition.
	errCopiesKept = errors.New("the offered copies were not dropped")
)

// handOffPartition empties a partition that this node does not own. A put behind
// its cursor requests the work again.
func (s *Service) handOffPartition(ctx context.Context, current task) error {
	remaining := current.view.getRange(current.partition)
	var result error
	for hasMore := true; hasMore; current.isDegraded = false {
		latest := s.backlog.getView() // Cancels ctx if this node has become an owner.
		if err := errors.Join(ctx.Err(), s.requireTable(ctx, s.self, latest.table.Version)); err != nil {
			return err
		}
		offer := offerRequest{
			Version: latest.table.Version, Partition: current.partition,
			IsDegraded: current.isDegraded, IsBusy: !s.config.Scheduler.IsIdle(), MayDelegate: current.mayDelegate,
		}
		err := s.scanUnlessEmpty(current, remaining, func(entry blockstore.Entry) error {
			if len(offer.Entries) == entriesPerCopy {
				remaining.First = blockstore.GetPrefix(entry.Hash)
				return errBatchFull
			}
			offer.Entries = append(offer.Entries, stampedHash{Hash: entry.Hash, Stamp: entry.Stamp})
			return nil
		})
		if hasMore = errors.Is(err, errBatchFull); err != nil && !hasMore {
			return err
		}
		if len(offer.Entries) == 0 && !offer.IsDegraded {
			break
		}
		if err := s.sendOffer(ctx, latest.listHolders(current.partition)[:placement.OwnerCount], offer); errors.Is(err, errDelegated) {
			result = err
			continue
		} else if err != nil {
			return err
		}
		if current.keepsCopies && len(offer.Entries) > 0 {
			result = cmp.Or(result, errCopiesKept)
		} else if err := s.dropOffered(ctx, offer); err != nil {
			return err
		}
	}
	return result
}

// scanUnlessEmpty spares the index the scans of all other nodes' partitions after a start.
func (s *Service) scanUnlessEmpty(current task, remaining blockstore.HashRange, visit func(blockstore.Entry) error) error {
	if summary, err := s.config.Store.Summarize(current.view.getRange(current.partition)); err != nil || summary.Count == 0 {
		return err
	}
	return s.config.Store.ScanRecentFirst(remaining, visit)
}

// sendOffer returns nil if all owners have the entries, and errDelegated if the others have delegated them.
func (s *Service) sendOffer(ctx context.Context, owners []holder, offer offerRequest) error {
	if defect.IsEnabled(defect.HandOffToOneOwner) {
		owners = owners[:1]
	}
	if slices.ContainsFunc(owners, holder.isDown) {
		return errOwnerDown
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var calls errgroup.Group
	var isDelegated atomic.Bool
	for _, owner := range owners {
		calls.Go(func() error {
			if err := s.checkReachable(ctx, owner.name); err != nil {
				return err
			}
			response, err := callWhileStoreIsUp[offerResponse](ctx, s, owner.name, offerMethod, offer)
			if response.IsDelegated {
				isDelegated.Store(true)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil || !isDelegated.Load() {
		return err
	}
	return errDelegated
}

// dropOffered runs under the table of the offer. Under a newer one this node may
// be an owner, on whose copy another node has relied.
func (s *Service) dropOffered(ctx context.Context, offer offerRequest) error {
	limits := make([]blockstore.Entry, len(offer.Entries))
	for index, entry := range offer.Entries {
		limits[index] = entry.toEntry()
		if defect.IsEnabled(defect.DropDespiteNewerStamp) {
			limits[index].Stamp = math.MaxUint64
		}
	}
	return s.config.Server.RunUnderTable(ctx, s.self, offer.Version, func(*placement.Table) error {
		if s.config.ObserveDrop != nil {
			s.config.ObserveDrop(limits)
		}
		dropped, err := s.config.Store.DropIfStampAtMost(limits)
		s.droppedBlockCount.Add(dropped.BlockCount)
		return err
	})
}

func (s *Service) handleOffer(ctx context.Context, from id.Node, offer offerRequest) (offerResponse, error) {
	// The lookups must follow any drop that this node makes under an older table.
	if err := s.requireTable(ctx, from, offer.Version); err != nil {
		return offerResponse{}, err
	}
	if offer.IsDegraded {
		s.backlog.addLoss(s.backlog.getView().getRange(offer.Partition))
	}
	source := copySource{node: from, version: offer.Version, partition: offer.Partition, flow: s.throttle.repairFlow, isBusy: offer.IsBusy}
	copied, err := s.copyOrDelegate(ctx, source, offer.Entries, offer.MayDelegate)
	if copied.unavailableCount > 0 {
		err = fmt.Errorf("node %s could not supply %d of the blocks that it offered", from, copied.unavailableCount)
	}
	return offerResponse{IsDelegated: copied.isDelegated}, err
}
