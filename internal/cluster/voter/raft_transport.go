package voter

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/varve-storage/varve/internal/base/pki"
)

// getPrivateField returns a field of etcd that has no API. It panics if an upgrade has changed the field.
func getPrivateField[T any](owner any, path ...string) *T {
	field := reflect.ValueOf(owner).Elem()
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// connectPeers restarts the Raft transport of a member that has not started yet, with a raftRoundTripper.
// Until then the transport has no credential, so no message precedes the identity checks.
func (s *supervisor) connectPeers(running *server) error {
	peers := (*getPrivateField[rafthttp.Transporter](running.etcd, "r", "transport")).(*rafthttp.Transport)
	running.peers = peers
	peers.Stop()
	peers.TLSInfo = transport.TLSInfo{
		CertFile: s.getPath(credentialFileName), KeyFile: s.getPath(credentialFileName),
		TrustedCAFile: s.getPath(authorityFileName), ServerName: string(pki.ServiceCatalogPeer),
	}
	if err := peers.Start(); err != nil {
		return err
	}
	streams, pipelines := getPrivateField[http.RoundTripper](peers, "streamRt"), getPrivateField[http.RoundTripper](peers, "pipelineRt")
	*streams, *pipelines = &raftRoundTripper{s.Service, running, *streams}, &raftRoundTripper{s.Service, running, *pipelines}
	*getPrivateField[http.RoundTripper](running.etcd, "peerRt") = *pipelines
	wrapper := memberTransport{Transport: peers, etcd: running.etcd, failure: running.failure}
	*getPrivateField[rafthttp.Transporter](running.etcd, "r", "transport") = wrapper
	for _, m := range running.etcd.Cluster().Members() {
		if m.ID != running.etcd.MemberID() {
			wrapper.AddPeer(m.ID, m.PeerURLs)
		}
	}
	return nil
}

// memberTransport makes the recipient's member ID the user name in the URL of every Raft request. The address does
// not identify the recipient: configurations differ between members, and all released addresses have the same host.
type memberTransport struct {
	*rafthttp.Transport
	etcd    *etcdserver.EtcdServer
	failure *failureHandler
}

// Send drops the messages of a failed member, which may acknowledge entries that it has not saved.
func (t memberTransport) Send(messages []*raftpb.Message) {
	if t.failure.getError() == nil {
		t.Transport.Send(messages)
	}
}

func (t memberTransport) AddPeer(memberID types.ID, peerURLs []string) {
	t.Transport.AddPeer(memberID, []string{formatMemberURL(memberID, peerURLs[0])})
}

// UpdatePeer gives the transport and etcd's configuration in memory the address that the database has, because
// etcd replays old updates into both without validation, also the ones that it has refused. etcd calls
// it after it has stored a new update, on the goroutine that also replaces the database with a snapshot.
func (t memberTransport) UpdatePeer(memberID types.ID, _ []string) {
	storedMembers, _ := schema.NewMembershipBackend(t.etcd.Logger(), t.etcd.Backend()).MustReadMembersFromBackend()
	if stored, exists := storedMembers[memberID]; exists {
		t.etcd.Cluster().(*etcdmembership.RaftCluster).UpdateRaftAttributes(memberID, stored.RaftAttributes, etcdmembership.ApplyV2storeOnly)
		t.Transport.UpdatePeer(memberID, []string{formatMemberURL(memberID, stored.PeerURLs[0])})
	}
}

func formatMemberURL(memberID types.ID, peerURL string) string {
	return fmt.Sprintf("https://%s@%s", memberID, trimUserName(parsePeerURL(peerURL)))
}

func trimUserName(address string) string { return address[strings.LastIndex(address, "@")+1:] }

// raftRoundTripper sends etcd's requests to the address at which a member last answered, and checks who replies.
type raftRoundTripper struct {
	service *Service
	running *server
	next    http.RoundTripper
}

func (t *raftRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	if recipient, err := types.IDFromString(request.URL.User.Username()); err == nil {
		request.URL.Host = t.service.addresses.resolveMember(recipient, request.URL.Host, t.running.etcd.AppliedIndex(), t.service.getState().Configuration)
	}
	if err := t.service.checkRegistered(t.running.etcd.MemberID(), t.service.getProcess()); err != nil {
		if request.Body != nil {
			err = errors.Join(err, request.Body.Close())
		}
		return nil, err
	}
	t.service.getIdentity().writeHeader(request.Header)
	response, err := t.next.RoundTrip(request)
	if err != nil || response.StatusCode >= http.StatusBadRequest {
		t.running.hasFailedRequest.Store(true)
	}
	if err != nil {
		return nil, err
	}
	peer, _ := parseIdentity(response.Header)
	t.service.adoptPeerRegistrations(peer)
	switch response.StatusCode {
	case http.StatusServiceUnavailable: // No member runs there.
	case http.StatusForbidden: // See raftResponseWriter.WriteHeader.
		err = fmt.Errorf("the member at %s refused the message", request.URL.Host)
	default:
		err = t.service.checkRaftPeer(t.running, response.Header, request.URL.Host)
	}
	if err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	response.Body = checkedReader{response.Body, func() error { return t.service.checkBothRegistered(t.running, peer) }}
	return response, nil
}

// checkRaftPeer refuses a process of another catalog, and any exchange in which one end is fenced.
func (s *Service) checkRaftPeer(running *server, header http.Header, address string) error {
	peer, isPresent := parseIdentity(header)
	if !isPresent {
		return fmt.Errorf("%s: %w", address, errAnonymousPeer)
	}
	if ownID := s.GetCatalogID(); areDifferentCatalogs(peer.CatalogID, ownID) {
		return fmt.Errorf("the voter at %s belongs to catalog %s, expected %s", address, peer.CatalogID, ownID)
	}
	return s.checkBothRegistered(running, peer)
}

func (s *Service) checkBothRegistered(running *server, peer peerIdentity) error {
	return errors.Join(s.checkRegistered(running.etcd.MemberID(), s.getProcess()), s.checkRegistered(peer.MemberID, peer.Process))
}

func (s *Service) serveRaft(running *server, writer http.ResponseWriter, request *http.Request) {
	registrationsContext := s.getRegistrationsContext()
	s.getIdentity().writeHeader(writer.Header()) // The header must not be older than registrationsContext.
	// etcd names the sender of every request that carries or asks for Raft messages.
	if sender, err := types.IDFromString(request.Header.Get("X-Server-From")); err == nil {
		if err := s.checkRaftPeer(running, request.Header, parsePeerURL(request.Header.Get("X-PeerURLs"))); err != nil {
			http.Error(writer, err.Error(), http.StatusMisdirectedRequest)
			return
		}
		// etcd replies to this URL if its configuration lacks the sender.
		if senderURL := request.Header.Get("X-PeerURLs"); senderURL != "" {
			request.Header.Set("X-PeerURLs", formatMemberURL(sender, senderURL))
		}
		if strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix) {
			running.streams.trackStream(registrationsContext, request, sender)
		}
	}
	running.peerHandler.ServeHTTP(raftResponseWriter{writer, writer.(http.Flusher), registrationsContext}, request)
}
