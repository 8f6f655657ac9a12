package blockstore

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// unknownDiskBytes is the size assumed for a file system that reports none.
	unknownDiskBytes = 64 << 30
	// A pack grows to 1/minPackCount of the store, so the reserve files cost at most 1/32.
	minPackCount = 64
	minPackBytes = 4 << 20
)

// spaceMeter measures the space that an engine uses and may still use.
type spaceMeter struct {
	*lifecycle
	disks *diskSet
	packs *packSet
	// limits is constant after recovery.
	limits     spaceLimits
	indexBytes atomic.Int64
	// relocatedBytes is the size of the copies that the running compaction has made of packs that it has yet to remove.
	relocatedBytes atomic.Int64
}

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

func (k *reserveKeeper) getReserveAccess(reserve Reserve) reserveAccess {
	return reserveAccess{k.space.limits.getKeepFreeBytes(reserve), k.countKeptSpares(reserve)}
}

func (d *disk) getUsage() vfs.DiskUsage {
	usage, err := d.fs.GetDiskUsage(d.directory)
	if err != nil { // If the disk has failed, the next write reports it.
		usage = vfs.DiskUsage{TotalBytes: unknownDiskBytes, AvailBytes: unknownDiskBytes}
	}
	if d.isDraining.Load() {
		usage.AvailBytes = 0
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

func (m *spaceMeter) getFileBytes() uint64 {
	return uint64(m.packs.totalBytes.Load() + m.indexBytes.Load())
}

func (m *spaceMeter) addRelocation(source *pack, byteCount int) {
	source.relocatedBytes.Add(int64(byteCount))
	m.relocatedBytes.Add(int64(byteCount))
}

func (m *spaceMeter) endRelocations(sources ...*pack) {
	for _, p := range sources {
		m.relocatedBytes.Add(-p.relocatedBytes.Swap(0))
	}
}

// getAvailableBytesOn returns how much can be written to disks while keepFreeBytes, spread evenly over all disks, stay free.
func (m *spaceMeter) getAvailableBytesOn(disks []*disk, keepFreeBytes uint64) (available uint64) {
	for _, d := range disks {
		available += subtractSaturating(m.config.getUsableSpace(d).AvailBytes, keepFreeBytes/uint64(len(m.disks.readable)))
	}
	return m.limitToCapacity(available, keepFreeBytes)
}

func (m *spaceMeter) limitToCapacity(available, keepFreeBytes uint64) uint64 {
	if limit := m.config.CapacityBytes; limit != 0 {
		available = min(available, subtractSaturating(limit, m.getFileBytes()+keepFreeBytes))
	}
	return available
}

func (m *spaceMeter) getAvailableBytes(keepFreeBytes uint64) uint64 {
	return m.getAvailableBytesOn(m.disks.readable, keepFreeBytes)
}

func (m *spaceMeter) hasSpace(d *disk, size, keepFreeBytes uint64) bool {
	// Compaction is exempt from Config.CapacityBytes and KeepFreePercent, which the operator may have set below the current size.
	if keepFreeBytes == 0 {
		return size <= d.getUsage().AvailBytes
	}
	return size <= m.getAvailableBytesOn([]*disk{d}, keepFreeBytes)
}

// packUsage is a snapshot of one pack's counters.
type packUsage struct {
	pack               *pack
	live               Totals
	size, garbageBytes uint64
}

// listPackUsage omits missing packs. Records between their append and their index update count as garbage.
func (x *blockIndex) listPackUsage() []packUsage {
	packs := x.packs.listPacks()
	usages := make([]packUsage, 0, len(packs))
	x.stateMutex.Lock()
	defer x.stateMutex.Unlock()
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
func (s *Store) GetUsage() Usage { return s.measureUsage(true) }

// GetSpace is GetUsage without Totals and GarbageBytes, which take a pass over all packs.
func (s *Store) GetSpace() Usage { return s.measureUsage(false) }

func (s *Store) measureUsage(includesPacks bool) Usage {
	var usage Usage
	disks := s.listDisks()
	for _, d := range disks {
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
	if includesPacks {
		packBytes := map[*disk]uint64{}
		for _, p := range e.index.listPackUsage() {
			usage.Add(p.live)
			usage.GarbageBytes += p.garbageBytes
			packBytes[p.pack.disk] += p.size
		}
		for index, d := range disks {
			if slices.Contains(e.disks.readable, d) {
				usage.Disks[index].PackBytes, usage.Disks[index].CapacityBytes = packBytes[d], e.config.getUsableSpace(d).TotalBytes
			}
		}
	}
	usage.FileBytes = e.space.getFileBytes()
	usage.CapacityBytes = e.space.limits.capacityBytes
	usage.AvailableBytes = e.space.getAvailableBytes(e.space.limits.reserveBytes)
	usage.Full = usage.AvailableBytes < min(maxGroupSize, e.space.limits.packBytes)
	usage.ReserveBytes = e.space.limits.reserveBytes
	// Space that other programs use on the same file system is not part of the ratio.
	usage.NearlyFull = usage.AvailableBytes < max(e.space.limits.reserveBytes, (usage.FileBytes+usage.AvailableBytes)/5)
	return usage
}

// getScaledPackBytes returns the pack size that is proportional to the stored data.
func (m *spaceMeter) getScaledPackBytes() uint64 {
	return min(uint64(m.packs.totalBytes.Load())/minPackCount/uint64(len(m.disks.readable)), m.limits.packBytes)
}

// getPackLimit returns the size at which an active pack is sealed.
func (m *spaceMeter) getPackLimit() uint64 {
	return max(m.getScaledPackBytes(), min(minPackBytes, m.limits.packBytes))
}
