package migration

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	// DefaultBitsPerSecond is the budget of a link that was paired without one.
	DefaultBitsPerSecond = 10_000_000_000
	// MinBitsPerSecond is the lowest budget of a link.
	MinBitsPerSecond = 1_000_000
	// MaxBitsPerSecond is the highest.
	MaxBitsPerSecond = 10_000_000_000_000
	maxAddressCount  = 64
)

// Pairing adds, follows and removes peers.
type Pairing struct {
	*core
	admission   *admission
	source      *source
	destination *destination
	hydrator    *hydrator
	replayer    *replayer
}

// SetPeer stores a peer. Without Addresses or BitsPerSecond it keeps the stored
// value, and a new peer gets defaultAddresses or DefaultBitsPerSecond.
func (s *Pairing) SetPeer(ctx context.Context, peer registry.Peer, defaultAddresses []string) (registry.Peer, error) {
	if err := s.validatePeer(peer); err != nil {
		return registry.Peer{}, fmt.Errorf("%w: %w", volume.ErrInvalidArgument, err)
	}
	if err := s.Registry.ResetRefusalCounts(ctx, peer.Name); err != nil {
		return registry.Peer{}, err
	}
	var openErr error
	findOpenMove := s.Registry.RequireNoMoveStart(func() error {
		openErr = s.checkNoOpenMove(ctx, peer.Name)
		return nil
	})
	return s.Registry.UpdatePeer(ctx, peer.Name, func(stored *registry.Peer) error {
		// Another cluster of the same name does not know the outcomes, and would refuse a move that was imported.
		if openErr != nil && !peer.Credential.IsSignedBy(stored.Credential.Authority) {
			return fmt.Errorf("peer %q has another authority than before: %w", peer.Name, openErr)
		}
		if openErr == nil {
			stored.Catalog = ""
		}
		stored.Name, stored.Credential = peer.Name, peer.Credential
		stored.BitsPerSecond = cmp.Or(peer.BitsPerSecond, stored.BitsPerSecond, DefaultBitsPerSecond)
		if len(peer.Addresses) > 0 {
			stored.Addresses = peer.Addresses
		} else if len(stored.Addresses) == 0 {
			stored.Addresses = defaultAddresses
		}
		if count := len(stored.Addresses); count == 0 || count > maxAddressCount {
			return fmt.Errorf("%w: peer %q has %d addresses, expected 1 to %d", volume.ErrInvalidArgument, peer.Name, count, maxAddressCount)
		}
		return nil
	}, findOpenMove)
}

func (s *Pairing) validatePeer(peer registry.Peer) error {
	identity, err := peer.Credential.GetIdentity()
	switch err = cmp.Or(id.ValidateName(peer.Name), err); {
	case err != nil:
		return err
	case peer.Name == s.Cluster:
		return fmt.Errorf("the peer has the name %q of this cluster", s.Cluster)
	case identity.Role != pki.RolePeer || identity.Name != s.Cluster || identity.Cluster != peer.Name:
		return fmt.Errorf("the credential is for %s %q of cluster %q, expected peer %q of cluster %q", identity.Role, identity.Name, identity.Cluster, s.Cluster, peer.Name)
	case peer.BitsPerSecond != 0 && (peer.BitsPerSecond < MinBitsPerSecond || peer.BitsPerSecond > MaxBitsPerSecond):
		return fmt.Errorf("rate of %d bits per second is not between 1Mbit and 10Tbit", peer.BitsPerSecond)
	}
	return nil
}

// RemovePeer ends all access by a peer and to it. It fails while a move with that peer needs the link.
func (s *Pairing) RemovePeer(ctx context.Context, name string) error {
	return s.Registry.RemovePeer(ctx, name, s.Registry.RequireNoMoveStart(func() error { return s.checkNoOpenMove(ctx, name) }))
}

func (s *Pairing) checkNoOpenMove(ctx context.Context, peer string) error {
	moves, err := s.Registry.ListMoves(ctx, false)
	for _, move := range moves {
		if move.Peer == peer && move.State.NeedsSource() {
			return fmt.Errorf("%w: the %s move of volume %q is %s; see `varve volume moves`", ErrWrongState, move.Direction, move.Name, move.State)
		}
	}
	return err
}

// CheckPeer verifies that a peer answers, accepts this cluster and has a similar cluster time.
func (s *Pairing) CheckPeer(ctx context.Context, name string) error {
	return s.admission.checkDestination(ctx, name, checkRequest{Version: protocolVersion})
}
