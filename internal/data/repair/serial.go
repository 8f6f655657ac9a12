package repair

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// The serial is a rising number on this node's disks and in the catalog, written in that order. It rises at
// each start, after each loss or erasure and while blocks arrive. A store whose serial is below the catalog's is
// outdated: it may lack copies, and may have corrupt ones that were repaired since.

const (
	// A node that serves requests raises its serial once per serialIntervalPerNode times the node
	// count, so the catalog receives at most ten such writes per second.
	serialIntervalPerNode = 100 * time.Millisecond
	minSerialInterval     = 5 * time.Second
	// verificationRetryDelay separates the attempts to scrub an outdated store.
	verificationRetryDelay = 2 * time.Second
	// serialRequestTimeout bounds the wait of InvalidateDiskImages for a hung disk or an unavailable catalog.
	serialRequestTimeout = 30 * time.Second
)

func (s *Service) openSerialCollection() *catalog.Collection[uint64] {
	return catalog.NewCollection[uint64](s.config.Catalog, "block-store-serials")
}

// maintainSerial counts a store as lost if a node of this name has run before, and the store
// is empty, outdated, or was not closed and so may be a recent image. It scrubs an outdated store.
func (s *Service) maintainSerial(ctx context.Context) error {
	recorded, err := s.openSerialCollection().Get(ctx, string(s.self))
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return fmt.Errorf("read the serial of the block store: %w", err)
	}
	storeSerial := s.config.Store.GetInitialSerial()
	s.diskLosses.hadCurrentSerial.Store(storeSerial >= recorded.Value)
	isOutdated := storeSerial < recorded.Value || recorded.Value > 0 && s.backlog.isStoreEmpty
	if isOutdated || s.config.Store.WasLeftOpen() {
		cause := lossByCrash
		if isOutdated {
			cause = lossCertain
		}
		if err := s.diskLosses.addNodes(ctx, cause, s.self); err != nil {
			return err
		}
	}
	if isNewDisk := storeSerial == 0 && s.backlog.isStoreEmpty; storeSerial < recorded.Value && !isNewDisk {
		if _, err := s.config.Catalog.Transact(ctx, catalog.RequestErasure(0)); err != nil {
			return fmt.Errorf("request the erasure of purged data on an outdated disk: %w", err)
		}
	}
	if err := s.recordCatalogRestore(ctx); err != nil {
		return err
	}
	s.diskLosses.isStartChecked.Store(true)
	group, ctx := errgroup.WithContext(ctx)
	if isOutdated && !s.backlog.isStoreEmpty {
		s.config.Logger.Warn("verifying an outdated block store", "serial", storeSerial, "expected_serial", recorded.Value)
		s.isVerifyingStore.Store(true)
		group.Go(func() error {
			s.scrubUntilComplete(ctx, s.config.Store.ScrubUrgently, verificationRetryDelay)
			s.isVerifyingStore.Store(ctx.Err() != nil)
			notify.Send(s.needsNewSerial)
			return nil
		})
	}
	group.Go(func() error { return s.raiseSerials(ctx, max(storeSerial, recorded.Value)) })
	return group.Wait()
}

// InvalidateDiskImages raises the serial in the catalog, so that every earlier image of this node's disks is outdated.
func (s *Service) InvalidateDiskImages(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, serialRequestTimeout)
	defer cancel()
	result := make(chan error, 1)
	select {
	case s.serialRequests <- result:
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("raise the serial of the block store: %w", ctx.Err())
	}
}

func (s *Service) raiseSerials(ctx context.Context, serial uint64) error {
	var result chan<- error
	for {
		serial++
		activityCount := s.countActivity()
		isOnDisks, err := s.raiseSerial(ctx, serial, result != nil)
		if result != nil {
			result <- err
			result = nil
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the serial of the block store was not raised", "error", err)
		}
		for isDue := false; !isDue; {
			interval := time.Duration(s.config.Members.GetSnapshot().CountNodes()) * serialIntervalPerNode
			select {
			case <-time.After(max(interval, minSerialInterval)):
				isDue = s.countActivity() != activityCount || !isOnDisks || s.diskLosses.hasUnrecordedLoss()
			case result = <-s.serialRequests:
				isDue = true
			case <-s.needsNewSerial:
				isDue = true
			case <-ctx.Done():
				return nil
			}
		}
	}
}

// raiseSerial first records any new loss of the store. The disks keep an outdated
// serial until they are verified, so a restart repeats the verification. If mustRecord, a nil error means that the catalog has serial.
func (s *Service) raiseSerial(ctx context.Context, serial uint64, mustRecord bool) (isOnDisks bool, err error) {
	lossCount, isVerifying := s.config.Store.CountLosses(), s.isVerifyingStore.Load()
	hasNewLoss := lossCount != s.diskLosses.recordedLossCount.Load()
	if hasNewLoss {
		if err := s.diskLosses.addNodes(ctx, lossCertain, s.self); err != nil {
			return false, err
		}
	}
	// Only memory has the copies that are known or suspected to be bad.
	needsVerification := s.hasUnscrubbedLoss.Load() || s.config.Store.HasUnverifiedCopies()
	if !isVerifying && !needsVerification {
		isOnDisks, err = s.config.Store.WriteSerial(serial, lossCount) // A full disk does not stop the next steps.
	}
	if isOnDisks || hasNewLoss || needsVerification || mustRecord && err == nil { // An image from before the loss must be outdated, even if the disks then are too.
		if _, err := s.config.Catalog.Transact(ctx, s.openSerialCollection().PutRecord(string(s.self), serial)); err != nil {
			return false, fmt.Errorf("record the serial of the block store: %w", err)
		}
	}
	s.diskLosses.recordedLossCount.Store(lossCount)
	s.isStoreVerified.Store(!isVerifying)
	return isOnDisks, err
}

// countActivity returns a number that rises after the store may have gained a block.
func (s *Service) countActivity() uint64 {
	return s.config.Server.CountPuts() + s.copiedBlockCount.Load()
}
