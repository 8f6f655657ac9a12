// Package membership registers nodes in the catalog and tracks which of them are up.
//
// Invariants:
//   - Liveness is a hint. No safety property may depend on Up or on SelectCoordinator.
//   - The catalog records one boot ID per node name. A process that finds a newer
//     one stops. A process that runs and reaches the catalog is not replaced.
//   - A Snapshot is immutable, and the last one stays available without the catalog.
//   - The cluster version rises only to one that every node that is not destroyed supports.
//     A node never sees it decrease, and stops at one that it does not support.
package membership

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
)

// State is the administrative state of a node.
type State uint8

const (
	// Active nodes receive new data.
	Active State = iota
	// Draining nodes hand over their data before they are removed.
	Draining
	// Destroyed nodes have lost their disks permanently, as declared by an administrator.
	Destroyed
)

func (s State) String() string {
	switch s {
	case Active:
		return "active"
	case Draining:
		return "draining"
	case Destroyed:
		return "destroyed"
	}
	return "unknown"
}

// Node describes one node of the cluster.
type Node struct {
	Name    id.Node
	Address string
	Zone    string
	// Directory is the data directory of the process Boot. It is zero if release 0.1.0 wrote the record.
	Directory id.Directory
	// Boot identifies the process that registered last.
	Boot  id.Boot
	Voter bool
	Up    bool
	// DownSince is the local time at which this process first saw the node down.
	// It is zero while Up.
	DownSince     time.Time
	State         State
	CapacityBytes uint64
	// StoreFailedSince is the local time at which this process first saw the node's block
	// store as unavailable. It is zero while the store is available.
	StoreFailedSince time.Time
	// MaxClusterVersion is the highest cluster version that the process Boot supports.
	MaxClusterVersion version.Cluster
	// MaintenanceEnd is the cluster time until which downtime of the node is planned. It may have passed.
	MaintenanceEnd time.Time
	// IsPartlyConnected means that the node is up, but is the likely cause of a broken link to another node that is,
	// or gets no timely replies to its first clock probes.
	IsPartlyConnected bool `cbor:",omitempty"`
	// UnreachableCount is the number of nodes that are up and that this one reports as unreachable.
	UnreachableCount int `cbor:",omitempty"`
	// IsClientOnly means that the node attaches volumes, but stores no block, log or vote, and coordinates nothing.
	IsClientOnly bool `cbor:",omitempty"`
}

// IsStoreUp reports whether the node is up and its block store is available.
func (n Node) IsStoreUp() bool { return n.Up && n.StoreFailedSince.IsZero() }

// View provides the newest known membership.
type View interface {
	// GetSnapshot does not block and never returns nil.
	GetSnapshot() *Snapshot
	// Changed returns a channel that is closed at the next change. Call it before GetSnapshot.
	Changed() <-chan struct{}
}

// Snapshot is the membership at one instant.
type Snapshot struct {
	// nodes starts with storageCount storage nodes, which the client-only ones follow.
	nodes        []Node
	storageCount int
	indexes      map[id.Node]int

	clusterVersion version.Cluster
}

// NewSnapshot returns a snapshot of a copy of nodes, at version.MaxCluster.
func NewSnapshot(nodes []Node) *Snapshot {
	s := &Snapshot{nodes: slices.Clone(nodes), indexes: make(map[id.Node]int, len(nodes)), clusterVersion: version.MaxCluster}
	slices.SortFunc(s.nodes, func(a, b Node) int {
		if a.IsClientOnly == b.IsClientOnly {
			return cmp.Compare(a.Name, b.Name)
		} else if a.IsClientOnly {
			return 1
		}
		return -1
	})
	for index, node := range s.nodes {
		if s.indexes[node.Name] = index; !node.IsClientOnly {
			s.storageCount++
		}
	}
	return s
}

// GetNode returns the storage or client-only node called name.
func (s *Snapshot) GetNode(name id.Node) (node Node, exists bool) {
	index, exists := s.indexes[name]
	if !exists {
		return Node{}, false
	}
	return s.nodes[index], true
}

// ListNodes returns a copy of the storage nodes, in any state, sorted by name.
func (s *Snapshot) ListNodes() []Node { return slices.Clone(s.nodes[:s.storageCount]) }

// ListClientNodes is ListNodes for the client-only nodes.
func (s *Snapshot) ListClientNodes() []Node { return slices.Clone(s.nodes[s.storageCount:]) }

// ListAllNodes returns ListNodes followed by ListClientNodes.
func (s *Snapshot) ListAllNodes() []Node { return slices.Clone(s.nodes) }

// CountNodes returns the length of ListNodes.
func (s *Snapshot) CountNodes() int { return s.storageCount }

// ListVoters returns the sorted names of the voters that are not destroyed.
func (s *Snapshot) ListVoters() []id.Node {
	var voters []id.Node
	for _, node := range s.nodes {
		if node.Voter && node.State != Destroyed {
			voters = append(voters, node.Name)
		}
	}
	return voters
}

// CanCoordinate reports whether SelectCoordinator may return the node, if it is a storage node. A call to a coordinator must end once
// that is false, because a partly connected node still answers probes while it waits for others.
func (n Node) CanCoordinate() bool { return n.Up && !n.IsPartlyConnected }

// SelectCoordinator assigns key to one of the storage nodes that are up and not partly connected, by rendezvous hashing.
// It returns the empty name if no node is up.
func (s *Snapshot) SelectCoordinator(key uint64) id.Node {
	var owner id.Node
	var highestScore uint64
	input := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), key)
	for _, node := range s.nodes[:s.storageCount] {
		if !node.CanCoordinate() {
			continue
		}
		if score := xxhash.Sum64(append(input, node.Name...)); score >= highestScore {
			owner, highestScore = node.Name, score
		}
	}
	return owner
}

// SelectSpreadOwner assigns the part index of count parts of key, at equal distances in the order of the nodes' names.
// It falls back to SelectCoordinator if that node cannot own work.
func (s *Snapshot) SelectSpreadOwner(key uint64, index, count int) id.Node {
	if s.storageCount > 0 {
		if node := s.nodes[(int(key%uint64(s.storageCount))+index*s.storageCount/count)%s.storageCount]; node.CanCoordinate() {
			return node.Name
		}
	}
	return s.SelectCoordinator(key + uint64(index))
}

// Publisher is a View whose owner supplies the snapshots.
type Publisher struct {
	snapshot atomic.Pointer[Snapshot]
	mutex    sync.Mutex
	changed  chan struct{}
}

// NewPublisher returns a Publisher with an initial snapshot.
func NewPublisher(initial *Snapshot) *Publisher {
	p := &Publisher{changed: make(chan struct{})}
	p.snapshot.Store(initial)
	return p
}

// GetSnapshot implements View.
func (p *Publisher) GetSnapshot() *Snapshot { return p.snapshot.Load() }

// Changed implements View.
func (p *Publisher) Changed() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.changed
}

// PublishSnapshot replaces the snapshot and signals the change.
func (p *Publisher) PublishSnapshot(snapshot *Snapshot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.snapshot.Store(snapshot)
	close(p.changed)
	p.changed = make(chan struct{})
}
