package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// waitUntilViewsAreSaved returns once the cached views of the nodes at indexes have all nodes as up.
func (c *testCluster) waitUntilViewsAreSaved(indexes ...int) {
	for _, index := range indexes {
		c.waitUntil(fmt.Sprintf("node %d has saved its view", index), func() bool {
			agent, err := membership.NewAgent(membership.AgentConfig{Catalog: c.catalog, Directory: c.settings[index].Directory})
			return err == nil && len(slices.DeleteFunc(agent.GetSnapshot().ListNodes(), func(node membership.Node) bool { return !node.WasUp })) == len(c.settings)
		})
	}
}

func TestColdStartWithALostReplicaWaitsForThreeSilentNonVoters(t *testing.T) {
	t.Parallel()
	for name, releaseStart := range map[string]func(*testCluster){
		"declaration": func(c *testCluster) {
			require.NoError(c.t, c.service.DeclareDestroyed(c.ctx, c.settings[5].Name, membership.NewSnapshot(nil)))
		},
		"start at another address": func(c *testCluster) {
			c.settings[5].Address = testenv.AllocateAddresses(c.t, 1)[0]
			c.startNodes(5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5, 8, time.Hour)
			c.blockColdStartByNonVoters()
			releaseStart(c)
			c.requireVolumes("before")
		})
	}
}

// startLegacyNonVoter serves the report of release 0.1.0 for the stopped node at index, and polls each initial voter once without an identity.
func (c *testCluster) startLegacyNonVoter(index int) {
	settings := c.settings[index]
	var state storedState
	require.NoError(c.t, catalog.LoadCacheFile(filepath.Join(settings.Directory, stateFileName), &state, slog.Default()))
	listener, listenErr := net.Listen("tcp", settings.Address)
	serverConfig, err := settings.Credential.NewServerConfig()
	require.NoError(c.t, errors.Join(listenErr, err))
	mux := transport.NewMux(listener, serverConfig, nil)
	server := &http.Server{ReadHeaderTimeout: testTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(report{
			Address: settings.Address, Process: catalog.Member{Node: settings.Name, Boot: 1}, Phase: PhaseWaiting, State: storedState{Configuration: state.Configuration},
		})
	})}
	peerListener := mux.Listen(pki.ServiceCatalogPeer)
	go func() { _ = server.Serve(peerListener) }()
	c.t.Cleanup(func() { _, _ = server.Close(), mux.Close() })
	clientConfig, err := settings.Credential.NewClientConfig(pki.ServiceCatalogPeer)
	require.NoError(c.t, err)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: listener.Addr().(*net.TCPAddr).IP}} // The default is 127.0.0.1.
	client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: clientConfig, DisableKeepAlives: true}}
	for _, address := range settings.InitialVoters {
		c.waitUntil("the voter at "+address+" answers", func() bool {
			response, err := client.Get("https://" + address + reportPath)
			return err == nil && response.Body.Close() == nil
		})
	}
}

// blockColdStartByNonVoters restarts only the five voters of eight nodes, the first on an empty disk.
func (c *testCluster) blockColdStartByNonVoters() {
	c.createVolume("before")
	c.waitUntilViewsAreSaved(1, 2, 3, 4)
	c.killNodes(c.listIndexes()...)
	c.eraseDisks(0)
	c.startNodes(0, 1, 2, 3, 4)
	c.waitUntilBlockedBy(5, 6, 7)
}

func TestColdStartFindsALegacyNonVoterAtAnotherHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 8, time.Hour)
	c.blockColdStartByNonVoters()
	host := netip.MustParseAddrPort(testenv.AllocateAddresses(t, 1)[0]).Addr()
	c.settings[5].Address = netip.AddrPortFrom(host, netip.MustParseAddrPort(c.settings[5].Address).Port()).String()
	c.startLegacyNonVoter(5)
	c.requireVolumes("before")
}

func TestKnownIssueLegacyNonVotersAtOtherPortsBlockAColdStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 8, time.Hour)
	c.blockColdStartByNonVoters()
	for offset, address := range testenv.AllocateAddresses(t, 3) {
		c.settings[5+offset].Address = address
		c.startLegacyNonVoter(5 + offset)
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*peerSilenceTimeout)
	defer cancel()
	_, violation := c.catalog.ListVolumes(ctx)
	if violation != nil {
		c.waitUntilBlockedBy(5, 6, 7)
	}
	testenv.ExpectFailure(t, violation)
}

func TestLegacyNonVotersWithALaterConfigurationDoNotReleaseAColdStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 8, time.Hour)
	c.waitUntilViewsAreSaved(3, 4)
	c.startFormerVoters(0)
	c.waitUntilBlockedBy(5, 6, 7)
	c.startLegacyNonVoter(5)
	ctx, cancel := context.WithTimeout(c.ctx, peerSilenceTimeout)
	defer cancel()
	_, err := c.catalog.ListVolumes(ctx)
	require.Error(t, err, "the older catalog has started")
	c.waitUntilBlockedBy(5, 6, 7)
}

func TestNonVotersAreAwaitedOnlyIfTheyCanHideAConfiguration(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ silentCount, downCount, intactCount, emptyCount, expectedCount int }{
		{silentCount: 2, downCount: 3},
		{silentCount: 3, expectedCount: 3},
		{silentCount: 3, intactCount: 3, emptyCount: 3, expectedCount: 3},
		{silentCount: 130, intactCount: 265},
	} {
		var nodes []membership.Node
		states := map[id.Node]storedState{}
		addNodes := func(count int, wasUp bool, state *storedState) {
			for range count {
				name := id.Node(fmt.Sprint(len(nodes)))
				if nodes = append(nodes, membership.Node{Name: name, WasUp: wasUp}); state != nil {
					states[name] = *state
				}
			}
		}
		addNodes(test.silentCount, true, nil)
		addNodes(test.downCount, false, nil)
		addNodes(test.intactCount, true, &storedState{Configuration: configuration{Members: []member{{}}}})
		addNodes(test.emptyCount, true, &storedState{})
		require.Len(t, new(survey).listAwaitedNonVoters(nodes, states), test.expectedCount, "%+v", test)
	}
}
