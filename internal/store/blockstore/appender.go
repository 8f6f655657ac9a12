package blockstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// maxGroupSize is the size at which a commit group takes no further request.
	maxGroupSize = 4 << 20
	// writeRetryInterval is how long other disks are preferred after a write failure.
	writeRetryInterval = time.Minute
)

// appender group-commits records to one active pack. It has no goroutine: the
// caller that holds turn writes and syncs the queued requests of all callers.
type appender struct {
	set *appenderSet
	// diskIndex selects the disk that gets the packs, unless it is full or failing.
	diskIndex int
	// pendingBytes is the size of the requests that have not completed.
	pendingBytes atomic.Int64
	newestPackID atomic.Uint32

	queueMutex sync.Mutex
	queue      []*appendRequest // one element per blocked caller

	// turn is a lock that guards the fields below it.
	turn   chan struct{}
	active *pack // nil until the next append
	writer *packWriter
	// spareName is the spare pack that becomes the next active one.
	spareName string
}

type appendRequest struct {
	records []record
	size    uint64
	access  reserveAccess
	// minimumPack is the newest pack with a record that these records update. Replay must reach them after it.
	minimumPack packID

	done      chan struct{}
	locations []location
	err       error
}

// appendRecords makes records durable, contiguously, and returns their locations.
func (a *appender) appendRecords(request *appendRequest) ([]location, error) {
	a.pendingBytes.Add(int64(request.size))
	defer a.pendingBytes.Add(-int64(request.size))
	a.queueMutex.Lock()
	a.queue = append(a.queue, request)
	a.queueMutex.Unlock()
	for {
		select {
		case <-request.done:
			return request.locations, request.err
		case a.turn <- struct{}{}:
		}
		select {
		case <-request.done:
		default:
			a.commitGroup(a.dequeueGroup())
		}
		<-a.turn
	}
}

// dequeueGroup removes the oldest requests that have the same access to the reserve.
func (a *appender) dequeueGroup() (group []*appendRequest, size uint64) {
	a.queueMutex.Lock()
	defer a.queueMutex.Unlock()
	limit := min(maxGroupSize, a.set.space.limits.packBytes)
	for _, request := range a.queue {
		if size >= limit || request.access != a.queue[0].access {
			break
		}
		group, size = append(group, request), size+request.size
	}
	a.queue = slices.Delete(a.queue, 0, len(group))
	return group, size
}

// commitGroup completes every request of group. After a failure it retries in a new pack, once per disk.
func (a *appender) commitGroup(group []*appendRequest, size uint64) {
	for _, request := range group {
		if a.active != nil && a.active.id < request.minimumPack {
			a.sealPack()
		}
	}
	var err error
	for range len(a.set.disks.readable) + 1 {
		var target *disk
		target, err = a.selectDisk(size, group[0].access.keepFreeBytes)
		if err != nil && len(group) > 1 && size > sparePackBytes/8 { // A large group would leave much of a spare pack unused.
			for index, request := range group {
				a.commitGroup(group[index:index+1], request.size)
			}
			return
		}
		if err != nil {
			target = a.selectSparePack(size, group[0].access)
		}
		if target == nil {
			break
		}
		start := time.Now()
		if err = a.writeGroup(target, group, size); err == nil {
			target.recordWriteResult(nil)
			a.set.metrics.commitSeconds.Observe(time.Since(start).Seconds())
			break
		}
		err = a.set.disks.recordWriteFailure(target, err)
		a.sealPack()
	}
	for _, request := range group {
		request.err = err
		close(request.done)
	}
}

// selectDisk returns the disk for the next size bytes, and seals the active pack if they do not belong in it.
func (a *appender) selectDisk(size, keepFreeBytes uint64) (*disk, error) {
	set := a.set
	if p := a.active; p != nil && set.space.hasSpace(p.disk, size, keepFreeBytes) {
		if set.reserves.holdsLastReserve(p) { // The records bring their own space.
			if err := p.extendAllocation(size); err != nil {
				return nil, set.disks.recordWriteFailure(p.disk, err)
			}
			return p.disk, nil
		}
		if uint64(p.size.Load()) < set.space.getPackLimit() {
			return p.disk, nil
		}
	}
	for _, d := range set.disks.rankDisks(a.diskIndex) {
		d.probeSpaceRefusal()
		if set.space.hasSpace(d, size, keepFreeBytes) {
			a.sealPack()
			return d, nil
		}
	}
	return nil, fmt.Errorf("%w: %d bytes requested, %d bytes available, %d bytes reserved",
		ErrFull, size, set.space.getAvailableBytes(keepFreeBytes), keepFreeBytes)
}

func (a *appender) createPack(target *disk) error {
	p := &pack{id: packID(a.set.lastPackID.Add(1)), salt: rand.Uint32(), disk: target}
	var err error
	if p.file, err = a.createPackFile(p); err != nil {
		return err
	}
	fileio.DisableReadahead(p.file)
	a.set.packs.addPack(p)
	a.active, a.writer = p, newPackWriter(a.set, p)
	a.newestPackID.Store(uint32(p.id))
	notify.Send(a.set.reserves.resizeSignal)
	return fileio.SyncDirectory(target.fs, target.directory)
}

// sealPack makes the next append create a pack.
func (a *appender) sealPack() {
	if a.active != nil {
		a.writer.endDirectWrites()
	}
	a.active, a.writer = nil, nil
}

func (a *appender) writeGroup(target *disk, group []*appendRequest, size uint64) error {
	defer target.trackOperation()()
	if a.active != nil {
		return a.writer.writeGroup(group, size)
	}
	err := a.createPack(target)
	if err == nil {
		err = a.writer.writeGroup(group, size)
	}
	if err != nil && a.active != nil {
		// Otherwise every retry on a failing disk would leave a file and a descriptor.
		err = errors.Join(err, a.set.packs.removePackFile(a.active))
	}
	return err
}
