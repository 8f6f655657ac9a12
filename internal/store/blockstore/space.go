package blockstore

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// unknownDiskBytes is the size assumed for a file system that reports none.
const unknownDiskBytes = 64 << 30

// spaceLimits are derived from the capacity at recovery.
type spaceLimits struct {
	capacityBytes uint64
	// reserveBytes stays free after ordinary puts. PutOptions.Reserve and stamp
	// raises may use five eighths. The rest is for compaction, the index and GC marks.
	reserveBytes uint64
	packBytes    uint64
}

func computeSpaceLimits(config Config, disks []*disk) spaceLimits {
	var capacity uint64
	directories := make([]string, len(disks))
	for index, d := range disks {
		directories[index] = d.directory
	}
	for _, d := range disks {
		d.sharerCount.Store(fileio.CountSharers(d.fs, d.directory, directories))
		capacity += config.getUsableSpace(d).TotalBytes
	}
	capacity = min(capacity, cmp.Or(config.CapacityBytes, capacity))
	reserve := min(capacity/8, 1<<30+capacity/200)
	return spaceLimits{
		capacityBytes: capacity,
		reserveBytes:  reserve,
		packBytes:     cmp.Or(config.PackBytes, min(256<<20, max(reserve/4/uint64(len(disks)), block.Size))),
	}
}

// getKeepFreeBytes returns the part of the reserve that a put with access to reserve must not use.
func (l spaceLimits) getKeepFreeBytes(reserve Reserve) uint64 {
	switch reserve {
	case TailReserve:
		return l.reserveBytes * 5 / 8
	case IndexReserve, stampReserve:
		return l.reserveBytes / 2
	case BackgroundReserve:
		return l.reserveBytes * 3 / 8
	default:
		return l.reserveBytes
	}
}

// reserveAccess is what an append must leave to others: free bytes on all disks together, and spare packs on each.
type reserveAccess struct {
	keepFreeBytes  uint64
	keptSpareCount int
}

// compactionAccess may use all free space, and no spare pack.
var compactionAccess = reserveAccess{keptSpareCount: allSparePacks}

func (e *engine) getReserveAccess(reserve Reserve) reserveAccess {
	return reserveAccess{e.limits.getKeepFreeBytes(reserve), e.countKeptSpares(reserve)}
}

func (d *disk) getUsage() vfs.DiskUsage {
	usage, err := d.fs.GetDiskUsage(d.directory)
	if err != nil { // If the disk has failed, the next write reports it.
		return vfs.DiskUsage{TotalBytes: unknownDiskBytes, AvailBytes: unknownDiskBytes}
	}
	return usage
}

// getUsableSpace is the share of d in its file system, without the share that KeepFreePercent excludes. A disk that refuses space has none available.
func (c *Config) getUsableSpace(d *disk) vfs.DiskUsage {
	usage := d.getUsage()
	if d.refusesSpace() {
		usage.AvailBytes = 0
	}
	sharerCount := max(d.sharerCount.Load(), 1)
	usage.TotalBytes, usage.AvailBytes = usage.TotalBytes/sharerCount, usage.AvailBytes/sharerCount
	if d.directory == c.Directories[0] {
		excludedBytes := usage.TotalBytes / 100 * c.KeepFreePercent
		usage.TotalBytes, usage.AvailBytes = usage.TotalBytes-excludedBytes, subtractSaturating(usage.AvailBytes, excludedBytes)
	}
	return usage
}

func subtractSaturating(a, b uint64) uint64 { return a - min(a, b) }

func (e *engine) getFileBytes() uint64 { return uint64(e.packBytes.Load() + e.indexBytes.Load()) }

// getAvailableBytesOn returns how much can be written to disks while keepFreeBytes, spread evenly over all disks, stay free.
func (e *engine) getAvailableBytesOn(disks []*disk, keepFreeBytes uint64) (available uint64) {
	for _, d := range disks {
		available += subtractSaturating(e.config.getUsableSpace(d).AvailBytes, keepFreeBytes/uint64(len(e.disks)))
	}
	return e.limitToCapacity(available, keepFreeBytes)
}

func (e *engine) limitToCapacity(available, keepFreeBytes uint64) uint64 {
	if limit := e.config.CapacityBytes; limit != 0 {
		available = min(available, subtractSaturating(limit, e.getFileBytes()+keepFreeBytes))
	}
	return available
}

func (e *engine) getAvailableBytes(keepFreeBytes uint64) uint64 {
	return e.getAvailableBytesOn(e.disks, keepFreeBytes)
}

func (e *engine) hasSpace(d *disk, size, keepFreeBytes uint64) bool {
	// Compaction is exempt from Config.CapacityBytes and KeepFreePercent, which the operator may have set below the current size.
	if keepFreeBytes == 0 {
		return size <= d.getUsage().AvailBytes
	}
	return size <= e.getAvailableBytesOn([]*disk{d}, keepFreeBytes)
}

// rankDisks orders the disks for a new file: no recent write failure first, then from preferredIndex on.
func (e *engine) rankDisks(preferredIndex int) []*disk {
	ranked := slices.Concat(e.disks[preferredIndex:], e.disks[:preferredIndex])
	slices.SortStableFunc(ranked, func(a, b *disk) int { return a.getWriteFailureTime().Compare(b.getWriteFailureTime()) })
	return ranked
}

// packUsage is a snapshot of one pack's counters.
type packUsage struct {
	pack               *pack
	live               Totals
	size, garbageBytes uint64
}

// listPackUsage omits missing packs. Records between their append and their index update count as garbage.
func (e *engine) listPackUsage() []packUsage {
	packs := e.listPacks()
	usages := make([]packUsage, 0, len(packs))
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	for _, p := range packs {
		if p.disk == nil {
			continue
		}
		live, size := p.state.live, uint64(p.size.Load())
		liveBytes := live.StoredBytes + live.BlockCount*recordHeaderSize + min(live.BlockCount, 1)*fileHeaderSize
		usages = append(usages, packUsage{p, live, size, subtractSaturating(size, liveBytes)})
	}
	return usages
}

// GetUsage reads counters and the free space of the file systems, and no block or index data.
func (s *Store) GetUsage() Usage {
	var usage Usage
	for _, d := range s.disks {
		usage.Disks = append(usage.Disks, d.getStatus())
	}
	if err := s.stalls.GetError(); err != nil { // A query of the free space could block too.
		usage.Failure = err.Error()
		return usage
	}
	e, err := s.acquireEngine()
	if err != nil {
		usage.Failure = err.Error()
		return usage
	}
	defer e.release()
	for _, p := range e.listPackUsage() {
		usage.Add(p.live)
		usage.GarbageBytes += p.garbageBytes
	}
	usage.FileBytes = e.getFileBytes()
	usage.CapacityBytes = e.limits.capacityBytes
	usage.AvailableBytes = e.getAvailableBytes(e.limits.reserveBytes)
	usage.Full = usage.AvailableBytes < min(maxGroupSize, e.limits.packBytes)
	usage.ReserveBytes = e.limits.reserveBytes
	// Space that other programs use on the same file system is not part of the ratio.
	usage.NearlyFull = usage.AvailableBytes < max(e.limits.reserveBytes, (usage.FileBytes+usage.AvailableBytes)/5)
	return usage
}
