// Package transporttest connects transport endpoints through an in-memory network
// with injectable faults.
//
// Invariant: a link behaves like TCP. Bytes stay in order, and a cut holds them
// back until it heals, even if their sender has closed in the meantime.
package transporttest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	maxPacketSize      = 64 << 10
	maxPacketsInFlight = 256
)

type link struct{ from, to id.Node }

type packet struct {
	payload   []byte
	deliverAt time.Time
}

// Network is a set of endpoints and the faults between them.
type Network struct {
	lifetime context.Context

	mutex     sync.Mutex
	endpoints map[id.Node]*transport.Endpoint
	cuts      map[link]bool
	isolated  map[id.Node]bool
	delays    map[link]time.Duration
	healed    chan struct{}
}

// NewNetwork returns a network that closes its endpoints when the test ends.
func NewNetwork(t testing.TB) *Network {
	lifetime, cancel := context.WithCancel(context.Background())
	network := &Network{lifetime: lifetime, endpoints: map[id.Node]*transport.Endpoint{}, healed: make(chan struct{})}
	network.Heal()
	t.Cleanup(func() {
		cancel()
		for _, endpoint := range network.endpoints {
			endpoint.Close()
		}
	})
	return network
}

// AddEndpoint adds a node. An earlier endpoint of that name is closed, as in a restart.
func (n *Network) AddEndpoint(name id.Node) *transport.Endpoint {
	endpoint := transport.NewEndpoint(transport.Config{
		Self: name,
		Dial: func(ctx context.Context, peer id.Node) (net.Conn, error) { return n.dialPeer(ctx, name, peer) },
	})
	n.mutex.Lock()
	previous := n.endpoints[name]
	n.endpoints[name] = endpoint
	n.mutex.Unlock()
	if previous != nil {
		previous.Close()
	}
	return endpoint
}

// Cut stops the traffic from one node to another, in that direction only.
func (n *Network) Cut(from, to id.Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts[link{from, to}] = true
}

// Isolate stops all traffic between node and the other nodes.
func (n *Network) Isolate(node id.Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolated[node] = true
}

// SetDelay delays the traffic from one node to another.
func (n *Network) SetDelay(from, to id.Node, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delays[link{from, to}] = delay
}

// Heal removes all cuts and delays.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts, n.isolated, n.delays = map[link]bool{}, map[id.Node]bool{}, map[link]time.Duration{}
	close(n.healed)
	n.healed = make(chan struct{})
}

func (n *Network) waitUntilConnected(ctx context.Context, path link) error {
	for {
		n.mutex.Lock()
		isCut, healed := n.cuts[path] || n.isolated[path.from] || n.isolated[path.to], n.healed
		n.mutex.Unlock()
		if !isCut {
			return nil
		}
		select {
		case <-healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *Network) dialPeer(ctx context.Context, from, to id.Node) (net.Conn, error) {
	forward, backward := link{from, to}, link{to, from}
	for _, path := range []link{forward, backward} {
		if err := n.waitUntilConnected(ctx, path); err != nil {
			return nil, err
		}
	}
	n.mutex.Lock()
	peer := n.endpoints[to]
	n.mutex.Unlock()
	if peer == nil {
		return nil, fmt.Errorf("node %s has no endpoint", to)
	}
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	go n.relayPackets(forward, clientRelay, serverRelay)
	go n.relayPackets(backward, serverRelay, clientRelay)
	peer.ServeConn(server)
	return client, nil
}

func (n *Network) relayPackets(path link, source, destination net.Conn) {
	packets := make(chan packet, maxPacketsInFlight)
	go n.readPackets(path, source, packets)
	for next := range packets {
		if delay := time.Until(next.deliverAt); delay > 0 {
			_ = retry.Sleep(n.lifetime, delay)
		}
		if n.waitUntilConnected(n.lifetime, path) == nil {
			_, _ = destination.Write(next.payload) // The opposite relay reports a closed destination.
		}
	}
	_ = n.waitUntilConnected(n.lifetime, path)
	_ = destination.Close()
}

func (n *Network) readPackets(path link, source net.Conn, packets chan<- packet) {
	defer close(packets)
	buffer := make([]byte, maxPacketSize)
	for {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		n.mutex.Lock()
		delay := n.delays[path]
		n.mutex.Unlock()
		packets <- packet{payload: bytes.Clone(buffer[:length]), deliverAt: time.Now().Add(delay)}
	}
}
