package voter

import (
	"bytes"
	"cmp"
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

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
)

const (
	reportPath          = "/varve/v1/report"
	databasePath        = "/varve/v1/database"
	appliedDatabasePath = "/varve/v1/applied-database"
	heartbeatsPath      = "/varve/v1/heartbeats"
	digestPath          = "/varve/v1/digest"
	leadershipPath      = "/varve/v1/leadership"
	releasePath         = "/varve/v1/release"
	creationPath        = "/varve/v1/creation"
	destroyedPath       = "/varve/v1/destroyed"
	divergencePath      = "/varve/v1/divergence"

	credentialFileName = "credential.pem"
	authorityFileName  = "authority.pem"

	// resignationTimeout is the time after which a leader without a quorum has resigned.
	resignationTimeout = 2 * electionTimeout
	pollTimeout        = time.Second
	maxMessageBytes    = 1 << 20
)

var errUnsupportedRequest = errors.New("the release of the voter does not support the request")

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
	mux.HandleFunc("GET "+reportPath, func(writer http.ResponseWriter, request *http.Request) {
		s.recordCaller(request)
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
	mux.HandleFunc("POST "+releasePath, s.serveRelease)
	mux.HandleFunc("POST "+creationPath, s.creation.serveAuthorization)
	mux.HandleFunc("POST "+divergencePath, s.serveDivergence)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		switch running := s.running.Load(); {
		case running == nil:
			http.Error(writer, "no catalog member is running", http.StatusServiceUnavailable)
		case request.URL.Path == databasePath:
			s.serveDatabase(running, writer, request)
		case request.URL.Path == appliedDatabasePath:
			s.sendDatabase(running, writer)
		case request.URL.Path == heartbeatsPath:
			running.serveHeartbeats(writer, request)
		case request.URL.Path == leadershipPath:
			running.requestLeadership(request.Context())
		case request.URL.Path == digestPath:
			running.serveDigest(writer, request)
		default:
			s.serveRaft(running, writer, request)
		}
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, _ := parseIdentity(request.Header)
		s.adoptPeerRegistrations(caller)
		own := s.getIdentity()
		own.writeHeader(writer.Header())
		if request.URL.Path != reportPath && areDifferentCatalogs(caller.CatalogID, own.CatalogID) {
			http.Error(writer, fmt.Sprintf("node %s belongs to catalog %s", own.Process.Node, own.CatalogID), http.StatusMisdirectedRequest)
			return
		}
		mux.ServeHTTP(writer, request)
	})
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

// serveDatabase registers the requester, commits a barrier and sends a database that includes it. The requester
// runs no member and any other process is fenced, so the barrier follows everything that the member ever acknowledged.
func (s *Service) serveDatabase(running *server, writer http.ResponseWriter, request *http.Request) {
	caller, isPresent := parseIdentity(request.Header)
	if !isPresent {
		http.Error(writer, errAnonymousPeer.Error(), http.StatusUpgradeRequired)
		return
	}
	// Fencing a connected process is safe, but only a successor that has claimed its node's name may do so.
	node, _ := s.getNodes().GetNode(cmp.Or(s.getState().Registrations[caller.MemberID].Process.Node, caller.Process.Node))
	isConnected := slices.Contains(running.streams.listConnectedMembers(), caller.MemberID)
	if caller.MemberID == running.etcd.MemberID() || isConnected && node.Boot != caller.Process.Boot {
		http.Error(writer, fmt.Sprintf("another process still runs the member of node %s", caller.Process.Node), http.StatusConflict)
		return
	}
	ctx, cancel := running.limitToOwnLeadership(request.Context())
	defer cancel()
	// A request that has waited at a paused leader must not fence the requester's successor.
	if running.etcd.LinearizableReadNotify(ctx) != nil || !running.isLeader() {
		http.Error(writer, errNotLeader.Error(), http.StatusServiceUnavailable)
		return
	}
	if !running.isVerified.Load() {
		http.Error(writer, errUnconfirmed.Error(), http.StatusServiceUnavailable)
		return
	}
	defer notify.Send(running.verificationRequests) // The requester refuses a damaged database, and has no other source.
	s.registerProcess(caller.MemberID, caller.Process)
	// Deleting an absent key appends a log entry and changes no record.
	if _, err := running.etcd.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte("barrier")}); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	s.sendDatabase(running, writer)
}

func (s *Service) sendDatabase(running *server, writer http.ResponseWriter) {
	defer running.escalatePanic() // Snapshot commits the database.
	snapshot := running.etcd.Backend().Snapshot()
	defer func() { _ = snapshot.Close() }()
	s.getIdentity().writeHeader(writer.Header()) // The header must have the registration for each barrier in snapshot.
	writer.Header().Set("Content-Length", strconv.FormatInt(snapshot.Size(), 10))
	_, _ = snapshot.WriteTo(writer) // The requester detects a truncated reply.
}

func (s *Service) buildReport() report {
	if running := s.running.Load(); running != nil {
		s.adoptMemberState(running)
	}
	catalogID, hints, movedNodeHints := s.GetCatalogID(), s.addresses.collectHints(), s.movedNodes.collectHints()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := report{
		Address: s.config.Self.Address, endpoint: s.config.Self.Address, Process: s.getProcess(), Phase: s.phase, State: s.state,
		Log: s.replica.log, ReplicaMembers: listMemberIDs(s.replica.database.members),
		StartFailure: s.startFailure, StatesIdentity: true, MemberID: s.memberID, Hints: hints, StartMarker: s.startMarker,
		MovedNodeHints: movedNodeHints, IsReplicaFaulty: s.isReplicaFaulty.Load(), AwaitsRelease: s.awaitsRelease.Load(), DivergedNode: s.getDivergedNode(),
		IsReplicaReleased: s.replica.isReleased, LastAddition: s.markers.getLastAddition(), HasFrozenMarker: s.markers.isFrozen.Load(),
		HasFreshJoinFile: s.creation.hasFreshJoinFile(), IsCreationAuthorized: s.creation.isAuthorized(),
	}
	result.State.CatalogID = cmp.Or(catalogID, s.state.CatalogID)
	if running := s.running.Load(); running != nil {
		status := running.raftNode.Status()
		result.Term, result.HasFullDisk = status.GetTerm(), running.hasFullDisk.Load()
		result.Phase, result.IsFollowing = PhaseRunning, running.hasCaughtUp.Load() && running.isVerified.Load() && !running.isStalled.Load() && running.getLeader() != 0
		if running.isLeader() {
			result.Phase, result.MemberHistory = PhaseLeader, running.getMemberHistory()
		}
	}
	return result
}

func (s *Service) callPeer(ctx context.Context, method, address, path string, body []byte, readReply func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	s.getIdentity().writeHeader(request.Header)
	response, err := s.peerClient.Load().Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotFound {
		return fmt.Errorf("%s%s: %w", address, path, errUnsupportedRequest)
	}
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
		return fmt.Errorf("voter %s answered %s: %s", address, response.Status, bytes.TrimSpace(message))
	}
	if peer, _ := parseIdentity(response.Header); path != reportPath { // A report can arrive after Run, so adoptSurvey does this.
		s.adoptPeerRegistrations(peer)
	}
	return readReply(response.Body)
}

func decodeMessage(body io.Reader, target any) error {
	return json.NewDecoder(io.LimitReader(body, maxMessageBytes)).Decode(target)
}
