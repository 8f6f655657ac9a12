// Package space reserves log and pool space for writes before they are acknowledged.
//
// Writes reserve from the Account of their node, without a message. Each node reports its free
// space and its reservations to one voter, whose ledger answers with the account's new limits.
//
// Invariants:
//   - A ledger raises a limit only while the limits of all nodes together fit in the log,
//     and in half of what the pool can take before a partition has fewer than three holders with space.
//   - A write is refused only if it would not fit once all others are published, or by Level.CheckRate.
//   - Waiting writes are granted in their order of arrival, on a node and among nodes.
//   - The ledger is not stored, and no durability depends on it. Without one, writes continue under local limits.
package space

import (
	"fmt"
	"syscall"

	"github.com/varve-storage/varve/internal/base/units"
)

// minFreeBytes keeps small writes from alternating between success and refusal as index pages come and go.
const minFreeBytes = 1 << 20

var (
	// ErrFull reports a write for which the pool or the log has no space.
	ErrFull = fmt.Errorf("block pool is full: %w", syscall.ENOSPC)
	// ErrRateExceeded reports a write that would take the last space from volumes that write at their usual rate.
	ErrRateExceeded = fmt.Errorf("block pool is nearly full, and the volume writes too fast: %w", syscall.ENOSPC)
)

// Amount is space for one copy of some writes.
type Amount struct{ PoolBytes, LogBytes int64 }

func newAmount(byteCount int64) Amount { return Amount{byteCount, byteCount} }

func (a Amount) add(b Amount) Amount {
	return Amount{a.PoolBytes + b.PoolBytes, a.LogBytes + b.LogBytes}
}

func (a Amount) raiseTo(b Amount) Amount {
	return Amount{max(a.PoolBytes, b.PoolBytes), max(a.LogBytes, b.LogBytes)}
}

func (a Amount) fitsIn(limit Amount) bool {
	return a.PoolBytes <= limit.PoolBytes && a.LogBytes <= limit.LogBytes
}

// Level is the fill level of the cluster, in bytes of one copy. The zero value is unknown, and refuses nothing.
type Level struct {
	IsKnown bool
	// CapacityBytes is the stored data plus FreeBytes. Reservations are not subtracted, because destage may still return them.
	CapacityBytes, FreeBytes int64
	// ReservedBytes is the part of FreeBytes that unpublished writes may take. It is zero from the ledger of an earlier release.
	ReservedBytes int64 `cbor:",omitempty"`
	// MaxWriteBytes is the largest reservation that fits once all others have ended.
	MaxWriteBytes int64
	// NodeShareBytes is what each node can reserve while all do.
	NodeShareBytes int64
	// UsableShare is the median share of a node's capacity that the pool can fill. It is zero from the ledger of an earlier release.
	UsableShare float64 `cbor:",omitempty"`
}

// IsFull reports whether all writes are refused.
func (l Level) IsFull() bool { return l.CheckSize(1) != nil }

// CheckSize returns ErrFull if no wait can make room for byteCount.
func (l Level) CheckSize(byteCount int64) error {
	if l.IsKnown && byteCount > l.MaxWriteBytes {
		return fmt.Errorf("%w: a write needs %s, and can have %s", ErrFull, units.FormatBytes(uint64(byteCount)), units.FormatBytes(uint64(l.MaxWriteBytes)))
	}
	return nil
}

// Measurement is the disk space of one node.
type Measurement struct {
	// Free has the bytes that the block store can take before its reserve, and the unpublished bytes that the log store can hold.
	Free Amount
	// StoredBytes is the size of the block store.
	StoredBytes int64
	// HasTailReserve is false once only the space for index pages is left.
	HasTailReserve bool
}
