package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

type offsetClock struct {
	clocktest.Virtual
	offset time.Duration
}

func (c offsetClock) ReadInterval() clock.Interval {
	now := clock.FromTime(time.Now()).Add(c.offset)
	return clock.Interval{Earliest: now, Latest: now}
}

// newServicePair returns paired services that have a catalog and a link, but no pool.
func newServicePair(t *testing.T, destinationOffset time.Duration) (source, destination *Service) {
	names, ports := []string{"a", "b"}, []*transporttest.Port{transporttest.NewPort(t), transporttest.NewPort(t)}
	var services [2]*Service
	for index, name := range names {
		metadata := catalogtest.New(t)
		_, err := metadata.Transact(t.Context(), catalog.RaiseClusterVersion(protocolVersion))
		require.NoError(t, err)
		moves := registry.New(metadata)
		credential, err := ports[1-index].Authority.Issue(pki.RolePeer, name, time.Hour)
		require.NoError(t, err)
		_, err = moves.UpdatePeer(t.Context(), names[1-index], func(peer *registry.Peer) error {
			*peer = registry.Peer{Name: names[1-index], Addresses: []string{ports[1-index].Address}, Credential: credential}
			return nil
		})
		require.NoError(t, err)
		services[index] = NewService(Config{
			Cluster: name, Catalog: metadata, Registry: moves, Link: link.New(moves, transport.DialTCP, func() bool { return true }, nil), Clock: offsetClock{offset: time.Duration(index) * destinationOffset},
		})
		listener := ports[index].Mux.Listen(pki.ServiceMove, pki.RolePeer)
		go func() { _ = services[index].Link.Serve(t.Context(), listener) }()
	}
	return services[0], services[1]
}

func TestDistantClocksAreRefused(t *testing.T) {
	for offset, expected := range map[time.Duration]error{-time.Hour: ErrRefused, -100 * time.Millisecond: nil, 100 * time.Millisecond: nil, time.Hour: ErrRefused} {
		source, _ := newServicePair(t, offset)
		require.ErrorIs(t, source.Pairing.CheckPeer(t.Context(), "b"), expected, "offset %s", offset)
	}
}

func TestImportWaitsOutLastTimestamp(t *testing.T) {
	source, destination := newServicePair(t, -100*time.Millisecond)
	timestamp := source.readTime()
	require.NoError(t, destination.driver.destination.waitForLastTimestamp(t.Context(), timestamp))
	require.Greater(t, destination.readTime(), timestamp)
	require.ErrorIs(t, destination.driver.destination.waitForLastTimestamp(t.Context(), timestamp.Add(time.Hour)), ErrRefused)
}

func TestRefusalOutlastsDelayedMessages(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		checkRefusalOutlastsDelayedMessages(m.t, a.Service, b.Service)
	})
}

func checkRefusalOutlastsDelayedMessages(t *testing.T, source, destination *Service) {
	ctx, proposal := t.Context(), registry.Proposal{ID: 7, Name: "orders"}
	requireRefused := func(decided outcome, err error) {
		require.NoError(t, err)
		require.Equal(t, registry.Aborted, decided.State)
	}
	requireRefused(callPeer[outcome](ctx, source.core, "b", refuseMethod, proposal.ID))
	for range 2 {
		requireRefused(callPeer[outcome](ctx, source.core, "b", prepareMethod, proposal))
		requireRefused(callPeer[outcome](ctx, source.core, "b", importMethod, offer{Move: proposal.ID}))
		move, err := destination.Registry.GetMove(ctx, proposal.ID)
		require.NoError(t, err)
		require.NoError(t, destination.driver.destination.discardRefusedMove(ctx, move))
	}
	_, err := destination.driver.destination.handleRefuse(ctx, "c", proposal.ID)
	require.ErrorIs(t, err, registry.ErrUnknownMove)
}
