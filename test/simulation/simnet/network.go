// Package simnet is an in-memory network of hosts and addresses, for use under testing/synctest.
//
// Invariants:
//   - A connection behaves like TCP. Bytes stay in order, and a cut delays them until it
//     heals, even if their sender has closed in the meantime.
//   - Every packet takes some time, so a cause and its remote effect never share an instant.
//   - A write never blocks. Callers hold mutexes during writes, and a wait for a mutex stops virtual time.
package simnet

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
)

const (
	// The latency of a packet is between one and two times these values.
	localLatency  = 10 * time.Microsecond
	remoteLatency = 100 * time.Microsecond
)

// Host names a machine. Cuts and delays apply between different hosts.
type Host string

type link struct{ from, to Host }

// Network is safe for concurrent use. Faults may overlap, and each returns the function that ends it.
type Network struct {
	// mutex also guards all stacks, listeners and connections.
	mutex     sync.Mutex
	random    *rand.Rand
	listeners map[string]*listener
	redirects map[string]string
	cutCounts map[link]int
	delays    map[Host]time.Duration
	// healed is closed and replaced when a cut or a pause ends.
	healed chan struct{}
}

// New returns a network whose latencies derive from seed.
func New(seed uint64) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*listener{}, redirects: map[string]string{},
		cutCounts: map[link]int{}, delays: map[Host]time.Duration{}, healed: make(chan struct{}),
	}
}

// injectFault calls change with 1, and returns a function that calls it with -1.
func (n *Network) injectFault(change func(sign int)) (heal func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(1)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		change(-1)
		n.signalHealed()
	}
}

// signalHealed requires n.mutex.
func (n *Network) signalHealed() {
	close(n.healed)
	n.healed = make(chan struct{})
}

// CutLink stops the packets from one host to another, in that direction only.
func (n *Network) CutLink(from, to Host) (heal func()) {
	return n.injectFault(func(sign int) { n.cutCounts[link{from, to}] += sign })
}

// DelayPackets adds up to maxDelay to the latency of each packet that host sends.
func (n *Network) DelayPackets(host Host, maxDelay time.Duration) (heal func()) {
	return n.injectFault(func(sign int) { n.delays[host] += time.Duration(sign) * maxDelay })
}

// RedirectAddress makes new connections to address reach the listener on target, as a wrong name resolution does.
func (n *Network) RedirectAddress(address, target string) (heal func()) {
	return n.injectFault(func(sign int) {
		n.redirects[address] = target
		if sign < 0 {
			delete(n.redirects, address)
		}
	})
}

// isCut requires n.mutex.
func (n *Network) isCut(path link) bool { return path.from != path.to && n.cutCounts[path] > 0 }

// drawLatency requires n.mutex.
func (n *Network) drawLatency(path link) time.Duration {
	if path.from == path.to {
		return localLatency + time.Duration(n.random.Int64N(int64(localLatency)))
	}
	return remoteLatency + time.Duration(n.random.Int64N(int64(remoteLatency+n.delays[path.from])))
}

// waitUntilConnected returns once packets pass in both directions.
func (n *Network) waitUntilConnected(ctx context.Context, first, second Host) error {
	for {
		n.mutex.Lock()
		isCut, healed := n.isCut(link{first, second}) || n.isCut(link{second, first}), n.healed
		n.mutex.Unlock()
		if !isCut {
			return nil
		}
		if err := notify.Wait(ctx, healed); err != nil {
			return err
		}
	}
}
