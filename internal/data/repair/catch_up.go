package repair

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// Two holders usually differ only in their newest changes: the puts that one has missed, or that are in flight. A catch-up
// exchanges those, and compares the summaries of all other blocks. Equal summaries prove as much as a full comparison.

const (
	// Both windows start with minWindowSize changes, and the node with more blocks adds the difference, so that they reach equally far back.
	minWindowSize = 64
	windowFactor  = 4
	// A window costs no disk I/O, but as much time as a scan of entriesPerChange entries for each change.
	entriesPerChange = 4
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
// If isComplete, this node has everything that source had except for one of garbage, and err is the result of the pull.
func (s *Service) catchUp(ctx context.Context, current task, source id.Node, ownCount, sourceCount uint64, garbage []blockstore.Summary) (isComplete bool, err error) {
	var outcome pullOutcome
	maxWindowSize := min(sourceCount/entriesPerChange, maxListedEntries)
	commonCount := min(ownCount, sourceCount)
	for size := uint64(minWindowSize); size+max(ownCount, sourceCount)-commonCount <= maxWindowSize; size *= windowFactor {
		others, hasMore, err := s.pullWindow(ctx, current, source, int(size+ownCount-commonCount), int(size+sourceCount-commonCount), &outcome)
		switch {
		case errors.Is(err, transport.ErrUnknownMethod): // The source runs release 0.2.0.
			return false, nil
		case err != nil:
			return true, err
		case others.own == others.source || exceedsByGarbage(others.own, others.source, garbage):
			return true, outcome.err
		case exceedsByGarbage(others.source, others.own, garbage):
			*current.hasSkippedGarbage = true
			return true, outcome.err
		case !hasMore:
			return false, nil
		}
		ownCount = max(ownCount, sourceCount) // The copies are among this node's changes now.
	}
	return false, nil
}

// remainders summarizes the blocks outside the windows.
type remainders struct{ own, source blockstore.Summary }

// pullWindow copies the entries of source's window that this node's window lacks. Even if a window is outdated,
// equal summaries of the other blocks prove that the nodes differ by exactly what the windows differ by.
func (s *Service) pullWindow(ctx context.Context, current task, source id.Node, ownSize, sourceSize int, outcome *pullOutcome) (others remainders, hasMore bool, err error) {
	if err := s.throttle.waitForBytes(ctx, s.selectFlow(current), uint64(ownSize+sourceSize)*entriesPerChange*scannedEntryCost); err != nil {
		return others, false, err
	}
	request := catchUpRequest{Range: current.view.getRange(current.partition), WindowSize: sourceSize}
	if request.Version, err = s.getTaskVersion(ctx); err != nil {
		return others, false, err
	}
	own, err := s.config.Store.ReadWindow(request.Range, ownSize, nil)
	if err != nil {
		return others, false, err
	}
	request.Hashes = slices.Collect(maps.Keys(own.Entries))
	response, err := callPeer[catchUpResponse](ctx, s, source, catchUpMethod, request)
	if err != nil {
		return others, false, err
	}
	excluded := request.Hashes
	for _, entry := range response.Entries {
		excluded = append(excluded, entry.Hash)
	}
	if own, err = s.config.Store.ReadWindow(request.Range, ownSize, excluded); err != nil { // It includes the puts during the call.
		return others, false, err
	}
	lacking := slices.DeleteFunc(response.Entries, func(entry stampedHash) bool {
		stored := own.Entries[entry.Hash]
		return stored.StoredSize != 0 && stored.Stamp >= entry.Stamp
	})
	err = outcome.add(s.pullEntries(ctx, current, source, request.Version, response.sourceState, lacking))
	return remainders{own.Others, response.Others}, own.HasMore || response.HasMore, err
}

func (s *Service) handleCatchUp(ctx context.Context, from id.Node, request catchUpRequest) (response catchUpResponse, err error) {
	if err := s.requireTable(ctx, from, request.Version); err != nil {
		return response, err
	}
	window, err := s.config.Store.ReadWindow(request.Range, min(request.WindowSize, maxListedEntries), request.Hashes)
	if err != nil {
		return response, err
	}
	for _, entry := range window.Entries {
		if entry.StoredSize != 0 {
			response.Entries = append(response.Entries, stampedHash{Hash: entry.Hash, Stamp: entry.Stamp})
		}
	}
	response.Others, response.HasMore, response.sourceState = window.Others, window.HasMore, s.getSourceState()
	return response, s.requireTable(ctx, from, request.Version)
}
