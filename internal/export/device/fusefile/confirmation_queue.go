package fusefile

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxInlineDepth is the number of other requests in flight from which a wake-up per batch costs less than a reply per write.
const maxInlineDepth = 4

// confirmationQueue sends the replies of successful writes. FUSE takes one reply per system call, which
// also completes the loop device's request. At depth, that would delay the thread that commits the next writes.
type confirmationQueue struct {
	mutex sync.Mutex
	// drainQueue runs while writes is not empty.
	writes []*request
}

func (q *confirmationQueue) addWrite(r *request) {
	if r.server.queue.CountActiveRequests() < maxInlineDepth {
		r.confirmWrite()
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writes = append(q.writes, r)
	if len(q.writes) == 1 {
		go q.drainQueue(q.writes)
	}
}

func (q *confirmationQueue) drainQueue(batch []*request) {
	for len(batch) > 0 {
		for _, r := range batch {
			r.confirmWrite()
		}
		q.mutex.Lock()
		q.writes = q.writes[len(batch):]
		batch = q.writes
		q.mutex.Unlock()
	}
}

func (r *request) confirmWrite() {
	r.server.sendReply(r.id, encodeMessage(&fuse.WriteOut{Size: uint32(r.Length)}), 0)
}
