package catalog

import (
	"slices"
	"strconv"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
)

// MaxRelatedIDCount bounds Volume.FormerIDs and Volume.Ancestors, because every publish rewrites the record.
const MaxRelatedIDCount = 256

// limitRelatedIDs returns the first and the newest of volumeIDs.
func limitRelatedIDs(volumeIDs []id.Volume) []id.Volume {
	if excessCount := len(volumeIDs) - MaxRelatedIDCount; excessCount > 0 {
		return slices.Concat(volumeIDs[:1], volumeIDs[1+excessCount:])
	}
	return volumeIDs
}

// ListIDs returns the IDs that the volume has had in any cluster, oldest first.
func (v Volume) ListIDs() []id.Volume { return append(slices.Clip(v.FormerIDs), v.ID) }

// ChangeID gives the record the ID that it has after a move.
func (v *Volume) ChangeID(volumeID id.Volume) {
	if volumeID != v.ID {
		v.FormerIDs, v.ID = limitRelatedIDs(v.ListIDs()), volumeID
	}
}

// ListAncestors returns Ancestors or, if an earlier release has written the record, the source in Origin.
func (v Volume) ListAncestors() []id.Volume {
	if len(v.Ancestors) > 0 {
		return v.Ancestors
	}
	text, _, _ := strings.Cut(v.Origin, "/")
	sourceID, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return nil
	}
	return []id.Volume{id.Volume(sourceID)}
}

// IsAncestryComplete reports whether the record by itself proves that the volume has no further ancestors.
func (v Volume) IsAncestryComplete() bool {
	return v.Origin == "" || v.HasAllAncestors && len(v.Ancestors) > 0
}

// ListCloneAncestors returns the Ancestors of a clone of the volume.
func (v Volume) ListCloneAncestors() []id.Volume {
	return limitRelatedIDs(slices.Concat(v.ListAncestors(), v.ListIDs()[:1]))
}

// InheritAncestors completes Ancestors with those of source, if source is the first that the record names.
func (v *Volume) InheritAncestors(source Volume) (hasChanged bool) {
	ancestors := v.ListAncestors()
	if len(ancestors) == 0 || source.Origin == "" || !slices.Contains(source.ListIDs(), ancestors[0]) {
		return false
	}
	v.Ancestors = limitRelatedIDs(slices.Concat(source.ListCloneAncestors(), ancestors[1:]))
	v.HasAllAncestors = source.IsAncestryComplete()
	return true
}

// MayDescendFrom reports whether the record names source as an ancestor. If Ancestors is
// full, it also accepts every earlier clone with the same first ancestor, which it may omit.
func (v Volume) MayDescendFrom(source Volume) bool {
	ancestors, sourceIDs := v.ListAncestors(), source.ListIDs()
	if slices.ContainsFunc(ancestors, func(ancestor id.Volume) bool { return slices.Contains(sourceIDs, ancestor) }) {
		return true
	}
	return len(ancestors) == MaxRelatedIDCount && ancestors[0] == source.ListCloneAncestors()[0] && source.CreatedAt < v.CreatedAt
}
