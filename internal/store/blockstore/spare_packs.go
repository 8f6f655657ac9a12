package blockstore

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spare pack is an empty file with allocated space. It becomes a pack by a rename, so another
// program that fills the disk cannot take that space from log tails and index pages.
const (
	sparePackPrefix    = "SPARE-"
	sparePackTemporary = "SPARE.tmp"
	sparePackBytes     = 4 << 20
	// For index pages, a disk has minIndexSpareCount spare packs, plus one per storedBytesPerIndexSpare,
	// up to maxIndexSpareCount. Only IndexReserve may use the last half of them.
	minIndexSpareCount, maxIndexSpareCount = 2, 64
	storedBytesPerIndexSpare               = 256 << 20
	allSparePacks                          = math.MaxInt
)

// sparePacks lists the spare packs of one disk.
type sparePacks struct {
	// resizeMutex guards isLoaded and the temporary file. It precedes mutex.
	resizeMutex sync.Mutex
	isLoaded    bool

	mutex sync.Mutex
	names []string

	// wasReleased is set from the removal of a spare pack for a compaction until the creation of the next.
	wasReleased atomic.Bool
}

func (s *sparePacks) countPacks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.names)
}

func (s *sparePacks) addPacks(names ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.names = append(s.names, names...)
}

// takePack removes a name from the list, or returns the empty string if only keptCount are left.
func (s *sparePacks) takePack(keptCount int) (name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.names) > keptCount {
		name, s.names = s.names[0], s.names[1:]
	}
	return name
}

func (k *reserveKeeper) countIndexSpares() int {
	return min(minIndexSpareCount+int(k.packs.totalBytes.Load()/storedBytesPerIndexSpare)/len(k.disks.readable), maxIndexSpareCount)
}

// countKeptSpares returns the spare packs of a disk that a put with access to reserve must not use.
func (k *reserveKeeper) countKeptSpares(reserve Reserve) int {
	switch reserve {
	case TailReserve, BackgroundReserve, stampReserve:
		return k.countIndexSpares() / 2
	case IndexReserve:
		return 0
	default:
		return allSparePacks
	}
}

// holdsLastReserve reports whether p has allocated space that only IndexReserve may use, and may still grow.
func (k *reserveKeeper) holdsLastReserve(p *pack) bool {
	return uint64(p.size.Load()) < min(p.allocatedBytes.Load(), sparePackBytes+k.space.limits.packBytes) &&
		p.disk.spares.countPacks() < k.countKeptSpares(BackgroundReserve)
}

func (p *pack) extendAllocation(byteCount uint64) error {
	err := allocateSpace(p.file, int64(p.allocatedBytes.Load()), int64(byteCount))
	if err == nil {
		p.allocatedBytes.Add(byteCount)
	}
	return err
}

// getTailSpareBytes returns the size of the spare packs on d that log tails may use.
func (k *reserveKeeper) getTailSpareBytes(d *disk) uint64 {
	return uint64(max(0, d.spares.countPacks()-k.countIndexSpares())) * sparePackBytes
}

// resizeSparePacks keeps room on d for tailBytes and for index pages, as far as its free space allows.
func (k *reserveKeeper) resizeSparePacks(d *disk, tailBytes uint64) error {
	d.probeSpaceRefusal()
	d.spares.resizeMutex.Lock()
	defer d.spares.resizeMutex.Unlock()
	if !d.spares.isLoaded {
		names, err := d.fs.List(d.directory)
		if err != nil {
			return err
		}
		d.spares.addPacks(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, sparePackPrefix) })...)
		d.spares.isLoaded = true
	}
	indexCount := k.countIndexSpares()
	targetCount := indexCount + int((tailBytes+sparePackBytes-1)/sparePackBytes)
	for count := d.spares.countPacks(); count < targetCount; count++ {
		hasSpace := k.config.getUsableSpace(d).AvailBytes >= sparePackBytes+k.space.limits.getKeepFreeBytes(TailReserve)/uint64(len(k.disks.readable))
		if !hasSpace && (count >= indexCount || d.getUsage().AvailBytes < 2*sparePackBytes) {
			break
		}
		if err := errors.Join(d.createSparePack(), d.createPlaceholders()); err != nil {
			return err
		}
	}
	return d.removeSparePacks(targetCount)
}

// allocateTemporaryFile leaves no file after an error. The caller holds spares.resizeMutex.
func (d *disk) allocateTemporaryFile() error {
	path := d.getPath(sparePackTemporary)
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = errors.Join(allocateSpace(file, 0, sparePackBytes), file.Close()); err != nil {
			err = errors.Join(err, d.fs.Remove(path))
		}
	}
	d.recordSpaceRefusal(err)
	return err
}

func (d *disk) createSparePack() error {
	temporaryPath, name := d.getPath(sparePackTemporary), fmt.Sprintf("%s%016x", sparePackPrefix, rand.Uint64())
	if err := d.allocateTemporaryFile(); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.getPath(name)); err != nil {
		return errors.Join(err, d.fs.Remove(temporaryPath))
	}
	d.spares.addPacks(name)
	d.spares.wasReleased.Store(false)
	return nil
}

// releaseSparePack gives compaction the space of one spare pack. It gives no second one, because another program may have taken the first.
func (k *reserveKeeper) releaseSparePack(d *disk) error {
	wasReleased := d.spares.wasReleased.Swap(true)
	if wasReleased {
		return nil
	}
	return d.removeSparePacks(max(d.spares.countPacks()-1, k.countKeptSpares(BackgroundReserve)))
}

func (d *disk) removeSparePacks(keptCount int) error {
	for {
		name := d.spares.takePack(keptCount)
		if name == "" {
			return nil
		}
		if err := d.fs.Remove(d.getPath(name)); err != nil {
			return err
		}
	}
}

// selectSparePack is selectDisk for disks without free space. It returns nil if there is no spare pack either.
func (a *appender) selectSparePack(size uint64, access reserveAccess) *disk {
	set, keptCount := a.set, access.keptSpareCount
	if size > set.space.limitToCapacity(sparePackBytes-fileHeaderSize, access.keepFreeBytes) {
		return nil
	}
	if p := a.active; p != nil && uint64(p.size.Load())+size <= p.allocatedBytes.Load() && p.disk.spares.countPacks() >= keptCount {
		return p.disk
	}
	for _, d := range set.disks.rankDisks(a.diskIndex) {
		if d.isDraining.Load() {
			continue
		}
		a.spareName = d.spares.takePack(keptCount)
		if a.spareName != "" {
			a.sealPack()
			return d
		}
	}
	return nil
}

// createPackFile uses the result of the preceding selectSparePack, if there is one.
func (a *appender) createPackFile(p *pack) (vfs.File, error) {
	if a.spareName == "" {
		return p.disk.fs.Create(p.getPath(), vfs.WriteCategoryUnspecified)
	}
	name := a.spareName
	a.spareName = ""
	if err := p.renameSparePack(name); err != nil {
		if isOutOfSpace(err) {
			p.disk.spares.addPacks(name)
		}
		return nil, err
	}
	p.allocatedBytes.Store(sparePackBytes)
	return p.disk.fs.OpenReadWrite(p.getPath(), vfs.WriteCategoryUnspecified)
}
