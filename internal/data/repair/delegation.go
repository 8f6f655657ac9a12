package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// A full owner delegates the blocks that it cannot store: three other holders confirm a copy, and spares make the
// missing ones. That is the state after a put which the owner has refused, so the same events degrade the partition again.
// A delegation drops no copy.

// errDelegated is the result of a task after which each block has three copies, but not on its owners.
var errDelegated = fmt.Errorf("other nodes keep the blocks of an owner: %w", blockstore.ErrFull)

// copyResult describes the entries that an owner has not stored.
type copyResult struct {
	// unavailableCount is the result of copyEntries.
	unavailableCount int
	isDelegated      bool
}

// copyOrDelegate is copyEntries for an owner. If mayDelegate is set, it delegates the entries for which it has no space.
func (s *Service) copyOrDelegate(ctx context.Context, source copySource, entries []stampedHash, mayDelegate bool) (result copyResult, err error) {
	for batch := range slices.Chunk(entries, entriesPerCopy) {
		unavailableCount, err := s.copyEntries(ctx, source, batch)
		if mayDelegate && errors.Is(err, blockstore.ErrFull) {
			if delegationErr := s.delegateEntries(ctx, source, batch); delegationErr != nil {
				return copyResult{}, fmt.Errorf("%w; %w", err, delegationErr)
			}
			result.isDelegated = true
		} else if err != nil {
			return copyResult{}, err
		}
		result.unavailableCount += unavailableCount
	}
	return result, nil
}

// delegateEntries returns nil once three other holders durably have each entry that this node lacks.
func (s *Service) delegateEntries(ctx context.Context, source copySource, entries []stampedHash) error {
	remaining, err := s.listMissingEntries(entries)
	if err != nil {
		return err
	}
	// Each holder rejects the request unless source.version is the current table.
	current := s.backlog.getView()
	holders := current.listHolders(source.partition)
	for _, target := range holders {
		if target.isDown() && target.role != roleFormer { // Otherwise each restart would leave a fourth copy.
			return fmt.Errorf("node %s is down and not replaced yet", target.name)
		}
	}
	copyCounts := map[block.Hash]int{}
	for _, targetRole := range []role{roleOwner, roleFormer, roleSpare} {
		for slot, target := range holders {
			if target.role != targetRole || target.isDown() || target.name == s.self || len(remaining) == 0 || current.table.HasSuccessors(source.partition, slot) {
				continue
			}
			if err := s.checkReachable(ctx, target.name); err != nil {
				return err
			}
			request := delegateRequest{Version: source.version, Partition: source.partition, Source: source.node, Entries: remaining, IsBusy: source.isBusy}
			callContext, cancel := context.WithTimeout(ctx, peerTimeout)
			missing, err := callWhileStoreIsUp[[]stampedHash](callContext, s, target.name, delegateMethod, request)
			cancel()
			if err != nil {
				return fmt.Errorf("%s on node %s: %w", delegateMethod.Name, target.name, err)
			}
			for _, entry := range remaining {
				copyCounts[entry.Hash]++
			}
			for _, entry := range missing {
				copyCounts[entry.Hash]--
			}
			remaining = slices.DeleteFunc(remaining, func(entry stampedHash) bool { return copyCounts[entry.Hash] >= placement.OwnerCount })
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("fewer than three other holders have stored block %s", remaining[0].Hash)
	}
	return nil
}

// handleDelegate copies the entries if this node has space and receives puts, and returns those that it still lacks.
func (s *Service) handleDelegate(ctx context.Context, from id.Node, request delegateRequest) ([]stampedHash, error) {
	// The lookups must follow any drop that this node makes under an older table.
	if err := s.requireTable(ctx, from, request.Version); err != nil {
		return nil, err
	}
	if err := s.throttle.waitForBytes(ctx, s.throttle.repairFlow, uint64(len(request.Entries))*lookupCost); err != nil {
		return nil, err
	}
	missing, err := s.listMissingEntries(request.Entries)
	if err != nil {
		return nil, err
	}
	selfRole := findHolder(s.backlog.getView().listHolders(request.Partition), s.self).role
	if len(missing) > 0 && (selfRole == roleOwner || selfRole == roleSpare) {
		source := copySource{node: request.Source, version: request.Version, partition: request.Partition, flow: s.throttle.repairFlow, isBusy: request.IsBusy}
		_, err = s.copyEntries(ctx, source, missing)
		if selfRole == roleSpare {
			s.backlog.addSparePuts([]id.Partition{request.Partition})
		}
		if err != nil && !errors.Is(err, blockstore.ErrFull) {
			return nil, err
		}
		if missing, err = s.listMissingEntries(missing); err != nil {
			return nil, err
		}
	}
	return missing, s.requireTable(ctx, from, request.Version)
}

// listMissingEntries returns the entries of which this node has no readable copy with at least their stamp.
func (s *Service) listMissingEntries(entries []stampedHash) (missing []stampedHash, _ error) {
	for _, entry := range entries {
		stored, err := s.config.Store.GetEntry(entry.Hash)
		if err != nil && !errors.Is(err, blockstore.ErrNotFound) {
			return nil, err
		}
		if err != nil || stored.Stamp < entry.Stamp || s.config.Store.IsUnreadable(entry.Hash) {
			missing = append(missing, entry)
		}
	}
	return missing, nil
}
