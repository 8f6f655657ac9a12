package registry

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// GetCatalogID returns the ID of this cluster's catalog.
func (r *Registry) GetCatalogID(ctx context.Context) (id.Catalog, error) {
	return membership.GetCatalogID(ctx, r.catalog)
}

// RecordPeerCatalog sets Peer.Catalog, unless it is set. It fails if peer was removed or paired again.
func (r *Registry) RecordPeerCatalog(ctx context.Context, peer Peer, catalogID id.Catalog) (Peer, error) {
	return r.UpdatePeer(ctx, peer.Name, func(stored *Peer) error {
		if stored.Credential != peer.Credential {
			return fmt.Errorf("the record of peer %q has changed", peer.Name)
		}
		stored.Catalog = cmp.Or(stored.Catalog, catalogID)
		return nil
	})
}
