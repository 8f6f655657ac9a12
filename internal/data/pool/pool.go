// Package pool stores blocks by hash on the nodes of a cluster.
//
// A Client sends puts and gets to the holders that the placement table names.
// A Server answers them from one node's block store.
//
// Invariants:
//   - A put succeeds only after three distinct nodes have synced every block
//     with a GC stamp at or above the returned generation. That includes
//     blocks that already exist: existence is never cached.
//   - A server refuses a put made under an older table than its own, and
//     reports a table as installed only after the puts of older tables ended.
//   - A spare receives a copy only if an owner is down, fails, or lags behind its peers.
//   - A get returns only content that matches its hash.
//   - A get returns ErrNotFound only after every holder has searched all its disks, in an
//     order that cannot miss a block that is being handed off.
package pool

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

var (
	// ErrNotFound reports that no disk has an intact copy of a block.
	ErrNotFound = errors.New("block not found")
	// ErrFull reports that too few holders of a block have space for it.
	ErrFull = errors.New("block pool is full")
	// ErrUnavailable reports that too few holders of a block are reachable. Only PutOptions.FailsFast causes it.
	ErrUnavailable = errors.New("too few holders are available")
)

// Reader gets blocks by hash. While a node or disk that may have the only copy of a
// block is unreachable, a get waits until its context ends. See also GetOptions.AbsenceCheck.
type Reader interface {
	// Get returns the verified content of a block. The caller must not modify it.
	Get(ctx context.Context, hash block.Hash, options GetOptions) ([]byte, error)
	// GetMany calls deliver once for each index of hashes, with the verified
	// content. deliver may run concurrently, never runs after GetMany returns,
	// and must not block. content is valid only during the call.
	GetMany(ctx context.Context, hashes []block.Hash, options GetOptions, deliver func(index int, content []byte)) error
}

// GetOptions describes a get. The zero value suits one that a request waits for, under a pinned root.
type GetOptions struct {
	// IsBackground marks a get that no user waits for. It uses the bulk lane, hedges late and does not fill the cache.
	IsBackground bool
	// IsPaced lets the holders delay a background get beside their commits, by up to maxPacingDelay.
	IsPaced bool
	// BypassesCache makes the get ask the holders, so that it fails for a block that was collected.
	BypassesCache bool
	// AbsenceCheck, if set, makes the get return ErrProbablyAbsent instead of waiting, once it reports true.
	// Readers of a root that no pin retains need it. It may run concurrently and repeatedly.
	AbsenceCheck func(context.Context) bool
}

// Prefetcher is a Reader that can fill a cache in the background. Client documents the methods.
type Prefetcher interface {
	Prefetch(hashes []block.Hash, spread time.Duration)
	SizePrefetchBatch(previous PrefetchBatch) PrefetchBatch
}

// Writer puts blocks.
type Writer interface {
	// Put stores three synced copies of each block and returns the GC
	// generation that it stamped them with. It retries until ctx ends, or
	// returns ErrFull.
	Put(ctx context.Context, blocks []block.Block, options PutOptions) (id.Generation, error)
}

// PutOptions describes the urgency of a put. The zero value suits one that a request waits for.
type PutOptions struct {
	// Flow is charged for one copy of the blocks, unless IsCharged is set. The holders obey its class.
	Flow      *scheduling.Flow
	IsCharged bool
	// FailsFast makes the put return ErrUnavailable instead of waiting for nodes that are down or have failed.
	FailsFast bool
	// MaxDelay is how long copies may wait to share messages and syncs with other puts, while the class of Flow is deferrable.
	MaxDelay time.Duration
	// SpreadDeadline, unless it is zero, spreads the copies evenly over the time until then, while the class of Flow is deferrable.
	SpreadDeadline time.Time
	// Reserve is the part of the space that a full pool reserves which the put may use.
	Reserve blockstore.Reserve
}
