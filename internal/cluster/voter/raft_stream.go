package voter

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

// redialTimeout is the time in which a member reopens a Raft stream that its peer has closed.
const redialTimeout = 2 * heartbeatInterval

// connectionKey is the key of the net.Conn in the context of a peer's request.
type connectionKey struct{}

// checkedReader discards what it has read, and fails, once check does.
type checkedReader struct {
	io.ReadCloser
	check func() error
}

func (r checkedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if err := r.check(); err != nil {
		return 0, err
	}
	return byteCount, err
}

// raftResponseWriter fails once the registrations in its header are outdated.
type raftResponseWriter struct {
	http.ResponseWriter
	http.Flusher
	registrationsContext context.Context
}

func (w raftResponseWriter) Write(content []byte) (int, error) {
	if err := w.registrationsContext.Err(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(content)
}

// WriteHeader replaces status 403. etcd sends it for a message to another member, and the sender
// then stops as if it had been removed. A member that was removed learns so from its streams too.
func (w raftResponseWriter) WriteHeader(statusCode int) {
	if statusCode == http.StatusForbidden {
		statusCode = http.StatusMisdirectedRequest
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

// streamTracker counts the Raft streams that other members have open to this one.
type streamTracker struct {
	mutex  sync.Mutex
	counts map[types.ID]int
}

// trackStream counts the stream of request while it is open. When registrationsContext
// ends, it closes the stream, and counts it until the receiver has had time to open another.
func (t *streamTracker) trackStream(registrationsContext context.Context, request *http.Request, receiver types.ID) {
	t.addCount(receiver, 1)
	go func() {
		defer t.addCount(receiver, -1)
		select {
		case <-request.Context().Done():
		case <-registrationsContext.Done():
			_ = request.Context().Value(connectionKey{}).(net.Conn).Close() // The next write fails in any case.
			time.Sleep(redialTimeout)
		}
	}()
}

func (t *streamTracker) addCount(receiver types.ID, change int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts[receiver] += change
	if t.counts[receiver] == 0 {
		delete(t.counts, receiver)
	}
}

func (t *streamTracker) listConnectedMembers() []types.ID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.counts))
}
