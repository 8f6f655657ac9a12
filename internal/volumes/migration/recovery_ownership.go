package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/ownership"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// lineagesPerRequest keeps the findings within transport.MaxMessageSize.
const lineagesPerRequest = 2000

// searchRequest asks a cluster, and through it all that are connected by pairings, for their evidence.
type searchRequest struct {
	Lineages []id.Lineage
	// Asked has the clusters that others ask.
	Asked []string
}

type searchResult struct {
	Findings ownership.Findings
	// SilentClusters are paired with a cluster that has answered, and have not.
	SilentClusters []string
}

// ownershipResolver collects the evidence on unconfirmed volumes, and applies the decisions of package ownership.
type ownershipResolver struct {
	*core
	historyExchange *historyExchange
	claimLog        *claimLog
}

func (s *ownershipResolver) handleSearch(ctx context.Context, _ string, request searchRequest) (searchResult, error) {
	return s.searchClusters(ctx, request)
}

// searchClusters returns the evidence of this cluster and of all that it reaches outside request.Asked.
func (s *ownershipResolver) searchClusters(ctx context.Context, request searchRequest) (result searchResult, _ error) {
	restore, restoreErr := s.Catalog.GetRestore(ctx)
	// A volume that leaves in between is in the moves.
	volumes, volumesErr := s.Catalog.ListVolumes(ctx)
	records, recordsErr := s.historyExchange.listRecords(ctx, restore.IsReplaying())
	successors, successorsErr := s.Standbys.ListEndedLineages(ctx, restore.IsReplaying())
	claims, claimsErr := s.claimLog.listClaims(ctx, restore.IsReplaying())
	peers, peersErr := s.Registry.ListPeers(ctx)
	for _, err := range []error{restoreErr, volumesErr, recordsErr, successorsErr, claimsErr, peersErr} {
		if err != nil && !errors.Is(err, handover.ErrUnreadable) { // Only a claim searches during the replay, and it replaces such a record.
			return result, err
		}
	}
	result.Findings = ownership.DescribeCluster(s.Cluster, request.Lineages, volumes, slices.Collect(maps.Values(records)), claims)
	result.Findings.AddPromotions(request.Lineages, successors)
	var targets []string
	for _, peer := range peers {
		if !slices.Contains(request.Asked, peer.Name) && (!restore.IsUnconfirmed || !slices.Contains(restore.DestroyedPeers, peer.Name)) {
			targets = append(targets, peer.Name)
		}
	}
	isFirst := len(request.Asked) == 0
	request.Asked = slices.Concat(request.Asked, targets, []string{s.Cluster})
	answers, _ := mapConcurrently(targets, func(peer string) (searchResult, error) {
		answer, err := callPeer[searchResult](ctx, s.core, peer, searchMethod, request)
		if err != nil && (isFirst || !errors.Is(err, registry.ErrNotPaired)) {
			answer = searchResult{SilentClusters: []string{peer}}
		}
		return answer, nil
	})
	for _, answer := range answers {
		result.SilentClusters = append(result.SilentClusters, answer.SilentClusters...)
		for lineage, evidence := range answer.Findings {
			evidence.Copies = slices.DeleteFunc(evidence.Copies, func(found ownership.Copy) bool { return found.Cluster == s.Cluster })
			result.Findings.AddEvidence(lineage, evidence)
		}
	}
	return result, nil
}

func (s *ownershipResolver) listUnconfirmedVolumes(ctx context.Context) ([]catalog.Volume, error) {
	volumes, err := s.Catalog.ListVolumes(ctx)
	return slices.DeleteFunc(volumes, func(record catalog.Volume) bool { return record.Leaving != catalog.UnconfirmedMove }), err
}

// decideOwnership returns a decision for each of unconfirmed, and the clusters that have not answered.
func (s *ownershipResolver) decideOwnership(ctx context.Context, unconfirmed []catalog.Volume) (decisions []ownership.Decision, silentClusters []string, _ error) {
	for batch := range slices.Chunk(unconfirmed, lineagesPerRequest) {
		var request searchRequest
		for _, record := range batch {
			request.Lineages = append(request.Lineages, record.GetLineage())
		}
		result, err := s.searchClusters(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		for _, record := range batch {
			decisions = append(decisions, result.Findings[record.GetLineage()].DecideOwner(s.Cluster, record))
		}
		silentClusters = append(silentClusters, result.SilentClusters...)
	}
	return decisions, silentClusters, nil
}

// resolveOwnership confirms, renames or removes the unconfirmed volumes for which it finds proof.
func (s *ownershipResolver) resolveOwnership(ctx context.Context, restore catalog.Restore) error {
	unconfirmed, volumesErr := s.listUnconfirmedVolumes(ctx)
	peers, peersErr := s.Registry.ListPeers(ctx)
	decisions, silentClusters, err := s.decideOwnership(ctx, unconfirmed)
	if err := errors.Join(volumesErr, peersErr, err); err != nil {
		return err
	}
	isSilent := func(cluster string) bool { return slices.Contains(silentClusters, cluster) }
	if index := slices.IndexFunc(peers, func(peer registry.Peer) bool { return isSilent(peer.Name) }); index >= 0 {
		return fmt.Errorf("%w: cluster %q has not said which volumes it owns", ErrPeerUnavailable, peers[index].Name)
	}
	var owners []ownership.Decision
	var inDoubt []catalog.Volume
	highestEpochs := map[id.Volume]id.OwnershipEpoch{}
	for _, decided := range decisions {
		if decided.Verdict == ownership.VerdictOwn && !restore.HasUnknownPeers {
			owners = append(owners, decided)
		} else if decided.Verdict == ownership.VerdictRename {
			inDoubt, highestEpochs[decided.Volume.ID] = append(inDoubt, decided.Volume), decided.HighestEpoch
		}
	}
	// A volume that moved during the search may have been absent from each cluster when that was read. Then its epoch has risen since.
	repeated, silentClusters, err := s.decideOwnership(ctx, inDoubt)
	return errors.Join(err,
		runConcurrently(decisions, func(decided ownership.Decision) error {
			if decided.Verdict != ownership.VerdictRemove {
				return nil
			}
			return s.removeReplacedVolume(ctx, decided)
		}),
		runConcurrently(repeated, func(decided ownership.Decision) error {
			if decided.Verdict != ownership.VerdictRename || decided.HighestEpoch != highestEpochs[decided.Volume.ID] || slices.ContainsFunc(decided.Successors, isSilent) {
				return nil
			}
			return s.renameVolumeInDoubt(ctx, restore, decided)
		}),
		s.confirmOwnedVolumes(ctx, restore, owners))
}

// confirmOwnedVolumes gives each volume its ClaimedName, unless another has that. Of two that claim one name, the newer gets it.
func (s *ownershipResolver) confirmOwnedVolumes(ctx context.Context, restore catalog.Restore, owners []ownership.Decision) error {
	byName := map[string][]ownership.Decision{}
	for _, decided := range owners {
		name := decided.Volume.GetClaimedName()
		byName[name] = append(byName[name], decided)
	}
	return runConcurrently(slices.Collect(maps.Values(byName)), func(claimants []ownership.Decision) (err error) {
		slices.SortFunc(claimants, func(a, b ownership.Decision) int {
			return cmp.Or(cmp.Compare(a.Volume.ClaimedName, b.Volume.ClaimedName), cmp.Compare(b.Volume.PublishedTime, a.Volume.PublishedTime))
		})
		for _, decided := range claimants {
			err = errors.Join(err, s.confirmOwnedVolume(ctx, restore, decided))
		}
		return err
	})
}

func (s *ownershipResolver) confirmOwnedVolume(ctx context.Context, restore catalog.Restore, decided ownership.Decision) error {
	record := decided.Volume
	name := record.GetClaimedName()
	if record.ClaimedName != "" {
		switch holder, err := s.Catalog.GetVolumeByName(ctx, name); {
		case errors.Is(err, catalog.ErrNotFound):
		case err != nil:
			return err
		case holder.Leaving == catalog.UnconfirmedMove:
			return fmt.Errorf("%w: another unconfirmed volume has the name %q; see `varve cluster status`", ErrWrongState, name)
		default:
			name = record.Name
		}
	}
	return s.confirmVolume(ctx, restore, record, func(current *catalog.Volume) {
		if current.OwnershipEpoch != decided.Epoch || current.Name != name {
			current.Name, current.Lineage, current.OwnershipEpoch = name, record.GetLineage(), decided.Epoch
		}
	})
}

func (s *ownershipResolver) renameVolumeInDoubt(ctx context.Context, restore catalog.Restore, decided ownership.Decision) error {
	name := decided.Volume.GetClaimedName()
	s.Logger.Warn("renaming a restored volume that may have another owner", "volume", name, "clusters", decided.Successors)
	fenced, err := s.Volumes.Fence(ctx, decided.Volume, func(current *catalog.Volume) error { return checkUnconfirmed(*current) })
	if err != nil {
		return err
	}
	return s.confirmVolume(ctx, restore, fenced, func(current *catalog.Volume) {
		current.StartLineage()
		current.Name = formatRecoveredName(name, id.Move(current.Lineage))
		if decided.IsSuperseded() {
			current.Name, current.Hold = volume.FormatSupersededName(name, current.ID), true
		}
	})
}

func (s *ownershipResolver) confirmVolume(ctx context.Context, restore catalog.Restore, record catalog.Volume, edit func(*catalog.Volume)) error {
	_, err := s.Catalog.UpdateVolume(ctx, record, func(current *catalog.Volume) error {
		if current.Leaving != catalog.UnconfirmedMove { // A claim and the selection of owners can run at once.
			return registry.ErrUnchanged
		}
		edit(current)
		if current.ClaimedName, current.Leaving = "", 0; current.Attachment != nil {
			s.Volumes.AdvanceEpoch(current) // This makes the attachment's node start its writer.
		}
		return nil
	}, catalog.RequireRestoreTime(restore.Time))
	return ignoreUnchanged(err)
}

func (s *ownershipResolver) removeReplacedVolume(ctx context.Context, decided ownership.Decision) error {
	record := decided.Volume
	s.Logger.Warn("removing a restored copy of a volume that has moved", "volume", record.GetClaimedName(), "cluster", decided.Successors[0])
	if err := s.removeSnapshots(ctx, record.ID, catalog.RequireVolume(record, checkUnconfirmed)); err != nil {
		return err
	}
	return s.Catalog.RemoveVolume(ctx, record)
}

func checkUnconfirmed(record catalog.Volume) error {
	if record.Leaving != catalog.UnconfirmedMove {
		return fmt.Errorf("volume %q is already confirmed: %w", record.Name, catalog.ErrConflict)
	}
	return nil
}

func (s *ownershipResolver) checkAllVolumesConfirmed(ctx context.Context) error {
	unconfirmed, err := s.listUnconfirmedVolumes(ctx)
	if len(unconfirmed) > 0 {
		return fmt.Errorf("%w: nothing proves the owner of %d volumes, including %q", ErrWrongState, len(unconfirmed), unconfirmed[0].GetClaimedName())
	}
	return err
}
