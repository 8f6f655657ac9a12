package volume

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/export/blockio"
)

// Backend is the block device of one attachment.
type Backend = blockio.Backend

// Exporter makes a Backend reachable for clients on this node.
type Exporter interface {
	// Export may wait for reads of the Backend. The context aborts it, and Unexport must then follow.
	// A repeated call keeps the clients of the same Backend, and replaces a deleted socket.
	Export(context.Context, Export, Backend) (ExportInfo, error)
	// Unexport stops serving a Backend. The requests of a block device then wait for the next
	// Export or for PruneDevices. Manager.Close does not call it.
	Unexport(Export)
	// FindDeviceUser describes what uses the block device of an export. It returns "" if nothing does.
	FindDeviceUser(context.Context, Export) (string, error)
	// PruneDevices removes the block devices that are not exported and whose attachment has
	// ended, including those of an earlier process.
	PruneDevices(hasEnded func(id.Volume, id.Attachment) (bool, error)) error
}

// Export describes an attachment to the Exporter.
type Export struct {
	Volume     id.Volume
	Attachment id.Attachment
	Name       string
	Device     bool
	SectorSize block.SectorSize
}

// ExportInfo tells a client how to reach an attachment.
type ExportInfo struct {
	URI    string
	Device string
}

// Info describes a volume.
type Info struct {
	ID          id.Volume
	Name        string
	SizeBytes   uint64
	SectorSize  block.SectorSize
	Retention   time.Duration
	Labels      map[string]string
	Hold        bool
	WriteLimits catalog.WriteLimits
	Usage       Usage
	CreatedAt   clock.Timestamp
	// EarliestTime is the oldest restorable instant.
	EarliestTime clock.Timestamp
	// ExpiredTimes are the ranges that Trimmer.Expire has dropped, in order.
	ExpiredTimes []clock.OpenInterval `cbor:",omitempty"`
	// LastExpiry is the last expiry that had an age as a bound, or nil.
	LastExpiry *catalog.VolumeExpiry `cbor:",omitempty"`
	// DeletedAt is zero unless the volume is deleted and still recoverable.
	DeletedAt   clock.Timestamp
	Epoch       id.Epoch
	DetachCount uint64 `cbor:",omitempty"`
	// AttachedNode is empty for a detached volume.
	AttachedNode id.Node
	// AttachmentID is nil for a detached volume.
	AttachmentID *id.Attachment `cbor:",omitempty"`
	// LogNodes are the members of the newest open log segment.
	LogNodes []id.Node
	// Hydrated is false while blocks may still be in another cluster only.
	Hydrated bool
	// HasMoved means that the volume has arrived by a move or a promotion.
	HasMoved bool
	// SourceInstant is the instant that a clone has copied, and zero for any other volume.
	SourceInstant Instant
}

// Instant selects a state of a volume. At most one of Time and Snapshot is set; the zero value is the present.
type Instant struct {
	Time     clock.Timestamp
	Snapshot string
	// Age is positive if a client computed Time from it.
	Age time.Duration
}

// Precondition makes a delayed duplicate of a request harmless. The request fails with
// ErrPreconditionFailed unless the volume has this ID and Epoch. The zero value always holds.
type Precondition struct {
	Volume id.Volume
	Epoch  id.Epoch
}

// CreateRequest holds the parameters of Lifecycle.Create.
type CreateRequest struct {
	Name string
	// SizeBytes is rounded up to a multiple of block.Size.
	SizeBytes uint64
	// SectorSize defaults to 512, or to 4,096 below cluster version 2. The default matches any existing volume.
	SectorSize block.SectorSize
	// Retention defaults to DefaultRetention.
	Retention   time.Duration
	Labels      map[string]string
	WriteLimits catalog.WriteLimits
	// IsExclusive requires that every other volume with the stem of Name is deleted.
	IsExclusive bool
}

// CloneRequest holds the parameters of Lifecycle.Clone.
type CloneRequest struct {
	Source string
	Name   string
	At     Instant
	// SizeBytes defaults to the size of Source at the instant, and may not be smaller.
	SizeBytes uint64
	// Retention defaults to the retention of Source.
	Retention time.Duration
	Labels    map[string]string
	// IsExclusive is as in CreateRequest.
	IsExclusive bool
}

// ListRequest holds the parameters of Registry.List.
type ListRequest struct {
	IncludeDeleted bool
	NamePrefix     string
}

// AttachRequest holds the parameters of Attachments.Attach.
type AttachRequest struct {
	Name string
	// Node defaults to the node of the present attachment if it is up and Force is
	// false, and otherwise to the node that receives the request.
	Node id.Node
	// Force fences the present writer, also one on Node, and makes a new attachment.
	Force bool
	// TakeoverDelay, if positive, implies Force if the writer's node has been down for that long.
	TakeoverDelay time.Duration
	// ForFormat preserves the state that Attachments.BeginFormat recorded.
	ForFormat    bool
	Device       bool
	Precondition Precondition
	// DetachCount, if set, must be that of the volume, so a request that a detach has overtaken attaches nothing.
	DetachCount *uint64
	// Attempt, if set, attaches nothing once a later one has started, or Attach has stopped waiting for Node.
	Attempt catalog.Attempt
}

// AttachAtRequest holds the parameters of Views.AttachAt.
type AttachAtRequest struct {
	Name string
	At   Instant
	// Node defaults to the node that receives the request.
	Node   id.Node
	Device bool
	// DetachCount is that of AttachRequest.
	DetachCount *uint64
	// Attempt, if set, creates no view once a later one has started.
	Attempt catalog.Attempt
}

// Attachment describes an exported writer or read-only view.
type Attachment struct {
	ExportInfo
	ID   id.Attachment
	Node id.Node
	// Epoch is zero for a read-only view.
	Epoch id.Epoch
	// Time is the instant of a read-only view, and zero for a writer.
	Time clock.Timestamp
}

// DetachRequest holds the parameters of Attachments.Detach.
type DetachRequest struct {
	Name string
	// Node, if set, makes the request do nothing unless the volume is attached there.
	Node id.Node
	// TakeoverDelay, if positive, makes the request fail unless the writer's node has been down for that long.
	TakeoverDelay time.Duration
	Precondition  Precondition
	// SkipFenceResumption leaves an interrupted fence of a detached volume incomplete.
	SkipFenceResumption bool
}

// DeleteRequest holds the parameters of Lifecycle.Delete.
type DeleteRequest struct {
	Name string
	// Force fences the writer of an attached volume.
	Force        bool
	Precondition Precondition
}

// RestoreRequest holds the parameters of Restorer.Restore.
type RestoreRequest struct {
	Name string
	To   Instant
	// Force fences the writers of attached volumes.
	Force bool
	// DryRun validates the request, but restores and fences nothing.
	DryRun bool
	// CountChanges makes a dry run set ChangedBytes, at a cost proportional to the changes.
	CountChanges bool
	Precondition Precondition
	// PlanID, if set, names a RestorePlan. It restores each volume once, and none after its end.
	PlanID string
}

// RestoreResult is the outcome of Restorer.Restore.
type RestoreResult struct {
	RestoredTo clock.Timestamp
	// UndoTime is the last instant of the state that the restore replaced.
	UndoTime clock.Timestamp
	// IsAlreadyRestored means that another request has restored the volume for the plan, and that this one changed nothing.
	IsAlreadyRestored bool
	// ChangedBytes is set by a dry run with CountChanges.
	ChangedBytes uint64
}

// Snapshot describes a named instant of a volume.
type Snapshot struct {
	Volume    string
	Name      string
	Time      clock.Timestamp
	SizeBytes uint64
	// Origin is that of CreateExclusiveSnapshot.
	Origin string
	// RequestedAge is the Instant.Age of the request that created the snapshot.
	RequestedAge time.Duration
	// DeletedAt is set while the snapshot is deleted but recoverable.
	DeletedAt clock.Timestamp
}

// Mapping is the result of HistoryReader.Map.
type Mapping struct {
	// Hash is zero for a block that reads as zeros.
	Hash block.Hash
	Time clock.Timestamp
}

// HistoryRequest holds the parameters of HistoryReader.ReadHistory.
type HistoryRequest struct {
	Name string
	// From defaults to the earliest retained instant, and To to the present.
	From, To clock.Timestamp
	// Bucket defaults to a sixtieth of the range, rounded up to whole seconds.
	Bucket time.Duration
}

// History is the write activity and the events of a volume in [From, To).
type History struct {
	timeindex.History
	From, To clock.Timestamp
	Bucket   time.Duration
}

// Range is a range of bytes in a volume.
type Range struct {
	Offset block.Offset
	Length uint64
}
