package catalog

import (
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

// Volume is the catalog record of a volume. Field names are part of the stored format.
type Volume struct {
	ID id.Volume
	// Name is unique in the cluster. A deleted volume keeps it until RemoveVolume.
	Name string
	// Revision is the revision of the record's last change. The catalog sets it.
	Revision  id.Revision `cbor:"-"`
	SizeBytes uint64
	Retention time.Duration
	Labels    map[string]string `cbor:",omitempty"`
	CreatedAt clock.Timestamp
	// Has512ByteSectors needs cluster version 2, and never changes.
	Has512ByteSectors bool `cbor:",omitempty"`
	// Origin describes the source of a clone, so that a repeated request recognizes its result.
	Origin string `cbor:",omitempty"`
	// OriginAge is positive if a client computed the time in Origin from it.
	OriginAge time.Duration `cbor:",omitempty"`
	// OriginTime is the instant that a clone has copied. It, Ancestors and FormerIDs are zero after a node of an earlier release has rewritten the record.
	OriginTime clock.Timestamp `cbor:",omitempty"`
	// RequestHash is Attempt.HashRequest of the request that created a clone.
	RequestHash uint64 `cbor:",omitempty"`
	// Ancestors has an ID of each volume that a clone descends from, oldest first.
	Ancestors []id.Volume `cbor:",omitempty"`
	// HasAllAncestors is set if Ancestors starts with a volume that is no clone. An earlier release drops it.
	HasAllAncestors bool `cbor:",omitempty"`
	// FormerIDs are the IDs that the volume had before its moves, oldest first.
	FormerIDs []id.Volume `cbor:",omitempty"`
	// ImportedTime is the PublishedTime at which the volume last arrived. It is zero after a node of an earlier release has rewritten the record.
	ImportedTime clock.Timestamp `cbor:",omitempty"`
	// EarliestTime is the oldest restorable instant.
	EarliestTime clock.Timestamp
	// DeletedAt is non-zero while the volume is deleted but recoverable.
	DeletedAt clock.Timestamp `cbor:",omitempty"`
	// Hold suspends trimming.
	Hold        bool        `cbor:",omitempty"`
	WriteLimits WriteLimits `cbor:",omitempty"`
	// WriteRate is nil until a writer publishes at cluster version 2.
	WriteRate *WriteRate `cbor:",omitempty"`
	// Formatting means that every write so far belongs to an unfinished creation of a file system.
	Formatting bool `cbor:",omitempty"`

	Epoch      id.Epoch
	Attachment *Attachment `cbor:",omitempty"`
	// DetachCount changes with every detach request that keeps Epoch. It is zero after a node of an earlier release has rewritten the record.
	DetachCount uint64 `cbor:",omitempty"`
	// LeaseOutstanding means that a writer of cluster version 2 may still hold a read lease.
	LeaseOutstanding bool `cbor:",omitempty"`
	// Segments is the unpublished part of the write log, oldest first.
	Segments []Segment `cbor:",omitempty"`
	// GCHold is set while Segments may name blocks in the pool.
	GCHold *GCHold `cbor:",omitempty"`

	Root              block.Hash
	PublishedSequence id.Sequence
	// PublishedTime is the instant through which Root is complete. All later timestamps are greater.
	PublishedTime clock.Timestamp
	// ConfirmedTimestamp belongs to an acknowledged write. AmbiguousTimes accounts for the timestamps through it, as for published ones.
	// A writer sets it after a step of cluster time. It is void unless Segments has that write.
	ConfirmedTimestamp clock.Timestamp `cbor:",omitempty"`
	// AmbiguousTimes are the disjoint ranges whose state is unknown, because cluster time stepped or writes were lost.
	AmbiguousTimes []clock.Interval `cbor:",omitempty"`
	// LostTail is set while Segments may hold the first writes of one of those ranges.
	LostTail *LostTail `cbor:",omitempty"`
	// ExpiredTimes are the sorted, disjoint ranges that an administrator has removed from Root.
	ExpiredTimes []clock.OpenInterval `cbor:",omitempty"`
	// RetentionGaps are the ranges that did not count toward Retention in the clusters that the volume has left.
	RetentionGaps []clock.Interval `cbor:",omitempty"`
	// Usage is nil until Root is measured at cluster version 2.
	Usage *VolumeUsage `cbor:",omitempty"`
	// LastExpiry is the last expiry that had an age as a bound, or nil.
	LastExpiry *VolumeExpiry `cbor:",omitempty"`
	// LastRestore is zero if the volume was never restored.
	LastRestore VolumeRestore
	// RestoreFence is set from the fence of a restore until its publish.
	RestoreFence RestoreFence `cbor:",omitempty"`
	// PendingStamp is set while a restore or resize may hold a timestamp that it has not published.
	PendingStamp PendingStamp `cbor:",omitempty"`
	// Imports lists the moves whose blocks may still be remote.
	Imports []id.Move `cbor:",omitempty"`
	// Lineage is zero until the volume moves or is renamed; use GetLineage. It and OwnershipEpoch need cluster version 3.
	Lineage        id.Lineage        `cbor:",omitempty"`
	OwnershipEpoch id.OwnershipEpoch `cbor:",omitempty"`
	// Leaving is the move that is handing the volume to another cluster.
	Leaving id.Move `cbor:",omitempty"`
	// ClaimedName is the name that a volume with UnconfirmedMove gets if this cluster is its owner.
	ClaimedName string `cbor:",omitempty"`
}

// GetSectorSize returns the logical sector size of the volume's block devices.
func (v Volume) GetSectorSize() block.SectorSize {
	if v.Has512ByteSectors {
		return block.SectorSize512
	}
	return block.SectorSize4096
}

// Attachment names the writer of a volume.
type Attachment struct {
	ID     id.Attachment
	Node   id.Node
	Boot   id.Boot
	Device bool `cbor:",omitempty"`
	// RequestHash is Attempt.HashRequest of the attach request. It is zero after a node of an earlier release has rewritten the record.
	RequestHash uint64 `cbor:",omitempty"`
	// ForFormat means that every request that got this attachment had that option. An earlier release clears it.
	ForFormat bool `cbor:",omitempty"`
}

// WriteRate describes the writes of a volume up to Time. Package space computes it.
type WriteRate struct {
	Time clock.Timestamp
	// UsualBytesPerSecond is the mean over Observed, which is time spent attached.
	Observed                                  time.Duration
	UsualBytesPerSecond, RecentBytesPerSecond float64
	// ExcessBytes is what the volume has recently written beyond its usual rate.
	ExcessBytes float64
	// Refused is set while writes are refused. It has the rate at the first refusal, and the Time of the last.
	Refused *WriteRate `cbor:",omitempty"`
	// WasExceeded means that the rate was a cause of those refusals.
	WasExceeded bool `cbor:",omitempty"`
}

// WriteLimits are the highest write rates of a volume. Zero means no limit.
type WriteLimits struct {
	WritesPerSecond uint64 `cbor:",omitempty"`
	BytesPerSecond  uint64 `cbor:",omitempty"`
}

// GCHold keeps the garbage collector from deleting any block with a stamp at or above Generation.
type GCHold struct {
	// ID is zero if no writer may log further references under the hold.
	ID         id.GCHold
	Generation id.Generation
}

// Member is one run of a node process.
type Member struct {
	Node id.Node
	Boot id.Boot
}

// Segment is one segment of a volume's write log.
type Segment struct {
	ID      id.Segment
	Epoch   id.Epoch
	Members []Member
	First   id.Sequence
	Closed  bool `cbor:",omitempty"`
	// End is the exclusive end of a closed segment.
	End id.Sequence `cbor:",omitempty"`
	// Verified means that the writer has checked the identity of each member. It is set from version.Cluster2.
	Verified bool `cbor:",omitempty"`
	// StaleTimes are pauses of members that the writer may have shared. A recovery sets it, from version.Cluster3.
	StaleTimes []clock.Interval `cbor:",omitempty"`
}

// AttachedVolume is an entry of the index of attachments by node.
type AttachedVolume struct {
	Volume     id.Volume
	Name       string
	Epoch      id.Epoch
	Attachment Attachment
	// WriteLimits makes a change of the limits reach the node's watch. Older releases omit it.
	WriteLimits WriteLimits `cbor:",omitzero"`
}

// VolumeRestore identifies a restore, so that a repetition of it can be recognized.
type VolumeRestore struct {
	To, UndoTime clock.Timestamp
	// Sequence is the last write before the restore.
	Sequence id.Sequence

	// The remaining fields describe the last execution, whereas a repetition keeps UndoTime.
	// They are zero after a node of an earlier release has rewritten the record.
	Time clock.Timestamp `cbor:",omitempty"`
	// FencedEpoch is the epoch that the first attempt of the restore ended.
	FencedEpoch id.Epoch `cbor:",omitempty"`
	PlanID      string   `cbor:",omitempty"`
	// RequestRevision orders commands. It is the revision of the plan or, without one, of the fence.
	RequestRevision id.Revision `cbor:",omitempty"`
}

// PendingStamp identifies one attempt to publish a restore, or a resize without a writer. It is void in any other epoch.
type PendingStamp struct {
	Epoch id.Epoch `cbor:",omitempty"`
	// ID is random, and names no pin record.
	ID id.Pin `cbor:",omitempty"`
	// Attempt counts from zero.
	Attempt int `cbor:",omitempty"`
}

// RestoreFence lets an interrupted restore continue under its first precondition. It is void once another fence follows.
type RestoreFence struct {
	// RequestEpoch is the epoch in the precondition, and FencedEpoch the one that the last attempt ended.
	RequestEpoch id.Epoch        `cbor:",omitempty"`
	FencedEpoch  id.Epoch        `cbor:",omitempty"`
	To           clock.Timestamp `cbor:",omitempty"`
}
