package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// gatewayPollerKey selects the node that asks the peers for their gateways.
	gatewayPollerKey    = 0x6761746577617973
	gatewayPollInterval = 2 * time.Second
	gatewayPollTimeout  = 10 * time.Second
)

// gatewaysMethod maps the addresses that the caller has of a peer to those that it should use.
var gatewaysMethod = transport.Method{Code: 0x08f1, Name: "move.gateways"}

// handleGateways replaces each address that has left this cluster with that of another node. A caller
// that does not list this node's address connects through a proxy, which it must not bypass.
func (s *Pairing) handleGateways(_ context.Context, _ string, addresses []string) ([]string, error) {
	members := s.Members.GetSnapshot()
	if self, _ := members.GetNode(s.Self); !slices.Contains(addresses, self.Address) || len(addresses) > maxAddressCount {
		return addresses, nil
	}
	current := members.SelectActiveAddresses(addresses)
	for _, address := range members.ListActiveAddresses() {
		if len(current) < len(addresses) && !slices.Contains(current, address) {
			current = append(current, address)
		}
	}
	for _, address := range addresses { // These remain until a node joins that can replace them.
		if len(current) < len(addresses) && !slices.Contains(current, address) {
			current = append(current, address)
		}
	}
	return current, nil
}

// followGateways keeps the addresses of all peers current. It returns nil when ctx ends.
func (s *Pairing) followGateways(ctx context.Context) error {
	for retry.Sleep(ctx, gatewayPollInterval) == nil {
		s.Link.RefreshRelays()
		if s.Members.GetSnapshot().SelectCoordinator(gatewayPollerKey) != s.Self {
			continue
		}
		peers, _ := s.Registry.ListPeers(ctx) // The next poll repeats a failed read.
		var polls sync.WaitGroup
		for _, peer := range peers {
			polls.Go(func() {
				if err := s.updateGateways(ctx, peer); err != nil {
					s.Logger.Debug("cannot update the gateways of a peer", "peer", peer.Name, "error", err)
				}
			})
		}
		polls.Wait()
	}
	return nil
}

func (s *Pairing) updateGateways(ctx context.Context, peer registry.Peer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayPollTimeout)
	defer cancel()
	var addresses []string
	for range peer.Addresses {
		addresses, err = link.Call[[]string](ctx, s.Link, link.Route{Peer: peer.Name}, gatewaysMethod, peer.Addresses)
		if !errors.Is(err, transport.ErrUnreachable) {
			break
		}
	}
	if err != nil || len(addresses) != len(peer.Addresses) || slices.Equal(addresses, peer.Addresses) {
		return err
	}
	_, err = s.Registry.UpdatePeer(ctx, peer.Name, func(stored *registry.Peer) error {
		if stored.Credential != peer.Credential || !slices.Equal(stored.Addresses, peer.Addresses) {
			return fmt.Errorf("peer %q was removed or paired again", peer.Name)
		}
		stored.Addresses = addresses
		return nil
	})
	if err == nil {
		s.Logger.Info("updated the gateways of a peer", "peer", peer.Name, "addresses", addresses)
	}
	return err
}
