package voter

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcdversion "go.etcd.io/etcd/api/v3/version"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func (c *testCluster) fetchNodeReport(index int) report {
	return *cmp.Or(c.service.fetchReport(c.ctx, c.settings[index].Address), &report{})
}

func TestIntactDisksReturnOneByOneAfterBootWithoutThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.createVolume("original")
	originalID := c.fetchNodeReport(c.findLeader()).State.CatalogID
	client, err := connectClient(c.settings[0].Credential, catalog.ClientConfig{
		ListVoters: c.service.ListAddresses, GetCatalogID: func() id.Catalog { return originalID },
	})
	require.NoError(t, err)
	defer client.Close()
	_, err = catalog.New(client).ListVolumes(c.ctx)
	require.NoError(t, err)

	c.stopObserver()
	c.killNodes(0, 1, 2)
	mountDisks := []func(){c.copyDisks(0), c.copyDisks(1), c.copyDisks(2)}
	c.reinstallMachines(0, 1, 2, 3)
	c.startObserver()
	c.startNodes(0, 1, 2)
	c.waitUntilUp(0, 1, 2)
	for index := range 50 { // The accidental catalog gets the longer log.
		c.createVolume(fmt.Sprint("accidental-", index))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err = catalog.New(client).ListVolumes(ctx)
	require.ErrorIs(t, err, catalog.ErrUnavailable, "a client must not reconnect to another catalog")

	c.service.pollVoters(c.ctx, false) // The observer may have last polled before the accidental catalog had an ID.
	for index, mountDisk := range mountDisks {
		c.killNodes(index)
		mountDisk()
		c.startNodes(index)
		var reply report // A poll that times out gives an empty one.
		c.waitUntil("the node has read its own replica", func() bool {
			reply = c.fetchNodeReport(index)
			return reply.Log != nil
		})
		require.Equal(t, originalID, reply.State.CatalogID)
		require.Len(t, c.service.GetStatus(c.ctx).Warnings, index+1)
	}
	c.stopObserver() // Unlike a node, it has no identity file that keeps it from following the original catalog.
	volumes, err := catalog.New(client).ListVolumes(c.ctx)
	require.NoError(t, err)
	require.Len(t, volumes, 1)
	require.Equal(t, "original", volumes[0].Name)
}

func TestReimagedInitialVotersJoinTheCatalogThatRetiredThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 6, time.Hour)
	for index := range 3 {
		require.NoError(t, c.agent.SetState(c.ctx, c.settings[index].Name, membership.Draining))
	}
	c.waitForVoters(3, 4, 5)
	c.killNodes(0, 1, 2)
	c.reinstallMachines(0, 1, 2)

	// The remaining voters get a join file without the retired addresses.
	c.killNodes(3, 4, 5)
	for _, index := range []int{3, 4, 5} {
		c.settings[index].InitialVoters = c.service.ListAddresses()
	}
	c.startNodes(3, 4, 5)
	c.waitUntilUp(3, 4, 5)

	c.startNodes(0, 1, 2)
	c.waitUntilUp(0, 1, 2)
}

func TestNoEmptyCatalogIsCreatedForExistingData(t *testing.T) {
	reports := []report{{Address: "0", endpoint: "0", Phase: PhaseWaiting, State: storedState{CatalogID: "original"}}}
	plan := buildSurvey(reports, true).planColdStart([]string{"0"})
	require.Empty(t, plan.starters)
	require.Contains(t, plan.message, "catalog original")
}

func TestReplicaIdentifiesItsCatalogWithoutStateFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	var expectedID id.Catalog
	c.waitUntil("the voter reports its catalog", func() bool { // One poll can time out.
		expectedID = c.fetchNodeReport(0).State.CatalogID
		return expectedID != ""
	})
	c.stopObserver()
	c.signalNodes(syscall.SIGTERM, 0) // A graceful stop flushes the database.
	require.Zero(t, c.waitForExit(0))
	settings := c.settings[0]
	require.NoError(t, os.Remove(filepath.Join(settings.Directory, stateFileName)))

	config := Config{InitialVoters: settings.InitialVoters, Directory: settings.Directory, Credential: settings.Credential}
	service, err := Open(config)
	require.NoError(t, err)
	require.Equal(t, expectedID, service.GetCatalogID())
	config.GetDirectoryCatalogID = func() id.Catalog { return "another" }
	_, err = Open(config)
	require.ErrorIs(t, err, membership.ErrForeignCatalog)
}

func FuzzIdentityHeaderRoundTrip(f *testing.F) {
	f.Add(`{"CatalogID":"A","Process":{"Node":"n-0","Boot":7},"Address":"host:7400","MemberID":3,"Registrations":{"3":{"Epoch":9,"Process":{"Node":"n-0","Boot":7}}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		header := http.Header{identityHeader: {text}}
		expected, _ := parseIdentity(header)
		expected.writeHeader(header)
		actual, isPresent := parseIdentity(header)
		require.True(t, isPresent)
		require.Equal(t, expected, actual)
	})
}

// The clone of a paused voter can register, and then gets a copy although the original has open streams.
func TestLeaderDisconnectsAProcessOnceAnotherHasCopiedItsMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	original := (c.findLeader() + 1) % 3
	self, _ := c.service.pollVoters(c.ctx, false).newest.findMemberAt(c.settings[original].Address)
	self.Process.Boot = c.getNode(original).Boot
	c.killNodes(original)
	first, second := peerIdentity{Process: self.Process, MemberID: self.ID}, peerIdentity{Process: self.Process, MemberID: self.ID}
	first.Process.Boot++ // The second is the registered process.
	c.waitUntil("the leader closes the stream of the first process, and refuses its messages", func() bool {
		current := c.service.pollVoters(c.ctx, false).newest
		leader, _ := current.findMemberAt(c.settings[c.findLeader()].Address)
		if c.postAs(first, leader.Address, databasePath) != http.StatusOK {
			return false
		}
		ctx, cancel := context.WithTimeout(c.ctx, peerSilenceTimeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s/raft/stream/message/%s", leader.Address, self.ID), nil)
		require.NoError(t, err)
		first.writeHeader(request.Header)
		request.Header.Set("X-Server-From", self.ID.String())
		request.Header.Set("X-Raft-To", leader.ID.String())
		request.Header.Set("X-Server-Version", etcdversion.Version)
		request.Header.Set("X-Etcd-Cluster-ID", current.ClusterID.String())
		stream, err := c.service.peerClient.Load().Do(request)
		if err != nil {
			return false
		}
		defer func() { _ = stream.Body.Close() }()
		if stream.StatusCode != http.StatusOK || c.postAs(second, leader.Address, databasePath) != http.StatusOK {
			return false
		}
		_, _ = io.Copy(io.Discard, stream.Body) // It returns when the leader closes the connection, or ctx ends.
		return ctx.Err() == nil && c.postAs(first, leader.Address, "/raft") == http.StatusMisdirectedRequest &&
			c.postAs(second, leader.Address, "/raft") == http.StatusPreconditionFailed
	})
	c.startNodes(original)
	c.waitUntilUp(original)
}
