// Package datapath serves the reads and writes of the volumes attached to a node.
//
// A write is compressed on the caller's goroutine, and then passes the stages of its Writer:
//  1. admissionQueue, the only place where it can be delayed or refused.
//  2. stager, which puts the blocks of a direct write in the pool, and passes other writes on.
//  3. sequencer, which timestamps and logs it, and acknowledges it on the goroutine that receives the log's quorum.
//  4. logTail, from which reads see it. The tail indexes the log, and caches payloads while the node has memory for them.
//  5. destager, which hashes, puts and publishes it when the node's scheduler permits.
//
// Invariants:
//   - Writes are admitted in their order of arrival, with their memory, log space and pool space reserved.
//   - No write of a closed connection is admitted after another connection's write that followed the close.
//   - Timestamps increase strictly with the sequence, and are never before the issue of a write.
//   - A request is acknowledged after it is durable and cluster time has passed its timestamp,
//     unless the catalog records that timestamp as ambiguous.
//   - A request becomes visible to reads atomically, just before it is acknowledged.
//   - A read succeeds only if the log's members have confirmed the writer since it arrived.
//   - A write never waits for a read, and the lock is never held during I/O or hashing.
package datapath

import (
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/heat"
)

// MaxRequestSize is the largest length of a write in bytes.
const MaxRequestSize = 32 << 20

var (
	// ErrFenced reports that the volume has a newer epoch than its writer. The attachment may continue in another process.
	ErrFenced = fmt.Errorf("writer is fenced: %w", syscall.ESHUTDOWN)
	// ErrClosed reports a request after Close or Abort.
	ErrClosed = fmt.Errorf("volume is no longer attached: %w", syscall.ESHUTDOWN)
	// ErrInvalidRange reports a request that is outside the volume or longer than MaxRequestSize.
	ErrInvalidRange = fmt.Errorf("invalid range: %w", syscall.EINVAL)
	// ErrReadOnly reports a write to a PastView.
	ErrReadOnly = fmt.Errorf("view of a past instant: %w", syscall.EROFS)
)

// Limits bounds the unpublished writes of a node, in the units of record.Cost.
type Limits struct {
	// NodeBytes is the log budget of all volumes together. Little memory or disk space lowers it.
	NodeBytes int64
	// VolumeBytes is the log budget of one volume. A low measured rate of urgent destage lowers it.
	VolumeBytes int64
	// ShortTailBytes is the longest tail that a detach publishes, and the length to which a move drains one.
	ShortTailBytes int64
	// CacheBytes is the memory of all tails above which a frozen batch loses its payloads. A small memory budget lowers it.
	CacheBytes int64
	// BatchBytes and BatchAge start the destage of a volume's writes, whichever is reached first.
	// BatchAge sets the catalog's write rate: one transaction per BatchAge for each slow volume. A high load lowers it.
	BatchBytes int64
	BatchAge   time.Duration
	// DirectQueueBytes is the length of a volume's unacknowledged writes from which they are direct.
	// Large clusters and the volume's own commits raise it. Zero disables direct writes.
	DirectQueueBytes int64
	// DirectPutTimeout is when direct writes are logged with their data instead, because a put
	// needs particular nodes and the log needs any three. Load alone must not reach it.
	DirectPutTimeout time.Duration
}

// DefaultLimits suits a node that hosts a volume with 50,000 writes per second.
var DefaultLimits = Limits{
	NodeBytes:        4 << 30,
	VolumeBytes:      2 << 30,
	ShortTailBytes:   32 << 20,
	CacheBytes:       1 << 30,
	BatchBytes:       8 << 20,
	BatchAge:         20 * time.Second,
	DirectQueueBytes: 1536 << 10,
	DirectPutTimeout: 10 * time.Second,
}

// Config holds what the writers of one node share.
type Config struct {
	Catalog   *catalog.Catalog
	Log       *writelog.Client
	Members   membership.View
	Pool      pool.Writer
	Destage   *destage.Service
	Clock     clock.Tracker
	Budget    *Budget
	Heat      *heat.Store
	Scheduler *scheduling.Scheduler
	Logger    *slog.Logger
}

func checkRange(offset block.Offset, length, sizeBytes uint64) error {
	if uint64(offset) > sizeBytes || length > sizeBytes-uint64(offset) {
		return fmt.Errorf("%w: offset %d, length %d, volume size %d", ErrInvalidRange, offset, length, sizeBytes)
	}
	return nil
}
