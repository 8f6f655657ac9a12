package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
)

// GetPeer returns a peer, from the cache if it is there, or ErrNotPaired.
func (r *Registry) GetPeer(ctx context.Context, name string) (Peer, error) {
	r.mutex.RLock()
	record, isCached := r.cachedPeers[name]
	r.mutex.RUnlock()
	if isCached {
		return record.Value, nil
	}
	record, err := r.peers.Get(ctx, name)
	if errors.Is(err, catalog.ErrNotFound) {
		err = fmt.Errorf("%w: %q is not a peer; run `varve cluster pair`", ErrNotPaired, name)
	}
	return record.Value, err
}

// ListPeers returns all peers, sorted by name.
func (r *Registry) ListPeers(ctx context.Context) ([]Peer, error) {
	records, err := r.peers.List(ctx, "")
	peers := make([]Peer, len(records))
	for index, record := range records {
		peers[index] = record.Value
	}
	return peers, err
}

// UpdatePeer applies mutate to a peer, or to the zero Peer if there is none.
func (r *Registry) UpdatePeer(ctx context.Context, name string, mutate func(*Peer) error) (Peer, error) {
	record, err := r.peers.Update(ctx, name, func(peer *Peer, _ bool) error { return mutate(peer) })
	return record.Value, err
}

// CheckExpectedPeers returns ErrNotPaired if a cluster that a catalog restore named is not among peers.
func (r *Registry) CheckExpectedPeers(ctx context.Context, peers []Peer) error {
	records, err := r.expectedPeers.List(ctx, "")
	for _, record := range records {
		if !slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Name == record.Value }) {
			return fmt.Errorf("%w: the backup has no peer %q; run `varve cluster pair`", ErrNotPaired, record.Value)
		}
	}
	return err
}

// RemovePeer deletes a peer, if it exists, and ends the wait of a catalog restore for it.
func (r *Registry) RemovePeer(ctx context.Context, name string) error {
	if err := r.expectedPeers.Delete(ctx, name); err != nil {
		return err
	}
	return r.peers.Delete(ctx, name)
}
