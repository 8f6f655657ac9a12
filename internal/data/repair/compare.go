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
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// entriesPerPart is the number of entries that a summary covers in the last
	// step of a comparison, and so the number listed for each differing block.
	entriesPerPart   = 32
	maxPartCount     = 4096
	maxListedEntries = 32768
	// The start of a scan and a lookup cost as much as this many scanned entries.
	entriesPerScanStart, entriesPerLookup = 512, 32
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
	var failure error
	var outcome pullOutcome
	current.hasSkippedGarbage = new(bool)
	for _, source := range slices.Concat(current.holders[placement.OwnerCount:], owners) {
		if source.isUp && source.name != s.self {
			failure = cmp.Or(failure, outcome.add(s.pullRange(ctx, current, source.name, current.view.getRange(current.partition), 1)))
		}
	}
	if *current.hasSkippedGarbage {
		s.garbage.unequalPartitions.Store(current.partition, true)
	} else if failure == nil {
		s.garbage.unequalPartitions.Delete(current.partition)
	}
	return cmp.Or(failure, outcome.err)
}

// pullOutcome is the result of the steps of a pull that let it continue: errUnrecordedLoss, or else errDelegated, or nil.
type pullOutcome struct{ err error }

// add returns any other error.
func (o *pullOutcome) add(err error) error {
	switch {
	case errors.Is(err, errUnrecordedLoss):
		o.err = err
	case errors.Is(err, errDelegated):
		o.err = cmp.Or(o.err, err)
	default:
		return err
	}
	return nil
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
	isPartition := partCount == 1 && hashes == current.view.getRange(current.partition)
	if isPartition && len(response.Entries)+len(response.Unlisted) > 0 && findHolder(current.holders, source).role == roleOwner {
		// Garbage is old, so the difference of the counts says nothing about the newest changes.
		if garbage := s.garbage.listSummaries(ctx, current.partition); len(garbage) > 0 {
			if isComplete, err := s.catchUp(ctx, current, source, summaries[0].Count, summaries[0].Count, garbage); isComplete {
				return err
			}
			if summaries, err = s.summarizeParts(hashes, partCount); err != nil { // The attempt may have copied blocks.
				return err
			}
		}
	}
	if response.Entries, err = s.removeStoredEntries(response.Entries, hashes, sumCounts(summaries)); err != nil {
		return err
	}
	var outcome pullOutcome
	if err := outcome.add(s.pullEntries(ctx, current, source, version, response.sourceState, response.Entries)); err != nil {
		return err
	}
	for _, part := range response.Unlisted {
		isComplete := false
		if part.Range == current.view.getRange(current.partition) {
			isComplete, err = s.catchUp(ctx, current, source, summaries[0].Count, part.BlockCount, nil)
		}
		if !isComplete {
			err = s.pullPart(ctx, current, source, part)
		}
		if err := outcome.add(err); err != nil {
			return err
		}
	}
	return outcome.err
}

// removeStoredEntries replaces the lookups of listed, which is in hash order, by a scan if that reads less.
// This node has ownCount blocks in hashes, the range of the comparison.
func (s *Service) removeStoredEntries(listed []stampedHash, hashes blockstore.HashRange, ownCount uint64) (lacking []stampedHash, err error) {
	if len(listed) == 0 {
		return nil, nil
	}
	span := blockstore.HashRange{First: blockstore.GetPrefix(listed[0].Hash), Last: blockstore.GetPrefix(listed[len(listed)-1].Hash)}
	scannedCount := float64(ownCount) * float64(span.Last-span.First) / float64(hashes.Last-hashes.First)
	if ownCount == 0 || scannedCount+entriesPerScanStart > float64(len(listed)*entriesPerLookup) {
		return listed, nil
	}
	err = s.config.Store.Scan(span, func(stored blockstore.Entry) error {
		for ; len(listed) > 0 && listed[0].Hash.Compare(stored.Hash) <= 0; listed = listed[1:] {
			if next := listed[0]; next.Hash != stored.Hash || next.Stamp > stored.Stamp || s.config.Store.IsUnreadable(next.Hash) {
				lacking = append(lacking, next)
			}
		}
		return nil
	})
	return append(lacking, listed...), err
}

func sumCounts(summaries []blockstore.Summary) (count uint64) {
	for _, summary := range summaries {
		count += summary.Count
	}
	return count
}

func (s *Service) pullPart(ctx context.Context, current task, source id.Node, part countedRange) error {
	if getWidthBits(part.Range) <= bucketWidthBits { // Both nodes will scan it.
		if err := s.throttle.waitForBytes(ctx, s.selectFlow(current), part.BlockCount*scannedEntryCost); err != nil {
			return err
		}
	}
	return s.pullRange(ctx, current, source, part.Range, selectPartCount(part))
}

func (s *Service) selectFlow(current task) *scheduling.Flow {
	if current.mayHaveSingleCopy() {
		return s.throttle.urgentFlow
	}
	return s.throttle.repairFlow
}

// pullEntries copies the entries that source has listed under the table version.
func (s *Service) pullEntries(ctx context.Context, current task, source id.Node, version id.TableVersion, state sourceState, entries []stampedHash) error {
	origin := copySource{node: source, version: version, partition: current.partition, flow: s.selectFlow(current), isBusy: state.IsBusy && !current.mayHaveSingleCopy()}
	switch copied, err := s.copyOrDelegate(ctx, origin, entries, current.mayDelegate); {
	case err != nil:
		return err
	case (copied.unavailableCount > 0 || state.HasUnrecordedLoss) && slices.ContainsFunc(current.holders, holder.isUnreachableFormer):
		return errUnrecordedLoss
	case copied.isDelegated:
		return errDelegated
	}
	return nil
}

func (s *Service) getSourceState() sourceState {
	return sourceState{IsBusy: !s.config.Scheduler.IsIdle(), HasUnrecordedLoss: s.diskLosses.hasUnrecordedLoss()}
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

// lossTokenKey includes the partition, because a comparison of all of a node's partitions asks most nodes of a cluster.
type lossTokenKey struct {
	requester id.Node
	partition id.Partition
}

func (s *Service) observeLossToken(requester id.Node, request compareRequest) {
	table := s.config.Tables.GetTable()
	for partition := table.GetPrefixPartition(request.Range.First); partition <= table.GetPrefixPartition(request.Range.Last); partition++ {
		key := lossTokenKey{requester, partition}
		if previous, _ := s.lossTokens.Load(key); previous != request.LossToken {
			s.config.Server.RecordRepairStart(partition)
			s.lossTokens.Store(key, request.LossToken)
		}
	}
}

// handleCompare checks the table before and after it reads the store, instead of
// delaying the next table for the duration of a scan.
func (s *Service) handleCompare(ctx context.Context, from id.Node, request compareRequest) (response compareResponse, err error) {
	if err := s.requireTable(ctx, from, request.Version); err != nil {
		return response, err
	}
	s.observeLossToken(from, request)
	summaries, err := s.summarizeParts(request.Range, len(request.Summaries))
	if err != nil {
		return response, err
	}
	var listed []blockstore.HashRange
	listed, response.Unlisted = selectDifferingParts(request, summaries)
	// A scan starts with a page of each run of the index, so one serves all parts that are close.
	maxGap := getScannedGap(summaries) << getPartWidthBits(request.Range, len(summaries))
	for len(listed) > 0 {
		count := 1
		for count < len(listed) && listed[count].First-listed[count-1].Last-1 <= maxGap {
			count++
		}
		parts := listed[:count]
		if err := s.config.Store.ScanRecentFirst(blockstore.HashRange{First: parts[0].First, Last: parts[count-1].Last}, func(entry blockstore.Entry) error {
			prefix := blockstore.GetPrefix(entry.Hash)
			for prefix > parts[0].Last {
				parts = parts[1:]
			}
			if prefix >= parts[0].First {
				response.Entries = append(response.Entries, stampedHash{Hash: entry.Hash, Stamp: entry.Stamp})
			}
			return nil
		}); err != nil {
			return response, err
		}
		listed = listed[count:]
	}
	response.sourceState = s.getSourceState()
	return response, s.requireTable(ctx, from, request.Version)
}

// selectDifferingParts returns, in order, the parts whose entries to list and those that the requester must divide.
func selectDifferingParts(request compareRequest, summaries []blockstore.Summary) (listed []blockstore.HashRange, unlisted []countedRange) {
	var listedCount uint64
	for index, local := range summaries {
		remote, part := request.Summaries[index], getPart(request.Range, len(summaries), index)
		if local == remote || local.Count == 0 {
			continue
		}
		// Dividing gains nothing if nearly all smaller parts would differ too.
		differenceCount := max(local.Count, remote.Count) - min(local.Count, remote.Count)
		isDense := local.Count <= (differenceCount+2)*entriesPerPart
		if part.First != part.Last && (!isDense || listedCount+local.Count > maxListedEntries) {
			unlisted = append(unlisted, countedRange{Range: part, BlockCount: local.Count})
		} else {
			listed, listedCount = append(listed, part), listedCount+local.Count
		}
	}
	return listed, unlisted
}

// getScannedGap returns the number of parts that hold about entriesPerScanStart entries.
func getScannedGap(summaries []blockstore.Summary) uint64 {
	partCount := uint64(len(summaries))
	return min(entriesPerScanStart*partCount/max(sumCounts(summaries), 1), partCount-1)
}
