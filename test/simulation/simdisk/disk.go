// Package simdisk is an in-memory vfs.FS that can fill up, fail, hang, lose power and be copied. Unlike with
// vfs.MemFS, neither a sync nor a copy costs time in proportion to the stored bytes.
//
// Invariants:
//   - A power loss keeps all synced data, any subset of the unsynced pages, and a prefix of each directory's unsynced changes.
//   - Space that a file has allocated stays writable on a full disk.
package simdisk

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// Disk is safe for concurrent use.
type Disk struct {
	capacityBytes int64
	interceptor   atomic.Pointer[Interceptor]

	mutex  sync.Mutex
	root   *inode
	isFull bool
	// onCountdown is called before the write or sync at which countdown reaches zero.
	countdown   int
	onCountdown func()
}

// New returns an empty disk. It reports capacityBytes, but refuses writes only after SetFull.
func New(capacityBytes int64) *Disk { return &Disk{capacityBytes: capacityBytes, root: newDirectory()} }

// Clone returns an independent copy, in which the unsynced changes are still unsynced.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{capacityBytes: d.capacityBytes, root: d.root.cloneTree(map[*inode]*inode{}), isFull: d.isFull}
}

// DropUnsynced has the effect of a power loss. No file may be open.
func (d *Disk) DropUnsynced(seed uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.dropUnsynced(rand.New(rand.NewPCG(seed, 0)), []float64{1, 0.5, 0.1}[seed%3])
}

// SetFull makes all free space unavailable, as if another program had taken it, or available again.
func (d *Disk) SetFull(isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFull = isFull
}

// CallBeforeOperation makes the count-th next write or sync call callback before it takes effect.
func (d *Disk) CallBeforeOperation(count int, callback func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.countdown, d.onCountdown = count, callback
}

func (d *Disk) countOperation() {
	d.mutex.Lock()
	d.countdown--
	isDue, callback := d.countdown == 0, d.onCountdown
	d.mutex.Unlock()
	if isDue {
		callback()
	}
}
