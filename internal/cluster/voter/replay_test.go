package voter

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestCommitIndexCoversOnlyPrefixesOfTheCommittedLog(t *testing.T) {
	newest := configuration{ClusterID: 1, Term: 4, Index: 10}
	for position, expected := range map[logPosition]uint64{
		{ClusterID: 1, Term: 4, Index: 12}: 10,
		{ClusterID: 1, Term: 4, Index: 8}:  8,
		{ClusterID: 1, Term: 3, Index: 12}: 0,
		{ClusterID: 1, Term: 5, Index: 12}: 0,
		{ClusterID: 2, Term: 4, Index: 12}: 0,
	} {
		require.Equal(t, expected, newest.findCommitIndex(&position), "%+v", position)
	}
	newest.IsTermCommitted = true
	require.Equal(t, newest.Index, newest.findCommitIndex(&logPosition{ClusterID: 1, Term: 5, Index: 12}))
	require.Zero(t, newest.findCommitIndex(&logPosition{ClusterID: 1, Term: 3, Index: 12}))
}

// appendLogEntry extends the log of the stopped member in directory, and leaves its commit index unchanged.
func appendLogEntry(t testing.TB, directory string, entry *raftpb.Entry) {
	// A child that a parallel test forks would keep the log locked until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	snapshot, err := readLastSnapshot(directory)
	require.NoError(t, err)
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(directory), snapshot)
	require.NoError(t, err)
	_, hardState, _, err := log.ReadAll()
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Save(hardState, []*raftpb.Entry{entry}), log.Close()))
}

// appendConfigurationChange extends the most complete logs of the stopped nodes 0 to 4, and returns the new entry.
func (c *testCluster) appendConfigurationChange(change *raftpb.ConfChange) *raftpb.Entry {
	logs, mostComplete := map[string]*logPosition{}, &logPosition{}
	for _, settings := range c.settings[:5] {
		directory := filepath.Join(settings.Directory, replicaDirectoryName)
		summary, err := inspectReplica(directory, slog.Default())
		require.NoError(c.t, err)
		logs[directory], mostComplete = summary.log, slices.MaxFunc([]*logPosition{mostComplete, summary.log}, compareLogs)
	}
	encoded, err := proto.Marshal(change)
	require.NoError(c.t, err)
	entry := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &mostComplete.Term, Index: new(mostComplete.Index + 1), Data: encoded}
	for directory, position := range logs {
		if compareLogs(position, mostComplete) == 0 {
			appendLogEntry(c.t, directory, entry)
		}
	}
	return entry
}

func (c *testCluster) appendAddressUpdate(memberID types.ID, address string) {
	update, err := json.Marshal(etcdmembership.Member{
		ID: memberID, RaftAttributes: etcdmembership.RaftAttributes{PeerURLs: buildPeerURLs(address).StringSlice()},
	})
	require.NoError(c.t, err)
	c.appendConfigurationChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), NodeId: new(uint64(memberID)), Context: update})
}

// All voters fail just after the removal of the sixth is committed. Three starters are no quorum of six.
func TestColdStartAfterRemovalThatOnlyOneStateFileRecordsAsCommitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6, 6, time.Hour)
	c.waitUntilRedundant()
	c.createVolume("committed")
	c.service.pollVoters(c.ctx, false)
	state := c.service.getState()
	c.killNodes(c.listIndexes()...)

	newest := &state.Configuration
	require.GreaterOrEqual(t, newest.Term, uint64(firstElectedTerm))
	isRemoved := func(m member) bool { return m.Process.Node == c.settings[5].Name }
	removed, _ := newest.findMember(isRemoved)
	entry := c.appendConfigurationChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(removed.ID))})
	newest.Term, newest.Index, newest.Members = entry.GetTerm(), entry.GetIndex(), slices.DeleteFunc(slices.Clone(newest.Members), isRemoved)
	require.NoError(t, catalog.SaveCacheFile(filepath.Join(c.settings[0].Directory, stateFileName), state))

	c.startNodes(c.listIndexes(5)...)
	c.findLeader()
	c.requireVolumes("committed")
}

// Node 0 takes the address of node 1, which it can release only if it knows that node 1 still has it.
func TestColdStartIgnoresARefusedAddressUpdateInTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.waitUntilRedundant()
	updated, _ := c.service.getState().Configuration.findMemberAt(c.settings[1].Address)
	c.killNodes(c.listIndexes()...)
	c.appendAddressUpdate(updated.ID, c.settings[2].Address)
	c.clearDisks(1, 2) // The others start on their own logs, and thus keep the entry.
	c.startNodes(c.listIndexes()...)
	c.waitUntilUp(c.listIndexes()...)
	c.signalNodes(syscall.SIGTERM, c.listIndexes()...) // A graceful stop commits the database.
	for _, index := range c.listIndexes() {
		require.Zero(t, c.waitForExit(index))
	}

	c.clearDisks(1, 2)
	c.changeAddresses(1, 0, newAddress)
	c.startNodes(c.listIndexes()...)
	c.waitUntilUp(c.listIndexes()...)
	c.waitForVoters(c.listIndexes()...)
}

// replaceWithCopiedReplica leaves the stopped node at index with its database and an empty log, as a copy from the leader does.
func (c *testCluster) replaceWithCopiedReplica(index int) {
	source := filepath.Join(c.settings[index].Directory, replicaDirectoryName)
	summary, err := inspectReplica(source, slog.Default())
	require.NoError(c.t, err)
	require.NoError(c.t, replaceReplica(c.settings[index].Directory, summary.configuration.Incarnation, func(directory string) error {
		return errors.Join(
			os.Rename(datadir.ToBackendFileName(source), datadir.ToBackendFileName(directory)),
			createLog(datadir.ToWALDir(directory), summary.log.ClusterID, summary.log.MemberID, summary.database))
	}))
}

// etcd reports applied index 0 while it applies the first entry after a copy, so that entry can be mistaken for a replayed one.
func TestAddressUpdateAppliesAsFirstEntryAfterCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.waitUntilRedundant()
	moved, _ := c.service.getState().Configuration.findMemberAt(c.settings[0].Address)
	c.killNodes(1, 2)
	c.createVolume("committed")
	starters := c.listIndexes(1, 2)
	c.signalNodes(syscall.SIGTERM, starters...) // A graceful stop commits the database.
	for _, index := range starters {
		require.Zero(t, c.waitForExit(index))
		c.replaceWithCopiedReplica(index)
	}
	c.changeAddresses(newAddress)
	c.appendAddressUpdate(moved.ID, c.settings[0].Address)

	c.clearDisks(1, 2)
	c.startNodes(c.listIndexes()...)
	c.waitUntilUp(c.listIndexes()...)
	c.waitUntilRedundant()
	c.createVolume("later") // Each member's own configuration is then newer than any that it has adopted from another.
	for _, index := range starters {
		var reply *report
		c.waitUntil("the starter answers", func() bool {
			reply = c.service.fetchReport(c.ctx, c.settings[index].Address)
			return reply != nil
		})
		occupant, _ := reply.State.Configuration.findMemberAt(c.settings[0].Address)
		require.Equal(t, moved.ID, occupant.ID, "node %d has ignored the address update", index)
	}
}

func TestInspectionFindsTheConfigurationThatOnlyTheLogHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.waitUntilRedundant()
	before := c.service.pollVoters(c.ctx, false).newest
	c.killNodes(0, 1)
	c.changeAddresses(1, 0) // The replacements include every kind of change.
	c.startNodes(0, 1)
	c.waitUntilUp(0, 1)
	c.waitUntilRedundant()
	c.killNodes(0, 1)
	c.createVolume("synced") // All remaining voters store this entry, and with it the commit index.
	expected := c.service.pollVoters(c.ctx, false).newest
	c.killNodes(2)

	directory := filepath.Join(c.settings[2].Directory, replicaDirectoryName)
	content, err := readLogContent(directory)
	require.NoError(t, err)
	replayed, err := before.replayCommitted(content)
	require.NoError(t, err)
	require.Equal(t, expected.Members, replayed.Members)

	removal, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(expected.Members[0].ID))})
	require.NoError(t, err)
	end := c.readLogPosition(2)
	content.entries = append(content.entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &end.Term, Index: new(end.Index + 1), Data: removal})
	for commitIndex, expectedMembers := range map[uint64][]member{end.Index: expected.Members, end.Index + 1: expected.Members[1:]} {
		content.hardState.Commit = &commitIndex
		require.NoError(t, errors.Join(os.RemoveAll(datadir.ToWALDir(directory)), writeLogContent(datadir.ToWALDir(directory), content)))
		summary, err := inspectReplica(directory, slog.Default())
		require.NoError(t, err)
		require.Equal(t, expectedMembers, summary.configuration.Members)
	}
}
