package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// Two holders usually differ only in their newest changes: the puts that one has missed, or that are in flight. A catch-up
// exchanges those, and compares the summaries of all other blocks. Equal summaries prove as much as a full comparison.

const (
	// The first window has twice the difference of the block counts plus minWindowSize changes, and each next one windowFactor times as many.
	minWindowSize = 8
	windowFactor  = 4
	// A lookup costs about as much as entriesPerLookup scanned entries, which bounds a useful window.
	entriesPerLookup = 32
)

var catchUpMethod = transport.Method{Code: 0x0308, Lane: transport.LaneBulk, Name: "repair.catch_up"}

type catchUpRequest struct {
	Version id.TableVersion
	Range   blockstore.HashRange
	// Hashes are the requester's newest changes, and WindowSize is the number of the responder's to add.
	Hashes     []block.Hash
	WindowSize int
}

type catchUpResponse struct {
	// Entries has the responder's copies of both nodes' changes, and Others summarizes its remaining blocks in the range.
	Entries []stampedHash
	Others  blockstore.Summary
	// HasMore means that the responder remembers older changes.
	HasMore bool
	sourceState
}

// catchUp copies what source has changed last in a partition where it has sourceCount blocks and this node ownCount.
// If isComplete, this node has everything that source had, and err is the result of the pull.
func (s *Service) catchUp(ctx context.Context, current task, source id.Node, ownCount, sourceCount uint64) (isComplete bool, err error) {
	var outcome pullOutcome
	maxWindowSize := min(sourceCount/entriesPerLookup, maxListedEntries)
	for size := 2*(max(ownCount, sourceCount)-min(ownCount, sourceCount)) + minWindowSize; size <= maxWindowSize; size *= windowFactor {
		isEqual, hasMore, err := s.pullWindow(ctx, current, source, int(size), &outcome)
		switch {
		case errors.Is(err, transport.ErrUnknownMethod): // The source runs release 0.2.0.
			return false, nil
		case err != nil:
			return true, err
		case isEqual:
			return true, outcome.err
		case !hasMore:
			return false, nil
		}
	}
	return false, nil
}

func (s *Service) pullWindow(ctx context.Context, current task, source id.Node, size int, outcome *pullOutcome) (isEqual, hasMore bool, err error) {
	if err := s.throttle.waitForBytes(ctx, s.selectFlow(current), uint64(2*size)*lookupCost); err != nil {
		return false, false, err
	}
	request := catchUpRequest{Range: current.view.getRange(current.partition), WindowSize: size}
	if request.Version, err = s.getTaskVersion(ctx); err != nil {
		return false, false, err
	}
	if request.Hashes, hasMore, err = s.config.Store.ListRecent(request.Range, size); err != nil {
		return false, false, err
	}
	response, err := callPeer[catchUpResponse](ctx, s, source, catchUpMethod, request)
	if err != nil {
		return false, false, err
	}
	excluded, _, err := s.config.Store.ListRecent(request.Range, size) // It includes the puts during the call.
	if err != nil {
		return false, false, err
	}
	excluded = append(excluded, request.Hashes...)
	for _, entry := range response.Entries {
		excluded = append(excluded, entry.Hash)
	}
	others, stored, err := s.config.Store.SummarizeWithout(request.Range, excluded)
	if err != nil {
		return false, false, err
	}
	lacking := slices.DeleteFunc(response.Entries, func(entry stampedHash) bool {
		index, exists := slices.BinarySearchFunc(stored, entry.Hash, func(own blockstore.Entry, hash block.Hash) int { return own.Hash.Compare(hash) })
		return exists && stored[index].Stamp >= entry.Stamp
	})
	err = outcome.add(s.pullEntries(ctx, current, source, request.Version, response.sourceState, lacking))
	return others == response.Others, hasMore || response.HasMore, err
}

func (s *Service) handleCatchUp(ctx context.Context, from id.Node, request catchUpRequest) (response catchUpResponse, err error) {
	if err := s.requireTable(ctx, from, request.Version); err != nil {
		return response, err
	}
	recent, hasMore, err := s.config.Store.ListRecent(request.Range, min(request.WindowSize, maxListedEntries))
	if err != nil {
		return response, err
	}
	others, entries, err := s.config.Store.SummarizeWithout(request.Range, append(recent, request.Hashes...))
	if err != nil {
		return response, err
	}
	for _, entry := range entries {
		response.Entries = append(response.Entries, stampedHash{Hash: entry.Hash, Stamp: entry.Stamp})
	}
	response.Others, response.HasMore, response.sourceState = others, hasMore, s.getSourceState()
	return response, s.requireTable(ctx, from, request.Version)
}
