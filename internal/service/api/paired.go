package api

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// checkPairing refuses a credential of pki.RolePaired whose cluster is no longer a peer.
func (s *Server) checkPairing(ctx context.Context, requester caller) error {
	if requester.Role != pki.RolePaired {
		return nil
	}
	peerName, _, _ := strings.Cut(requester.Name, "@")
	peer, err := s.config.Moves.Registry.GetPeer(ctx, peerName)
	if errors.Is(err, registry.ErrNotPaired) || err == nil && requester.Name != pki.FormatPairedName(peerName, peer.Credential.Authority) {
		return status.Errorf(codes.Unauthenticated, "the credential is from a pairing with cluster %q that has ended; use one of cluster %q itself", peerName, requester.Cluster)
	}
	return convertError(ctx, err)
}
