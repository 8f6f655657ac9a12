package blockstore

import "errors"

// The write log may always have a third of the first disk's reserve, within these bounds.
const minLogFloorBytes, maxLogFloorBytes = 8 << 20, 64 << 20

// SharedSpace divides the disks between the store and a write log on the file system of the first one.
type SharedSpace struct {
	// PoolBytes is what puts can add before the reserve, once the log has shrunk to its floor and a running compaction has ended.
	PoolBytes uint64
	// LogTargetBytes is the log's share, half of the free space. LogLimitBytes is the size at which it would take the reserve.
	LogTargetBytes, LogLimitBytes uint64
	// FileBytes is the size of all packs and of the index.
	FileBytes uint64
	// HasTailReserve is false if puts with TailReserve can use only spare packs.
	HasTailReserve bool
}

// MeasureSharedSpace is for a log whose files have logBytes. Unlike GetUsage, it does not visit the packs.
func (s *Store) MeasureSharedSpace(logBytes uint64) (SharedSpace, error) {
	e, err := s.acquireEngine()
	if err != nil {
		return SharedSpace{}, err
	}
	defer e.release()
	for _, d := range e.disks.readable { // A spare pack that is being created or removed would count as neither free nor spare.
		d.spares.resizeMutex.Lock()
		defer d.spares.resizeMutex.Unlock()
	}
	tailKeepFreeBytes, diskCount := e.space.limits.getKeepFreeBytes(TailReserve), uint64(len(e.disks.readable))
	diskReserveBytes := e.space.limits.reserveBytes / diskCount
	floorBytes := min(max(diskReserveBytes/3, minLogFloorBytes), maxLogFloorBytes)
	first := s.listDisks()[0]
	relocatedBytes := uint64(e.space.relocatedBytes.Load()) // It can rise or fall during the next call.
	freeBytes := e.config.getUsableSpace(first).AvailBytes
	sharedBytes := subtractSaturating(freeBytes+e.reserves.getTailSpareBytes(first)+logBytes, diskReserveBytes)
	space := SharedSpace{FileBytes: e.space.getFileBytes(), HasTailReserve: e.space.getAvailableBytes(tailKeepFreeBytes) > 0}
	space.LogLimitBytes = max(floorBytes, min(sharedBytes, logBytes+subtractSaturating(freeBytes, tailKeepFreeBytes/diskCount)))
	space.LogTargetBytes = min(max(floorBytes, sharedBytes/2), space.LogLimitBytes, logBytes+first.getUsage().AvailBytes)
	// The copies of a compaction use the reserve. Otherwise each rewritten pack would make a nearly full pool refuse writes.
	reserveBytes := subtractSaturating(e.space.limits.reserveBytes, max(relocatedBytes, uint64(e.space.relocatedBytes.Load())))
	for _, d := range e.disks.readable {
		if spareBytes := e.reserves.getTailSpareBytes(d); d == first {
			space.PoolBytes += subtractSaturating(freeBytes+spareBytes+logBytes, reserveBytes/diskCount+floorBytes)
		} else {
			space.PoolBytes += subtractSaturating(e.config.getUsableSpace(d).AvailBytes+spareBytes, reserveBytes/diskCount)
		}
	}
	space.PoolBytes = e.space.limitToCapacity(space.PoolBytes, reserveBytes)
	return space, nil
}

// ResizeSparePacks allocates space for index pages, and for the blocks of a log whose files have logBytes.
func (s *Store) ResizeSparePacks(logBytes uint64) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	for _, d := range e.disks.readable {
		if diskErr := e.reserves.resizeSparePacks(d, logBytes/uint64(len(e.disks.readable))); !isOutOfSpace(diskErr) {
			err = errors.Join(err, diskErr)
		}
	}
	return err
}
