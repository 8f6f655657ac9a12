// Package ownership decides what becomes of a volume that a restored catalog has left unconfirmed.
//
// Invariants:
//   - A copy is confirmed only if no cluster has a confirmed one, and none knows an import at a higher epoch.
//   - A copy is removed only if its own cluster has recorded its departure, and a complete later one has all its writes.
//     Any other that is not the owner is renamed, so nothing that a peer says destroys a volume that it never had.
package ownership

import (
	"cmp"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// maxRangeCount keeps the evidence on a few thousand volumes within one message.
const maxRangeCount = 16

// Copy describes one record of a lineage.
type Copy struct {
	Cluster string
	Volume  id.Volume
	Epoch   id.OwnershipEpoch
	// Leaving is that of the record.
	Leaving      id.Move         `cbor:",omitempty"`
	ImportedTime clock.Timestamp `cbor:",omitempty"`
	// AmbiguousTimes are the newest maxRangeCount of the record.
	AmbiguousTimes []clock.Interval `cbor:",omitempty"`
	// IsHydrating means that the copy needs the blocks of another cluster, and IsIncomplete that it lacks some for good.
	IsHydrating, IsIncomplete bool `cbor:",omitempty"`
	// hasDeparted means that Cluster has recorded a move that handed this epoch over and needs to keep no copy.
	hasDeparted bool
}

// Evidence is what some clusters know about one lineage.
type Evidence struct {
	Copies []Copy `cbor:",omitempty"`
	// ImportedEpoch is the highest epoch that a move has handed over, and Destinations are the clusters that have received it.
	ImportedEpoch id.OwnershipEpoch `cbor:",omitempty"`
	Destinations  []string          `cbor:",omitempty"`
	// UndecidedEpoch is the highest that was offered without an outcome, and IncompleteEpoch the highest that may have arrived without all its blocks.
	UndecidedEpoch, IncompleteEpoch id.OwnershipEpoch `cbor:",omitempty"`
}

// Findings holds evidence by lineage.
type Findings map[id.Lineage]Evidence

// AddEvidence joins added with what f has on lineage.
func (f Findings) AddEvidence(lineage id.Lineage, added Evidence) {
	e := f[lineage]
	if added.ImportedEpoch > e.ImportedEpoch {
		e.ImportedEpoch, e.Destinations = added.ImportedEpoch, nil
	}
	if added.ImportedEpoch == e.ImportedEpoch {
		e.Destinations = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.Destinations, added.Destinations))))
	}
	e.Copies = append(e.Copies, added.Copies...)
	e.UndecidedEpoch, e.IncompleteEpoch = max(e.UndecidedEpoch, added.UndecidedEpoch), max(e.IncompleteEpoch, added.IncompleteEpoch)
	f[lineage] = e
}

// promotedEpoch exceeds the epoch of any move or claim, because a standby does not know that of its source.
const promotedEpoch id.OwnershipEpoch = 1 << 62

// AddPromotions adds, for those of lineages that have a cluster in successors, the evidence that a volume there has replaced them.
func (f Findings) AddPromotions(lineages []id.Lineage, successors map[id.Lineage]string) {
	for _, lineage := range lineages {
		if cluster, isEnded := successors[lineage]; isEnded {
			f.AddEvidence(lineage, Evidence{ImportedEpoch: promotedEpoch, Destinations: []string{cluster}})
		}
	}
}

// IsSuperseded reports whether a promotion has ended the lineage.
func (d Decision) IsSuperseded() bool { return d.HighestEpoch >= promotedEpoch }

// Claim is an administrator's statement that a copy in Cluster owns Lineage. Field names are part of the stored format.
type Claim struct {
	Cluster, Name string
	Lineage       id.Lineage
	// The claim has raised the epoch of the copy from PreviousEpoch to Epoch.
	PreviousEpoch, Epoch id.OwnershipEpoch
	// IsPromotion means that Cluster has no copy, but the promoted standby that has ended Lineage. It replaces any copy, and has no epochs.
	IsPromotion bool `cbor:",omitempty"`
}

// GetClaimEpoch returns the least epoch of a claim at now. It exceeds that of every copy that does not descend from
// a later claim, known or not, because no lineage gains 1,024 epochs in a millisecond.
func GetClaimEpoch(now clock.Timestamp) id.OwnershipEpoch {
	return id.OwnershipEpoch(now.Time().UnixMilli()) << 10
}

// DescribeCluster returns the evidence that the volumes, moves and claims of one cluster give on lineages.
func DescribeCluster(cluster string, lineages []id.Lineage, volumes []catalog.Volume, records []handover.Record, claims []Claim) Findings {
	type offer struct {
		lineage id.Lineage
		epoch   id.OwnershipEpoch
	}
	findings, isSelected := Findings{}, map[id.Lineage]bool{}
	for _, lineage := range lineages {
		isSelected[lineage] = true
	}
	// raisedEpochs has what an abort or a claim after the backup has made of an epoch.
	raisedEpochs := map[offer]id.OwnershipEpoch{}
	raiseEpoch := func(previous offer, epoch id.OwnershipEpoch) {
		raisedEpochs[previous] = max(raisedEpochs[previous], epoch)
	}
	for _, claim := range claims {
		if claim.IsPromotion {
			claim.Epoch = promotedEpoch
		} else if claim.Cluster == cluster {
			raiseEpoch(offer{claim.Lineage, claim.PreviousEpoch}, claim.Epoch)
		}
		if isSelected[claim.Lineage] {
			findings.AddEvidence(claim.Lineage, Evidence{ImportedEpoch: claim.Epoch, Destinations: []string{claim.Cluster}})
		}
	}
	hasDeparted, needsSource, isIncomplete := map[offer]bool{}, map[id.Move]bool{}, map[id.Volume]bool{}
	for _, record := range records {
		move := record.Move
		switch {
		case move.Direction == registry.Incoming:
			needsSource[move.ID], isIncomplete[move.Volume] = record.Stage == handover.StageImported, move.IsIncomplete
		case record.Stage == handover.StageAborted:
			raiseEpoch(offer{move.Lineage, move.Epoch - 1}, move.Epoch+1)
		case record.Stage >= handover.StageImported && !move.IsAdopted && !move.KeepsCopy:
			hasDeparted[offer{move.Lineage, move.Epoch}] = true
		}
		if isSelected[move.Lineage] && move.Epoch > 0 {
			findings.AddEvidence(move.Lineage, describeMove(cluster, record))
		}
	}
	for _, record := range volumes {
		lineage := record.GetLineage()
		if !isSelected[lineage] || record.Root.IsZero() {
			continue
		}
		described := Copy{
			Cluster: cluster, Volume: record.ID, Epoch: record.OwnershipEpoch, Leaving: record.Leaving, ImportedTime: record.ImportedTime,
			AmbiguousTimes: record.AmbiguousTimes[max(0, len(record.AmbiguousTimes)-maxRangeCount):],
			IsHydrating:    slices.ContainsFunc(record.Imports, func(moveID id.Move) bool { return needsSource[moveID] }), IsIncomplete: isIncomplete[record.ID],
		}
		for raisedEpochs[offer{lineage, described.Epoch}] > described.Epoch {
			described.Epoch = raisedEpochs[offer{lineage, described.Epoch}]
		}
		described.hasDeparted = hasDeparted[offer{lineage, described.Epoch + 1}]
		findings.AddEvidence(lineage, Evidence{Copies: []Copy{described}})
	}
	return findings
}

func describeMove(cluster string, record handover.Record) (e Evidence) {
	move := record.Move
	switch {
	case record.Stage >= handover.StageImported:
		if e.ImportedEpoch, e.Destinations = move.Epoch, []string{cluster}; move.Direction == registry.Outgoing {
			e.Destinations = []string{move.Peer}
		}
	case record.Stage == handover.StageOffered:
		e.UndecidedEpoch = move.Epoch
	}
	if move.IsIncomplete {
		e.IncompleteEpoch = move.Epoch
	}
	return e
}

// Verdict is what becomes of an unconfirmed copy.
type Verdict int

// The verdicts.
const (
	// VerdictUnproved leaves the copy unconfirmed. An administrator may claim it.
	VerdictUnproved Verdict = iota
	// VerdictOwn confirms the copy, if the evidence includes that of every cluster to which it may have moved.
	VerdictOwn
	// VerdictRename starts a new lineage with the copy, because another is the owner or was.
	VerdictRename
	// VerdictRemove means that another copy replaces it.
	VerdictRemove
)

// Decision is the verdict on Volume.
type Decision struct {
	Volume  catalog.Volume
	Verdict Verdict
	// Epoch is the ownership epoch of the copy, and HighestEpoch the highest in the evidence.
	Epoch, HighestEpoch id.OwnershipEpoch
	// Successors are the clusters that have the lineage, or had it last, if Verdict is VerdictRename or VerdictRemove.
	Successors []string
}

// DecideOwner requires that e includes the result of DescribeCluster for record, which is an unconfirmed volume of cluster.
func (e Evidence) DecideOwner(cluster string, record catalog.Volume) Decision {
	ownIndex := slices.IndexFunc(e.Copies, func(c Copy) bool { return c.Cluster == cluster && c.Volume == record.ID })
	if ownIndex < 0 { // It is purged, and remains only for its snapshots.
		return Decision{Volume: record, Verdict: VerdictOwn, Epoch: record.OwnershipEpoch}
	}
	own := e.Copies[ownIndex]
	decided := Decision{Volume: record, Verdict: VerdictOwn, Epoch: own.Epoch, HighestEpoch: max(e.ImportedEpoch, e.UndecidedEpoch)}
	if e.UndecidedEpoch > own.Epoch {
		decided.Verdict = VerdictUnproved
	}
	// Two clusters have one epoch if a source has aborted a move whose destination had lost its record.
	if e.ImportedEpoch > own.Epoch || e.ImportedEpoch == own.Epoch && slices.ContainsFunc(e.Destinations, func(name string) bool { return name != cluster }) {
		decided.Verdict, decided.Successors = VerdictRename, e.Destinations
	}
	for index, other := range e.Copies {
		decided.HighestEpoch = max(decided.HighestEpoch, other.Epoch)
		// The moves of earlier releases have raised no epoch.
		order := cmp.Or(cmp.Compare(other.Epoch, own.Epoch), cmp.Compare(other.ImportedTime, own.ImportedTime))
		switch {
		case index == ownIndex, order < 0 && other.Leaving == catalog.UnconfirmedMove:
		case other.Epoch > own.Epoch && own.hasDeparted && e.canReplace(other, own, record):
			decided.Verdict, decided.Successors = VerdictRemove, []string{other.Cluster}
			return decided
		case order > 0, other.Leaving == 0:
			decided.Verdict, decided.Successors = VerdictRename, append(slices.Clip(decided.Successors), other.Cluster)
		case decided.Verdict == VerdictOwn: // The other copy is equal, or its cluster has yet to learn the outcome of its move.
			decided.Verdict = VerdictUnproved
		}
	}
	return decided
}

// canReplace reports whether later is complete and has all writes of record, which own describes.
// That needs an arrival after those writes, and no loss of them that record does not share.
func (e Evidence) canReplace(later, own Copy, record catalog.Volume) bool {
	if later.IsIncomplete || later.IsHydrating && e.IncompleteEpoch > own.Epoch {
		return false
	}
	for _, lost := range later.AmbiguousTimes {
		isShared := slices.ContainsFunc(record.AmbiguousTimes, func(shared clock.Interval) bool { return shared.Contains(lost.Earliest) })
		coversLog := len(record.Segments) > 0 && lost.Contains(record.PublishedTime+1)
		if coversLog || !isShared && lost.Earliest <= record.PublishedTime && lost.Latest >= record.EarliestTime {
			return false
		}
	}
	return later.ImportedTime >= record.PublishedTime
}
