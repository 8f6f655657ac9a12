package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	// entriesPerPart is the number of entries that a summary covers in the last
	// step of a comparison, and so the number listed for each differing block.
	entriesPerPart   = 32
	maxPartCount     = 4096
	maxListedEntries = 32768
	// bucketWidthBits is the width of the ranges whose summaries the store keeps in memory.
	bucketWidthBits = 48
)

// errUnrecordedLoss repeats a pull, so that no former holder is released before the catalog has the source's loss.
var errUnrecordedLoss = errors.New("a holder may have lost a copy, and has not recorded that yet")

// pullPartition copies to this owner what any reachable holder has.
func (s *Service) pullPartition(ctx context.Context, current task) error {
	// Copies move toward the owners, so asking them last misses none. Their random
	// order spreads a repair over both remaining owners.
	owners := slices.Clone(current.holders[:placement.OwnerCount])
	rand.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
	var failure, delegation error
	for _, source := range slices.Concat(current.holders[placement.OwnerCount:], owners) {
		if source.isUp && source.name != s.self {
			if err := s.pullRange(ctx, current, source.name, current.view.getRange(current.partition), 1); errors.Is(err, errDelegated) {
				delegation = err
			} else {
				failure = cmp.Or(failure, err)
			}
		}
	}
	return cmp.Or(failure, delegation)
}

// pullRange visits each range once, so it ends under any rate of puts.
func (s *Service) pullRange(ctx context.Context, current task, source id.Node, hashes blockstore.HashRange, partCount int) error {
	if err := s.checkReachable(ctx, source); err != nil {
		return err
	}
	summaries, err := s.summarizeParts(hashes, partCount)
	if err != nil {
		return err
	}
	version, err := s.getTaskVersion(ctx)
	if err != nil {
		return err
	}
	request := compareRequest{Version: version, Range: hashes, Summaries: summaries, LossToken: s.backlog.lossToken.Load()}
	response, err := callPeer[compareResponse](ctx, s, source, compareMethod, request)
	if err != nil {
		return err
	}
	origin := copySource{node: source, version: version, partition: current.partition, flow: s.throttle.repairFlow, isBusy: response.IsBusy}
	if current.mayHaveSingleCopy() {
		origin.flow, origin.isBusy = s.throttle.urgentFlow, false
	}
	copied, err := s.copyOrDelegate(ctx, origin, response.Entries, current.mayDelegate)
	if err != nil {
		return err
	}
	var result error
	if copied.isDelegated {
		result = errDelegated
	}
	if (copied.unavailableCount > 0 || response.HasUnrecordedLoss) && slices.ContainsFunc(current.holders, holder.isUnreachableFormer) {
		result = errUnrecordedLoss
	}
	for _, part := range response.Unlisted {
		if getWidthBits(part.Range) <= bucketWidthBits { // Both nodes will scan it.
			if err := s.throttle.waitForBytes(ctx, origin.flow, part.BlockCount*scannedEntryCost); err != nil {
				return err
			}
		}
		switch err := s.pullRange(ctx, current, source, part.Range, selectPartCount(part)); {
		case errors.Is(err, errUnrecordedLoss):
			result = err
		case errors.Is(err, errDelegated):
			result = cmp.Or(result, err)
		case err != nil:
			return err
		}
	}
	return result
}

// getWidthBits returns the base-2 logarithm of the width of an aligned range.
func getWidthBits(hashes blockstore.HashRange) int { return bits.Len64(hashes.Last - hashes.First) }

// selectPartCount returns a power of two. It stops at the bucket width first,
// because those summaries cost no scan.
func selectPartCount(part countedRange) int {
	availableBits := getWidthBits(part.Range)
	if availableBits > bucketWidthBits {
		availableBits -= bucketWidthBits
	}
	return min(1<<min(bits.Len64(part.BlockCount/entriesPerPart), availableBits), maxPartCount)
}

func getPartWidthBits(hashes blockstore.HashRange, partCount int) int {
	return getWidthBits(hashes) - bits.TrailingZeros(uint(partCount))
}

func getPart(hashes blockstore.HashRange, partCount, index int) blockstore.HashRange {
	width := uint64(1) << getPartWidthBits(hashes, partCount) // Zero for all hashes.
	first := hashes.First + uint64(index)*width
	return blockstore.HashRange{First: first, Last: first + width - 1}
}

func (s *Service) summarizeParts(hashes blockstore.HashRange, partCount int) (summaries []blockstore.Summary, err error) {
	widthBits := getPartWidthBits(hashes, partCount)
	if bits.OnesCount(uint(partCount)) != 1 || partCount > maxPartCount || widthBits < 0 {
		return nil, fmt.Errorf("range %#x to %#x cannot be divided into %d parts", hashes.First, hashes.Last, partCount)
	}
	summaries = make([]blockstore.Summary, partCount)
	if widthBits < bucketWidthBits {
		return summaries, s.config.Store.Scan(hashes, func(entry blockstore.Entry) error {
			summaries[(blockstore.GetPrefix(entry.Hash)-hashes.First)>>widthBits].Add(blockstore.SummarizeEntry(entry))
			return nil
		})
	}
	for index := range summaries {
		if summaries[index], err = s.config.Store.Summarize(getPart(hashes, partCount, index)); err != nil {
			return nil, err
		}
	}
	return summaries, nil
}

// requireTable returns nil if version is this node's table and all puts of older tables have ended.
func (s *Service) requireTable(ctx context.Context, requester id.Node, version id.TableVersion) error {
	return s.config.Server.RunUnderTable(ctx, requester, version, func(*placement.Table) error { return nil })
}

func (s *Service) observeLossToken(requester id.Node, token uint64) {
	if previous, _ := s.lossTokens.Load(requester); previous != token {
		s.config.Server.RecordRepairStart()
		s.lossTokens.Store(requester, token)
	}
}

// handleCompare checks the table before and after it reads the store, instead of
// delaying the next table for the duration of a scan.
func (s *Service) handleCompare(ctx context.Context, from id.Node, request compareRequest) (response compareResponse, err error) {
	if err := s.requireTable(ctx, from, request.Version); err != nil {
		return response, err
	}
	s.observeLossToken(from, request.LossToken)
	summaries, err := s.summarizeParts(request.Range, len(request.Summaries))
	if err != nil {
		return response, err
	}
	for index, local := range summaries {
		remote, part := request.Summaries[index], getPart(request.Range, len(summaries), index)
		if local == remote || local.Count == 0 {
			continue
		}
		// Dividing gains nothing if nearly all smaller parts would differ too.
		differenceCount := max(local.Count, remote.Count) - min(local.Count, remote.Count)
		isDense := local.Count <= (differenceCount+2)*entriesPerPart
		if part.First != part.Last && (!isDense || uint64(len(response.Entries))+local.Count > maxListedEntries) {
			response.Unlisted = append(response.Unlisted, countedRange{Range: part, BlockCount: local.Count})
			continue
		}
		if err := s.config.Store.Scan(part, func(entry blockstore.Entry) error {
			response.Entries = append(response.Entries, stampedHash{Hash: entry.Hash, Stamp: entry.Stamp})
			return nil
		}); err != nil {
			return response, err
		}
	}
	response.IsBusy, response.HasUnrecordedLoss = !s.config.Scheduler.IsIdle(), s.diskLosses.hasUnrecordedLoss()
	return response, s.requireTable(ctx, from, request.Version)
}
