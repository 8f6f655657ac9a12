package voter

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

const (
	maxHintCount = 32
	hintLifetime = 30 * time.Second
)

// addressBook holds addresses that the configuration does not. They prove no identity.
type addressBook struct {
	mutex sync.Mutex
	// hints maps the addresses of processes that have polled this one to their expiry.
	hints map[string]time.Time
	// routes holds the members that last answered at another address than their configured one.
	routes map[types.ID]string
}

// addHints records a caller's advertised address. If that is a host name, which may
// resolve wrongly here, it also records the IP address of remoteAddress.
func (b *addressBook) addHints(advertisedAddress, remoteAddress string) {
	host, port, err := net.SplitHostPort(advertisedAddress)
	if err != nil {
		return
	}
	addresses := []string{advertisedAddress}
	if remoteHost, _, err := net.SplitHostPort(remoteAddress); err == nil && net.ParseIP(host) == nil {
		addresses = append(addresses, net.JoinHostPort(remoteHost, port))
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, address := range addresses {
		if _, exists := b.hints[address]; exists || len(b.hints) < maxHintCount {
			b.hints[address] = time.Now().Add(hintLifetime)
		}
	}
}

// collectHints drops the expired hints and returns the others.
func (b *addressBook) collectHints() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.hints, func(_ string, expiry time.Time) bool { return time.Now().After(expiry) })
	return slices.Collect(maps.Keys(b.hints))
}

// updateRoutes keeps the route of a member that has not answered.
func (b *addressBook) updateRoutes(result *survey) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, hasLeader := result.findLeader()
	routes := map[types.ID]string{}
	for _, m := range result.newest.Members {
		reply, _ := result.findReport(m)
		if hasLeader && !reply.hasStarted(m) && reply.endpoint != m.Address {
			continue // That process will not start m. It may be a clone.
		}
		if endpoint := cmp.Or(reply.endpoint, b.routes[m.ID], m.Address); endpoint != m.Address {
			routes[m.ID] = endpoint
		}
	}
	b.routes = routes
}

func (b *addressBook) hasRoutes() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.routes) > 0
}

func (b *addressBook) getEndpoint(m member) string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return cmp.Or(b.routes[m.ID], m.Address)
}

// resolveMember returns the endpoint of the member that etcd, which has applied the log through appliedIndex,
// expects at address. The routes are relative to newest, which can be ahead of etcd during a cold start.
func (b *addressBook) resolveMember(memberID types.ID, address string, appliedIndex uint64, newest configuration) string {
	recipient, exists := newest.findMember(func(m member) bool { return m.ID == memberID })
	if !exists || newest.Index < appliedIndex {
		recipient = member{ID: memberID, Address: address}
	}
	return trimUserName(b.getEndpoint(recipient))
}

func (b *addressBook) listEndpoints(members []member) (endpoints []string) {
	for _, m := range members {
		endpoints = append(endpoints, b.getEndpoint(m))
	}
	return endpoints
}
