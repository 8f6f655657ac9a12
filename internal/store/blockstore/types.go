package blockstore

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

var (
	// ErrNotFound reports that the store has no intact copy of a block. When the
	// call discarded a corrupt copy, the error also matches block.ErrCorrupt.
	ErrNotFound = errors.New("block not found")
	// ErrFull reports that a write would exceed the capacity or use the reserve.
	ErrFull = errors.New("block store is full")
	// ErrUnavailable reports that the store is recovering from a disk or index
	// failure. It says nothing about the presence of a block.
	ErrUnavailable = errors.New("block store is unavailable")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("block store is closed")
	// ErrUnknownVersion reports a file in a format that this release cannot read.
	ErrUnknownVersion = errors.New("unknown block store format version")
)

// Config configures a Store. Only Directories is required.
type Config struct {
	// FS defaults to vfs.Default.
	FS vfs.FS
	// Directories has one directory per disk. The order may change between runs.
	Directories []string
	// CountMissingDisks returns the number of disks that Directories omits because they have failed. Only a metric uses it.
	CountMissingDisks func() int
	// CapacityBytes limits the total size of the store's files. With zero, only the file systems do.
	CapacityBytes uint64
	// KeepFreePercent is the share of the first directory's file system that puts leave free for other programs.
	KeepFreePercent uint64
	// PackBytes is the largest size at which a pack is sealed. The default is 256 MiB, or less on a small store.
	PackBytes uint64
	// CheckpointChangeCount is the number of index changes after which a checkpoint is due. The default is 131,072.
	CheckpointChangeCount int
	// Scheduler, if set, paces the background work.
	Scheduler *scheduling.Scheduler
	// GetClusterVersion selects the format of new checkpoints. The default is version.MaxCluster.
	GetClusterVersion func() version.Cluster
	// OnLoss is called after the store discarded copies or found them unreadable, with a range that
	// contains their hashes. It must not block.
	OnLoss     func(HashRange)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// PutOptions modifies a put.
type PutOptions struct {
	Reserve Reserve
}

// Reserve selects the part of a store's reserve that a put may use.
type Reserve uint8

const (
	// NoReserve is for ordinary puts.
	NoReserve Reserve = iota
	// TailReserve is for writes that were acknowledged before the pool became full.
	TailReserve
	// IndexReserve is for index pages. It exceeds TailReserve, so that a restore always has room.
	IndexReserve
	// BackgroundReserve is for the work that frees space, such as trimming. It exceeds IndexReserve, which restores
	// can use up. That work repeats by itself, so it leaves the last spare packs.
	BackgroundReserve
	// stampReserve is for Store.RaiseStamps: IndexReserve without the last spare packs.
	stampReserve
)

// StampedBlock is a block with the GC stamp to store it under.
type StampedBlock struct {
	block.Block
	Stamp id.Generation
}

// Entry describes one stored block.
type Entry struct {
	Hash  block.Hash
	Stamp id.Generation
	// StoredSize is the encoded length and ContentSize the uncompressed length, in bytes.
	StoredSize, ContentSize uint32
}

// HashRange is an inclusive range of hash prefixes.
type HashRange struct {
	First, Last uint64
}

// AllHashes contains every hash.
var AllHashes = HashRange{Last: math.MaxUint64}

// GetPrefix returns the top 64 bits of hash.
func GetPrefix(hash block.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// Summary is an order-independent digest of a set of (hash, stamp) pairs. It is comparable with ==.
type Summary struct {
	Count uint64
	// ContentBytes is the uncompressed size of the blocks.
	ContentBytes uint64
	// HashDigest covers the hashes alone and StampDigest the (hash, stamp) pairs.
	HashDigest, StampDigest uint64
}

// Totals counts a set of blocks.
type Totals struct {
	BlockCount uint64
	// ContentBytes is their uncompressed size and StoredBytes their encoded size.
	ContentBytes, StoredBytes uint64
}

// Add adds the counts of other.
func (t *Totals) Add(other Totals) {
	*t = Totals{t.BlockCount + other.BlockCount, t.ContentBytes + other.ContentBytes, t.StoredBytes + other.StoredBytes}
}

// AddEntry counts one more block.
func (t *Totals) AddEntry(entry Entry) {
	t.Add(Totals{1, uint64(entry.ContentSize), uint64(entry.StoredSize)})
}

func (t *Totals) subtractEntry(entry Entry) {
	*t = Totals{t.BlockCount - 1, t.ContentBytes - uint64(entry.ContentSize), t.StoredBytes - uint64(entry.StoredSize)}
}

// Usage is the state of a Store.
type Usage struct {
	Totals
	// FileBytes is the size of all packs and of the index.
	FileBytes uint64
	// GarbageBytes is the part of the packs that compaction can free.
	GarbageBytes uint64
	// AvailableBytes is what ordinary puts can still use of CapacityBytes.
	CapacityBytes, AvailableBytes uint64
	// ReserveBytes stay free beyond AvailableBytes.
	ReserveBytes uint64
	// NearlyFull is the early warning. Full means that ordinary puts fail with ErrFull.
	NearlyFull, Full bool
	// Failure is empty unless calls fail with ErrUnavailable, or a disk has stalled.
	Failure string
	Disks   []DiskStatus
}

// DiskStatus is the state of one of Config.Directories.
type DiskStatus struct {
	Directory string
	// Failure is empty unless the disk is unreadable or its last write failed.
	Failure string
	// CorruptCount is the number of corrupt copies found on the disk since Open.
	CorruptCount uint64
	// IsDraining is set during RemoveDisk.
	IsDraining bool
	// PackBytes and CapacityBytes are zero if the disk or the store is unavailable, and in GetSpace.
	PackBytes, CapacityBytes uint64
}

// ScrubResult counts the records that Scrub read and the copies that it discarded.
type ScrubResult struct {
	VerifiedCount, CorruptCount uint64
}
