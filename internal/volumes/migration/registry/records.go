package registry

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// Peer is a paired cluster. Field names are part of the stored format.
type Peer struct {
	Name string
	// Addresses are those of the peer's nodes that serve this cluster.
	Addresses []string
	// Credential has pki.RolePeer and was issued by the peer's authority.
	Credential pki.Credential
	// Catalog is the ID of the peer's catalog. It is empty until the first connection.
	Catalog id.Catalog `cbor:",omitempty"`
	// BitsPerSecond is the budget of all pulls from the peer.
	BitsPerSecond uint64
}

// PeerIdentity distinguishes clusters of the same name. Field names are part of the stored format.
type PeerIdentity struct {
	Catalog       id.Catalog `cbor:",omitempty"`
	AuthorityHash uint64     `cbor:",omitempty"`
}

// GetIdentity returns the value for Move.PeerIdentity.
func (p Peer) GetIdentity() *PeerIdentity {
	return &PeerIdentity{Catalog: p.Catalog, AuthorityHash: xxhash.Sum64String(p.Credential.Authority)}
}

// IsPeerReplaced reports whether peers has another cluster under the name of the move's peer.
func (m Move) IsPeerReplaced(peers []Peer) bool {
	index := slices.IndexFunc(peers, func(peer Peer) bool { return peer.Name == m.Peer })
	if index < 0 || m.PeerIdentity == nil {
		return false
	}
	current := peers[index].GetIdentity()
	if current.Catalog != "" && m.PeerIdentity.Catalog != "" {
		return current.Catalog != m.PeerIdentity.Catalog
	}
	return current.AuthorityHash != m.PeerIdentity.AuthorityHash
}

// Direction is the part that a cluster plays in a move.
type Direction string

// The directions.
const (
	Outgoing Direction = "outgoing"
	Incoming Direction = "incoming"
)

// State is the progress of a move, as one cluster knows it.
type State string

// The states, in order. Leaving occurs only at the source.
const (
	// Warming means that the source serves the volume, and the destination copies its hot set.
	Warming State = "warming"
	// Leaving means that the source has given up the volume, and does not know the outcome yet.
	Leaving State = "leaving"
	// Aborting is Leaving while the source asks the destination to refuse the move.
	// At the destination it means that the move is refused, and that its staged snapshots may remain.
	Aborting State = "aborting"
	// Hydrating means that the destination owns the volume and still needs the source's blocks.
	Hydrating State = "hydrating"
	// Releasing means that the destination has three copies of every block that it needs.
	Releasing State = "releasing"
	Completed State = "completed"
	Aborted   State = "aborted"
)

// IsFinal reports whether a move in state s is closed.
func (s State) IsFinal() bool { return s == Completed || s == Aborted }

// IsImported reports whether the destination is known to have imported the volume.
func (s State) IsImported() bool { return s == Hydrating || s == Releasing || s == Completed }

// NeedsSource reports whether the destination may pull blocks.
func (s State) NeedsSource() bool { return s != Releasing && !s.IsFinal() }

// Move is one cluster's record of a move. Field names are part of the stored format.
type Move struct {
	Proposal
	Direction Direction
	Peer      string
	// PeerIdentity is nil if a node of an earlier release has written the record.
	PeerIdentity *PeerIdentity `cbor:",omitempty"`
	// Volume is the ID that the volume has, or will have, in this cluster.
	Volume id.Volume
	State  State
	// Reason explains the state Aborted.
	Reason string `cbor:",omitempty"`

	StartedAt, ImportedAt, EndedAt clock.Timestamp
	// ExpiresAt is when the source aborts a move that is still Warming.
	ExpiresAt clock.Timestamp `cbor:",omitempty"`

	// Root has every acknowledged write. It is zero until the source's writer is fenced.
	Root block.Hash
	// Lineage and Epoch are those that the volume gets at the destination. They are zero before the offer, and if an earlier release has made it.
	Lineage id.Lineage        `cbor:",omitempty"`
	Epoch   id.OwnershipEpoch `cbor:",omitempty"`
	// Departed is the record that the source has removed. It is kept while the move needs the source.
	Departed *catalog.Volume `cbor:",omitempty"`
	// KeepsCopy makes the source keep the volume as a deleted one, so that the destination cannot destroy its history.
	KeepsCopy bool `cbor:",omitempty"`
	// IsSwitchOver means that the destination has the volume's standby, whose direction the move reverses. It is set from the fence on.
	IsSwitchOver bool `cbor:",omitempty"`
	// HasLocalRoot means that this standby has had all that Root retains since before the import.
	HasLocalRoot bool `cbor:",omitempty"`
	// Imports are the earlier moves through which the source reads the volume.
	Imports []id.Move `cbor:",omitempty"`
	// Pins are deleted when the move no longer needs the source.
	Pins []id.Pin `cbor:",omitempty"`

	// RestoreTime changes when either catalog is restored while the move is open.
	RestoreTime clock.Timestamp `cbor:",omitempty"`
	// IsAdopted means that a restored cluster had no handover record, and has taken its peer's.
	IsAdopted bool `cbor:",omitempty"`
	// IsUndecided means that a restored cluster has aborted the move without its peer, which may have imported the volume.
	IsUndecided bool `cbor:",omitempty"`
	// IsSourceReleased means that a restored destination has repeated the import without the source.
	IsSourceReleased bool `cbor:",omitempty"`
	// IsIncomplete means that the destination has released the source without all blocks of Root, which are lost or not needed.
	IsIncomplete bool `cbor:",omitempty"`
}

// SetOwnership sets Lineage and Epoch from the volume's record at the source.
func (m *Move) SetOwnership(offered catalog.Volume) {
	m.Lineage, m.Epoch = offered.GetLineage(), offered.OwnershipEpoch+1
}

// Proposal is the part of a Move that both clusters share from the start.
type Proposal struct {
	ID id.Move
	// Name is the name of the volume, and SourceVolume its ID at the source.
	Name         string
	SourceVolume id.Volume
	// WarmRoot is the volume's root at the start, and HeatRoot that of its heat map, or zero.
	WarmRoot, HeatRoot block.Hash
	// BlockCount and StoredBytes estimate the volume with its history.
	BlockCount, StoredBytes uint64
	// Claim is the Kubernetes claim that waits for the volume at the destination.
	Claim claimlabels.Reference `cbor:",omitzero"`
}

// Progress is what the destination has pulled. It changes every second, so no node watches it.
type Progress struct {
	// Phase names what is being pulled.
	Phase  string
	IsWarm bool
	// HotBlockCount is the size of the hot set, of which the first WarmedBlockCount blocks are stored.
	HotBlockCount, WarmedBlockCount uint64
	// WarmedDataCount is the part of WarmedBlockCount that is not zero. The walk counts those blocks again.
	WarmedDataCount uint64 `cbor:",omitempty"`
	// HydratedBlockCount is comparable to Proposal.BlockCount.
	HydratedBlockCount uint64
	// PulledBytes crossed the link for the warm-up and the hydration.
	PulledBytes                     uint64
	BlocksPerSecond, BytesPerSecond float64
	// The first VisitCount hashes of the walk, whose digest is VisitDigest, have three copies.
	VisitCount, VisitDigest uint64
	// Failure is the error of the last attempt.
	Failure string `cbor:",omitempty"`
}
