package link

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// A certificate does not tell apart two catalogs under one authority, and a node of
// the wrong one would report every move as unknown.
var identifyMethod = transport.Method{Code: 0x08f0, Name: "move.identify"}

type identifyResponse struct {
	Catalog id.Catalog
	// IsPaired means that the catalog has the caller as a peer.
	IsPaired bool
}

// getCatalogID reads the catalog only once, so that connections need no quorum.
func (l *Link) getCatalogID(ctx context.Context) (id.Catalog, error) {
	if cached := l.catalogID.Load(); cached != nil {
		return *cached, nil
	}
	catalogID, err := l.registry.GetCatalogID(ctx)
	if err == nil {
		l.catalogID.Store(&catalogID)
	}
	return catalogID, err
}

func checkCatalog(peer registry.Peer, actual id.Catalog) error {
	if peer.Catalog != "" && peer.Catalog != actual {
		return fmt.Errorf("peer %q was paired with catalog %s, but this node of it has catalog %s; "+
			"correct the addresses, or run `varve cluster pair` if that cluster was created anew", peer.Name, peer.Catalog, actual)
	}
	return nil
}

func (l *Link) handleIdentify(ctx context.Context, from id.Node, callerCatalog id.Catalog) (response identifyResponse, err error) {
	if response.Catalog, err = l.getCatalogID(ctx); err != nil {
		return response, err
	}
	if callerCatalog != "" {
		l.callerCatalogs.Store(from, callerCatalog)
	}
	peer, err := l.registry.GetPeer(ctx, getPeerName(from))
	if errors.Is(err, registry.ErrNotPaired) {
		return response, nil
	}
	if err != nil {
		return response, err
	}
	response.IsPaired = true
	return response, l.acceptCatalog(ctx, peer, callerCatalog)
}

func getPeerName(caller id.Node) string {
	name, _, _ := strings.Cut(string(caller), " ")
	return name
}

// checkCaller precedes every request, because a connection outlives the pairing under which it was checked.
func (l *Link) checkCaller(ctx context.Context, caller id.Node) error {
	peer, err := l.registry.GetPeer(ctx, getPeerName(caller))
	if callerCatalog, isKnown := l.callerCatalogs.Load(caller); err == nil && isKnown {
		if err := checkCatalog(peer, callerCatalog.(id.Catalog)); err != nil {
			return fmt.Errorf("%w: %w", registry.ErrNotPaired, err)
		}
	}
	return err
}

// verifyPeer is transport.Config.VerifyServer.
func (l *Link) verifyPeer(ctx context.Context, target id.Node, call transport.CallFunc) error {
	peer, peerErr := l.registry.GetPeer(ctx, strings.Fields(string(target))[0])
	ownCatalog, catalogErr := l.getCatalogID(ctx)
	if err := errors.Join(peerErr, catalogErr); err != nil {
		return err
	}
	var response identifyResponse
	switch err := call(identifyMethod, ownCatalog, &response); {
	case errors.Is(err, transport.ErrUnknownMethod):
		return fmt.Errorf("cluster %q runs release 0.1.0; upgrade all its nodes", peer.Name)
	case err != nil:
		return err
	case response.IsPaired:
		return l.acceptCatalog(ctx, peer, response.Catalog)
	default:
		return checkCatalog(peer, response.Catalog)
	}
}

// acceptCatalog is checkCatalog, and records actual as the peer's catalog if it is the first.
func (l *Link) acceptCatalog(ctx context.Context, peer registry.Peer, actual id.Catalog) error {
	if peer.Catalog != "" || actual == "" {
		return checkCatalog(peer, actual)
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout/4)
	defer cancel()
	stored, err := l.registry.RecordPeerCatalog(ctx, peer, actual)
	if err != nil { // Pulls must continue without a quorum. The next connection tries again.
		l.logger.Debug("cannot record the catalog ID of a peer", "peer", peer.Name, "error", err)
		return nil
	}
	return checkCatalog(stored, actual)
}
