package gateway

import (
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// The read and lookup methods go from a requester to a shard, and from a shard to the source.
var (
	demandReadMethod     = transport.Method{Code: 0x0810, Lane: transport.LaneRead, Name: "move.read"}
	backgroundReadMethod = transport.Method{Code: 0x0811, Lane: transport.LaneBulk, Name: "move.background-read"}
	lookupMethod         = transport.Method{Code: 0x0812, Lane: transport.LaneRead, Name: "move.lookup"}
	storeMethod          = transport.Method{Code: 0x0813, Lane: transport.LaneBulk, Name: "move.store"}
	findMethod           = transport.Method{Code: 0x0814, Lane: transport.LaneBulk, Name: "move.find"}
)

var (
	// ErrMoveClosed reports a pull under a move that does not permit it.
	ErrMoveClosed = transport.NewError(0x0810, "move is not open")
	// ErrMissingAtSource reports a block that neither cluster has.
	ErrMissingAtSource = transport.NewError(0x0811, "the source cluster has no copy of a block")
	errShardFull       = transport.NewError(0x0812, "too many blocks are queued for the link")
)

// Priority orders the pulls of a link. A lower value goes first.
type Priority uint8

// The priorities.
const (
	PriorityDemand Priority = iota
	// priorityForwarded is for the background pulls of a later move, whose own window bounds them.
	priorityForwarded
	PriorityHot
	PriorityIndex
	PriorityLive
	PriorityHistory
	priorityCount
)

func (p Priority) String() string {
	return [...]string{"demand", "forwarded", "hot", "index", "live", "history", "invalid"}[min(p, priorityCount)]
}

// isDeferrable reports whether the volume runs at full speed without the blocks.
func (p Priority) isDeferrable() bool { return p >= PriorityLive }

// isPacedAtSource omits PriorityIndex, which has a hundredth of a move's bytes, and sets the recovery point of a standby.
func (p Priority) isPacedAtSource() bool { return p != PriorityDemand && p != PriorityIndex }

func (p Priority) getReadMethod() transport.Method {
	if p == PriorityDemand {
		return demandReadMethod
	}
	return backgroundReadMethod
}

// pullRequest names blocks. The reply of a read has one block.Encoded for each, empty if there is no copy.
type pullRequest struct {
	Move     id.Move
	Priority Priority
	Hashes   []block.Hash
	// NodeCount is that of the destination, from which the source computes the rate of a shard.
	NodeCount int `cbor:",omitempty"`
	// The remaining fields are for the shard, and do not cross the link.
	Shard       int  `cbor:",omitempty"`
	IsForwarded bool `cbor:",omitempty"`
	// IsLocalMiss means that the requester has just searched the pool.
	IsLocalMiss bool `cbor:",omitempty"`
	// PutDelay is how long the put of a pulled block may wait to share messages and syncs.
	PutDelay time.Duration `cbor:",omitempty"`
	// Generation is the least GC stamp that a store leaves on the blocks.
	Generation id.Generation `cbor:",omitempty"`
	isGrouped  bool
}

// lookupRequest asks for the pages and data blocks of a plan. The reply is a []block.Block.
type lookupRequest struct {
	Move  id.Move
	Plan  timeindex.LookupPlan
	Shard int `cbor:",omitempty"`
}

// StoreResult describes the work of StoreBlocks.
type StoreResult struct {
	// SkippedCount blocks needed neither a pull nor a put.
	SkippedCount uint64
	PulledBytes  uint64
}
