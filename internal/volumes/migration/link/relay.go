package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// probeCount nodes include a working one if at most two have failed.
	probeCount = 3
	// relayCheckInterval is how often a node that uses a relay probes the peer directly.
	relayCheckInterval = 5 * time.Second
)

// The nodes of one cluster call these methods of each other. A relayed call uses the lane of its own method.
var (
	relayMethod      = transport.Method{Code: 0x08f2, Name: "move.relay"}
	relayProbeMethod = transport.Method{Code: 0x08f3, Lane: transport.LaneRead, Name: "move.relay-probe"}
)

type relayRequest struct {
	Route Route
	Code  uint16
	Lane  transport.Lane
	Body  cbor.RawMessage
}

type relayResponse struct {
	Body cbor.RawMessage `cbor:",omitempty"`
	// UnreachableCause is the text of a transport.ErrUnreachable, which has no wire code.
	UnreachableCause string `cbor:",omitempty"`
}

// relaySelection is the path from this node to one peer.
type relaySelection struct {
	// node is empty while calls go directly to the peer.
	node        id.Node
	selectedAt  time.Time
	isSearching bool
	// isConfirmed means that the previous search needed a relay too. One search can fail only because the peer is just returning.
	isConfirmed bool
}

// relays sends the calls of a node that cannot reach a peer through another node of its cluster.
type relays struct {
	endpoint *transport.Endpoint
	members  membership.View

	mutex      sync.Mutex
	selections map[string]relaySelection
}

// EnableRelays makes this node use and serve as a relay. endpoint connects the nodes of its cluster. It must precede the first Call.
func (l *Link) EnableRelays(endpoint *transport.Endpoint, members membership.View) {
	l.relays.endpoint, l.relays.members, l.relays.selections = endpoint, members, map[string]relaySelection{}
	transport.HandleTyped(endpoint, relayMethod, l.handleRelay)
	transport.HandleTyped(endpoint, relayProbeMethod, func(ctx context.Context, _ id.Node, route Route) (bool, error) {
		return l.probeAddresses(ctx, route), nil
	})
}

// handleRelay never uses a further relay.
func (l *Link) handleRelay(ctx context.Context, _ id.Node, request relayRequest) (relayResponse, error) {
	body, err := callDirectly[cbor.RawMessage](ctx, l, request.Route, transport.Method{Code: request.Code, Lane: request.Lane, Name: relayMethod.Name}, request.Body)
	if errors.Is(err, transport.ErrUnreachable) {
		return relayResponse{UnreachableCause: err.Error()}, nil
	}
	return relayResponse{Body: body}, err
}

// callThroughRelay returns the errors of the peer unchanged. relay has answered relayProbeMethod, so transport.ErrUnknownMethod is the peer's too.
func callThroughRelay[Response, Request any](ctx context.Context, l *Link, relay id.Node, route Route, method transport.Method, request Request) (response Response, err error) {
	body, err := cbor.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode %s request: %w", method.Name, err)
	}
	outerMethod := relayMethod
	outerMethod.Lane = method.Lane
	// The fields are those of relayResponse.
	relayed, err := transport.CallMonitored[struct {
		Body             Response
		UnreachableCause string
	}](ctx, l.relays.endpoint, relay, peerTimeout, outerMethod, relayRequest{Route: route, Code: method.Code, Lane: method.Lane, Body: body})
	if relayed.UnreachableCause != "" {
		err = fmt.Errorf("%w: through node %s: %s", transport.ErrUnreachable, relay, relayed.UnreachableCause)
	}
	return relayed.Body, err
}

// getRelay returns the empty name for a direct call.
func (l *Link) getRelay(route Route) id.Node {
	l.relays.mutex.Lock()
	selection := l.relays.selections[route.Peer]
	l.relays.mutex.Unlock()
	if selection.node != "" && time.Since(selection.selectedAt) > relayCheckInterval {
		l.startRelaySearch(route)
	}
	return selection.node
}

// HasRelay reports whether the next Call to peer would use a relay.
func (l *Link) HasRelay(peer string) bool { return l.getRelay(Route{Peer: peer}) != "" }

// listRelays maps each peer that this node cannot reach to its relay.
func (l *Link) listRelays() map[string]relaySelection {
	l.relays.mutex.Lock()
	defer l.relays.mutex.Unlock()
	selections := map[string]relaySelection{}
	for peer, selection := range l.relays.selections {
		if selection.node != "" {
			selections[peer] = selection
		}
	}
	return selections
}

// RefreshRelays keeps ListRelayWarnings current while this node makes no calls.
func (l *Link) RefreshRelays() {
	for peer := range l.listRelays() {
		l.getRelay(Route{Peer: peer})
	}
}

// ListRelayWarnings names the peers to which this node sends its calls through a relay.
func (l *Link) ListRelayWarnings() (warnings []string) {
	for peer, relay := range l.listRelays() {
		if !relay.isConfirmed {
			continue
		}
		warnings = append(warnings, fmt.Sprintf("it cannot reach cluster %q, and sends its requests through node %s; check its route to the gateways in `varve cluster peers`", peer, relay.node))
	}
	slices.Sort(warnings)
	return warnings
}

// startRelaySearch selects the path to route.Peer again, in the background.
func (l *Link) startRelaySearch(route Route) {
	r := &l.relays
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.selections[route.Peer]
	if r.endpoint == nil || previous.isSearching {
		return
	}
	r.selections[route.Peer] = relaySelection{node: previous.node, isSearching: true, isConfirmed: previous.isConfirmed}
	go func() {
		relay := l.findRelay(route, previous.node)
		if relay != "" && previous.node == "" {
			l.logger.Warn("this node cannot reach a peer cluster, and sends its requests through another node", "peer", route.Peer, "relay", relay)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.selections[route.Peer] = relaySelection{node: relay, selectedAt: time.Now(), isConfirmed: previous.node != ""}
	}()
}

// findRelay returns the empty name if this node reaches the peer, or no candidate does. It prefers current.
func (l *Link) findRelay(route Route, current id.Node) id.Node {
	ctx, cancel := context.WithTimeout(context.Background(), peerTimeout)
	defer cancel()
	var candidates []id.Node
	for _, node := range l.relays.members.GetSnapshot().ListNodes() {
		if node.Up && node.Name != l.relays.endpoint.GetSelf() && node.Name != current {
			candidates = append(candidates, node.Name)
		}
	}
	candidates = selectRandomly(candidates, probeCount)
	if current != "" {
		candidates = slices.Insert(candidates, 0, current)
	}
	reachesPeer := make([]bool, len(candidates))
	var probes sync.WaitGroup
	for index, candidate := range candidates {
		probes.Go(func() {
			reachesPeer[index], _ = transport.CallTyped[Route, bool](ctx, l.relays.endpoint, candidate, relayProbeMethod, route)
		})
	}
	if l.probeAddresses(ctx, route) {
		return ""
	}
	probes.Wait()
	if index := slices.Index(reachesPeer, true); index >= 0 {
		return candidates[index]
	}
	return ""
}

// probeAddresses reports whether one of probeCount addresses of the peer answers this node before ctx ends.
func (l *Link) probeAddresses(ctx context.Context, route Route) bool {
	peer, err := l.registry.GetPeer(ctx, route.Peer)
	if err != nil {
		return false
	}
	addresses := selectRandomly(slices.Clone(peer.Addresses), probeCount)
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			results <- l.endpoint.ProbePeer(ctx, formatTarget(peer, address, route.Channel), peerTimeout)
		}()
	}
	for range addresses {
		if <-results == nil {
			return true
		}
	}
	return false
}

// selectRandomly reorders elements, and returns at most count of them.
func selectRandomly[T any](elements []T, count int) []T {
	rand.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
	return elements[:min(len(elements), count)]
}
