package voter

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/varve-storage/varve/internal/atomicfile"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/pki"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	reportPath     = "/varve/v1/report"
	databasePath   = "/varve/v1/database"
	heartbeatsPath = "/varve/v1/heartbeats"
	destroyedPath  = "/varve/v1/destroyed"

	credentialFileName = "credential.pem"
	authorityFileName  = "authority.pem"

	// resignationTimeout is the time after which a leader without a quorum has resigned.
	resignationTimeout = 2 * electionTimeout
	pollTimeout        = time.Second
	maxMessageBytes    = 1 << 20
)

// SetCredential replaces the certificate for new connections to other voters.
func (s *Service) SetCredential(credential pki.Credential) error {
	tlsConfig, err := credential.NewClientConfig(pki.ServiceCatalogPeer)
	if err != nil {
		return err
	}
	s.peerClient.Store(&http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: peerSilenceTimeout}).DialContext,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: peerSilenceTimeout,
		IdleConnTimeout:     peerSilenceTimeout,
	}})
	// etcd takes credentials only as files, and reads the certificate at each handshake.
	return errors.Join(
		writeFileIfChanged(s.getPath(credentialFileName), credential.Certificate+"\n"+credential.Key),
		writeFileIfChanged(s.getPath(authorityFileName), credential.Authority))
}

// writeFileIfChanged lets a node restart on a full disk.
func writeFileIfChanged(path, content string) error {
	if existing, err := os.ReadFile(path); err == nil && string(existing) == content {
		return nil
	}
	return atomicfile.Write(path, []byte(content))
}

func (s *Service) newPeerHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+reportPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(s.buildReport()) // The poller detects a truncated reply.
	})
	mux.HandleFunc("POST "+destroyedPath, func(writer http.ResponseWriter, request *http.Request) {
		var processes []catalog.Member
		if err := decodeMessage(request.Body, &processes); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if err := s.recordDestroyed(processes); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		switch running := s.running.Load(); {
		case running == nil:
			http.Error(writer, "no catalog member is running", http.StatusServiceUnavailable)
		case request.URL.Path == databasePath:
			running.serveDatabase(writer, request)
		case request.URL.Path == heartbeatsPath:
			running.serveHeartbeats(writer, request)
		default:
			running.peerHandler.ServeHTTP(writer, request)
		}
	})
	return mux
}

// limitToOwnLeadership returns a context that ends within resignationTimeout once this member is not the leader.
func (s *server) limitToOwnLeadership(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for retry.Sleep(ctx, resignationTimeout) == nil {
			if !s.isLeader() {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// serveDatabase commits a barrier and sends a database that includes it. The requester
// runs no member, so the barrier follows everything that it ever acknowledged.
func (s *server) serveDatabase(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := s.limitToOwnLeadership(request.Context())
	defer cancel()
	// Deleting an absent key appends a log entry and changes no record.
	if _, err := s.etcd.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte("barrier")}); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer s.escalatePanic() // Snapshot commits the database.
	snapshot := s.etcd.Backend().Snapshot()
	defer func() { _ = snapshot.Close() }()
	writer.Header().Set("Content-Length", strconv.FormatInt(snapshot.Size(), 10))
	_, _ = snapshot.WriteTo(writer) // The requester detects a truncated reply.
}

func (s *Service) buildReport() report {
	running := s.running.Load()
	if running != nil {
		s.adoptConfiguration(running.getConfiguration())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := report{Address: s.config.Self.Address, Process: s.getProcess(), Phase: s.phase, State: s.state, Log: s.log, StartFailure: s.startFailure}
	if running != nil {
		result.Phase = PhaseRunning
		if running.isLeader() {
			result.Phase = PhaseLeader
		}
	}
	return result
}

// pollVoters collects reports from the initial voters and from the members of every
// newer configuration that it learns of, and adopts what they know.
func (s *Service) pollVoters(ctx context.Context, stopAtLeader bool) *survey {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := s.buildReport()
	result := &survey{reports: map[string]report{}, newest: own.State.Configuration}
	result.addReport(own)
	isPolled, replies, pendingCount := map[string]bool{own.Address: true}, make(chan *report), 0
	for ctx.Err() == nil {
		for _, address := range slices.Concat(s.config.InitialVoters, listAddresses(result.newest.Members)) {
			if !isPolled[address] {
				isPolled[address] = true
				pendingCount++
				go s.forwardReport(ctx, address, replies)
			}
		}
		if _, hasLeader := result.findLeader(); pendingCount == 0 || hasLeader && stopAtLeader || result.isComplete() {
			break
		}
		select {
		case reply := <-replies:
			pendingCount--
			if reply != nil {
				result.addReport(*reply)
			}
		case <-ctx.Done():
		}
	}
	s.adoptConfiguration(result.newest)
	if err := s.recordDestroyed(result.destroyed); err != nil {
		s.config.Logger.Warn("cannot save the list of destroyed nodes", "error", err)
	}
	return result
}

// forwardReport sends nil if address does not answer.
func (s *Service) forwardReport(ctx context.Context, address string, replies chan<- *report) {
	// The request outlives ctx, because canceling it would close a reusable connection.
	requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
	defer cancel()
	reply := &report{}
	err := s.callPeer(requestContext, http.MethodGet, address, reportPath, nil, func(body io.Reader) error { return decodeMessage(body, reply) })
	if err != nil || reply.Address != address {
		reply = nil
	}
	select {
	case replies <- reply:
	case <-ctx.Done():
	}
}

func (s *Service) callPeer(ctx context.Context, method, address, path string, body []byte, readReply func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := s.peerClient.Load().Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
		return fmt.Errorf("voter %s answered %s: %s", address, response.Status, bytes.TrimSpace(message))
	}
	return readReply(response.Body)
}

func decodeMessage(body io.Reader, target any) error {
	return json.NewDecoder(io.LimitReader(body, maxMessageBytes)).Decode(target)
}
