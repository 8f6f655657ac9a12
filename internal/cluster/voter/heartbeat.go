package voter

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

var (
	errNoLeader  = errors.New("the voter knows of no leader")
	errNotLeader = errors.New("the voter is not the leader")
)

// heartbeatRelay passes the heartbeats of this voter's clients to the leader's monitor. One request is
// in flight at a time and carries all that have accumulated, so a slow leader receives fewer requests.
// No heartbeat waits for a disk or for the Raft log.
type heartbeatRelay struct {
	monitor    *membership.Monitor
	hasPending chan struct{}

	mutex   sync.Mutex
	pending *heartbeatBatch
}

type heartbeatBatch struct {
	boots map[id.Boot]struct{}
	// done is closed after err is set.
	done chan struct{}
	err  error
}

// relayHeartbeat returns once the leader has the heartbeat.
func (s *server) relayHeartbeat(ctx context.Context, boot id.Boot) error {
	relay := &s.heartbeats
	if s.isLeader() {
		relay.monitor.RecordHeartbeat(boot)
		return nil
	}
	relay.mutex.Lock()
	if relay.pending == nil {
		relay.pending = &heartbeatBatch{boots: map[id.Boot]struct{}{}, done: make(chan struct{})}
		notify.Send(relay.hasPending)
	}
	batch := relay.pending
	batch.boots[boot] = struct{}{}
	relay.mutex.Unlock()
	if err := notify.Wait(ctx, batch.done); err != nil {
		return err
	}
	return batch.err
}

func (s *Service) forwardHeartbeats(ctx context.Context, running *server) {
	for relay := &running.heartbeats; notify.Wait(ctx, relay.hasPending) == nil; {
		relay.mutex.Lock()
		batch := relay.pending
		relay.pending = nil
		relay.mutex.Unlock()
		batch.err = s.sendHeartbeats(ctx, running, slices.Collect(maps.Keys(batch.boots)))
		close(batch.done)
		if batch.err != nil {
			running.hasFailedRequest.Store(true)
		}
	}
}

func (s *Service) sendHeartbeats(ctx context.Context, running *server, boots []id.Boot) error {
	ctx, cancelAtLeaderChange := running.limitToCurrentLeader(ctx)
	defer cancelAtLeaderChange()
	ctx, cancel := context.WithTimeout(ctx, peerSilenceTimeout)
	defer cancel()
	leaderID := running.getLeader()
	leader, exists := running.getConfiguration().findMember(func(m member) bool { return m.ID == leaderID })
	if !exists {
		return errNoLeader
	}
	body, err := json.Marshal(boots)
	if err != nil {
		return err
	}
	return s.callPeer(ctx, http.MethodPost, s.addresses.getEndpoint(leader), heartbeatsPath, body, func(io.Reader) error { return nil })
}

func (s *server) serveHeartbeats(writer http.ResponseWriter, request *http.Request) {
	var boots []id.Boot
	if err := decodeMessage(request.Body, &boots); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if !s.isLeader() {
		http.Error(writer, errNotLeader.Error(), http.StatusServiceUnavailable)
		return
	}
	for _, boot := range boots {
		s.heartbeats.monitor.RecordHeartbeat(boot)
	}
}

// monitorWhileLeader runs the monitor during each leadership of running, until ctx ends.
func (s *Service) monitorWhileLeader(ctx context.Context, running *server) {
	for ctx.Err() == nil {
		currentLeader, cancel := running.limitToCurrentLeader(ctx)
		if running.isLeader() {
			leadership, cancel := running.limitToOwnLeadership(currentLeader)
			if err := running.heartbeats.monitor.Run(leadership); leadership.Err() == nil {
				s.config.Logger.Error("cannot detect failed nodes; restart this voter", "error", err)
			}
			cancel()
		}
		<-currentLeader.Done()
		cancel()
	}
}
