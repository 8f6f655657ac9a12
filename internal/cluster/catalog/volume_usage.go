package catalog

import "github.com/varve-storage/varve/internal/base/id"

// A VolumeUsage is stale once its error may exceed both toleratedDriftBlocks and 1/maxDriftDivisor of the live blocks.
const (
	maxDriftDivisor      = 16
	toleratedDriftBlocks = 16
)

// VolumeUsage estimates the non-zero blocks of a volume, as if no two were equal. Every publish
// adjusts it without reading the index, and a measurement corrects it when it is stale.
type VolumeUsage struct {
	// LiveBlocks are in the present state, and RetainedBlocks in any retained state.
	LiveBlocks, RetainedBlocks int64
	// DriftBlocks estimates the error that the publishes since the last measurement have added.
	DriftBlocks int64 `cbor:",omitempty"`
	// MeasuredRevision is the revision of the record whose root was last measured.
	MeasuredRevision id.Revision `cbor:",omitempty"`
}

// IsStale reports whether u, which may be nil, needs a measurement.
func (u *VolumeUsage) IsStale() bool {
	return u == nil || u.DriftBlocks > max(u.LiveBlocks/maxDriftDivisor, toleratedDriftBlocks)
}

// Invalidate makes u stale until a measurement that starts later.
func (u *VolumeUsage) Invalidate() {
	u.DriftBlocks += max(u.LiveBlocks, u.RetainedBlocks, toleratedDriftBlocks+1)
}

// CorrectUsage stores the usage that was measured for an earlier record, plus the adjustments
// of the publishes since. It does nothing if another measurement was stored in between.
func (v *Volume) CorrectUsage(earlier Volume, measured VolumeUsage) {
	switch {
	case v.Usage == nil:
		if v.Root != earlier.Root {
			measured.Invalidate()
		}
	case earlier.Usage == nil || earlier.Usage.MeasuredRevision != v.Usage.MeasuredRevision:
		return
	default:
		measured.LiveBlocks += v.Usage.LiveBlocks - earlier.Usage.LiveBlocks
		measured.RetainedBlocks += v.Usage.RetainedBlocks - earlier.Usage.RetainedBlocks
		measured.DriftBlocks = v.Usage.DriftBlocks - earlier.Usage.DriftBlocks
	}
	measured.MeasuredRevision = earlier.Revision
	v.Usage = &measured
}
