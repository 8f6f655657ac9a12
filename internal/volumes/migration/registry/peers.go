package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/cluster/catalog"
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
		err = newNotPairedError(name)
	}
	return record.Value, err
}

func newNotPairedError(name string) error {
	return fmt.Errorf("%w: %q is not a peer; run `varve cluster pair`", ErrNotPaired, name)
}

// GetPeerIdentity bypasses the cache, which may still have a former peer of that name. It returns ErrNotPaired if there is none.
func (r *Registry) GetPeerIdentity(ctx context.Context, name string) (*PeerIdentity, error) {
	record, err := r.peers.Get(ctx, name)
	if errors.Is(err, catalog.ErrNotFound) {
		err = newNotPairedError(name)
	}
	return record.Value.GetIdentity(), err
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

// UpdatePeer applies mutate to a peer, or to the zero Peer if there is none. In each attempt, conditions run first.
func (r *Registry) UpdatePeer(ctx context.Context, name string, mutate func(*Peer) error, conditions ...catalog.Option) (peer Peer, err error) {
	_, err = r.catalog.Transact(ctx, append(slices.Clip(conditions), func(tx *catalog.Transaction) error {
		record, _, err := r.peers.Read(tx, name)
		if err != nil {
			return err
		}
		peer = record.Value
		if err := mutate(&peer); err != nil {
			return err
		}
		return r.peers.Write(tx, name, peer)
	})...)
	if err != nil {
		return Peer{}, err
	}
	return peer, nil
}

// ListMissingPeers returns the clusters that a restored catalog waits for and that are not among peers.
func (r *Registry) ListMissingPeers(ctx context.Context, peers []Peer) (names []string, err error) {
	records, err := r.expectedPeers.List(ctx, "")
	for _, record := range records {
		if !containsPeer(peers, record.Value) {
			names = append(names, record.Value)
		}
	}
	return names, err
}

// ExpectPeers makes restore wait for the clusters in names, which it has read from a handover record.
func (r *Registry) ExpectPeers(ctx context.Context, restore catalog.Restore, names []string) error {
	expected, err := r.ListMissingPeers(ctx, nil)
	for _, name := range names {
		if err == nil && !slices.Contains(expected, name) {
			_, err = r.catalog.Transact(ctx, catalog.RequireRestore(restore), r.expectedPeers.PutRecord(name, name))
		}
	}
	return err
}

func containsPeer(peers []Peer, name string) bool {
	return slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Name == name })
}

// RemovePeer deletes a peer, if it exists, and ends the wait of a catalog restore for it.
func (r *Registry) RemovePeer(ctx context.Context, name string, conditions ...catalog.Option) error {
	for {
		restore, err := r.catalog.GetRestore(ctx)
		if err != nil {
			return err
		}
		steps := append(slices.Clip(conditions), r.expectedPeers.DeleteRecord(name))
		if restore.Time != 0 {
			restore.UnpairedPeers = slices.Compact(slices.Sorted(slices.Values(append(restore.UnpairedPeers, name))))
			restore.DestroyedPeers = slices.DeleteFunc(restore.DestroyedPeers, func(other string) bool { return other == name })
			steps = append(steps, catalog.SetRestore(restore))
		}
		if err := r.peers.Delete(ctx, name, steps...); !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
}

// StopWaitingForPeer adds name to the DestroyedPeers of an unconfirmed restore, if there is one.
func (r *Registry) StopWaitingForPeer(ctx context.Context, name string) error {
	for {
		restore, err := r.catalog.GetRestore(ctx)
		if err != nil || !restore.IsUnconfirmed || slices.Contains(restore.DestroyedPeers, name) {
			return err
		}
		restore.DestroyedPeers = append(restore.DestroyedPeers, name)
		if _, err := r.catalog.Transact(ctx, catalog.SetRestore(restore)); !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
}
