package fusefile

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/export/blockio"
)

// refusalDelay is how long the reply to a refused write is withheld, so that the loop driver passes on the rest of its queue first.
const refusalDelay = 20 * time.Millisecond

type fenceState int32

const (
	fenceInactive fenceState = iota
	fenceWithholding
	// fenceDraining lasts until the requests that the kernel had queued at the time of the replies were read.
	fenceDraining
)

// refusalFence extends an ENOSPC of the Backend to every change that the kernel has queued before that reply, as the
// NBD server does. Those refusals do not extend the fence, or a queue that is never empty would never resume.
type refusalFence struct {
	state atomic.Int32
	// remainingCount bounds the reads in fenceDraining.
	remainingCount atomic.Int32
	// wasActiveBeforeRead belongs to the goroutine of Serve, and describes its last read.
	wasActiveBeforeRead bool

	mutex    sync.Mutex
	withheld []*request
}

func (f *refusalFence) getState() fenceState { return fenceState(f.state.Load()) }

// refuseChange answers r, which the Backend has failed with ENOSPC.
func (f *refusalFence) refuseChange(r *request) {
	f.mutex.Lock()
	if previous := f.state.Swap(int32(fenceWithholding)); fenceState(previous) != fenceWithholding {
		time.AfterFunc(refusalDelay, func() { f.sendWithheldReplies(r.server) })
	}
	f.mutex.Unlock()
	f.sendOrWithhold(r)
}

// refuseFencedChange reports whether it has refused r, which is the last request that was read.
func (f *refusalFence) refuseFencedChange(r *request) bool {
	isFenced := f.wasActiveBeforeRead || f.getState() != fenceInactive
	if isFenced {
		f.sendOrWithhold(r)
	}
	return isFenced
}

// sendOrWithhold withholds only writes, because the loop driver passes on nothing while it waits for a discard.
func (f *refusalFence) sendOrWithhold(r *request) {
	f.mutex.Lock()
	isWithheld := f.getState() == fenceWithholding && r.Operation == blockio.OperationWrite
	if isWithheld {
		f.withheld = append(f.withheld, r)
	}
	f.mutex.Unlock()
	if !isWithheld {
		r.sendError(unix.ENOSPC)
	}
}

func (f *refusalFence) sendWithheldReplies(s *Server) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, r := range f.withheld {
		r.sendError(unix.ENOSPC)
	}
	f.withheld = nil
	f.remainingCount.Store(maxRequestsInFlight)
	f.state.Store(int32(fenceDraining))
	if !s.hasQueuedRequest() { // Otherwise Serve reads it and calls noteRead.
		f.state.Store(int32(fenceInactive))
	}
}

// noteRead follows a read that began in state. It runs inside a use of the connection, so it must not take mutex.
func (f *refusalFence) noteRead(state fenceState, hasMessage bool) {
	f.wasActiveBeforeRead = state != fenceInactive
	if state == fenceDraining && (!hasMessage || f.remainingCount.Add(-1) == 0) {
		f.state.CompareAndSwap(int32(fenceDraining), int32(fenceInactive))
	}
}

func (s *Server) hasQueuedRequest() bool {
	readyCount, err := s.connection.UseDescriptor(func(descriptor int) (int, error) {
		return unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	})
	return err == nil && readyCount > 0
}
