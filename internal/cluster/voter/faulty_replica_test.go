package voter

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// replaceWithBadSector makes reads of the file at path fail with EIO, as those of address 0 do, until repair is called.
func replaceWithBadSector(t *testing.T, path string) (repair func()) {
	keptPath := path + ".intact"
	require.NoError(t, os.Rename(path, keptPath))
	require.NoError(t, os.Symlink("/proc/self/mem", path))
	return func() { require.NoError(t, os.Rename(keptPath, path)) }
}

func TestColdStartGivesUpAnUnreadableReplicaOnlyBesideAnIntactQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.killNodes(0)
	c.createVolume("committed")
	c.killNodes(1, 2)
	var repairs []func()
	for index := range 2 {
		repairs = append(repairs, replaceWithBadSector(t, filepath.Join(c.getReplicaPath(index), incarnationFileName)))
	}
	c.startNodes(0, 1, 2)
	c.waitForStartFailure(0, syscall.EIO)
	time.Sleep(replicaFaultTimeout + time.Second)
	require.NotContains(t, c.waitForStatusMessage(syscall.EIO.Error()), "lost their replicas")

	repairs[1]()
	c.waitUntilFollowing(0, 1, 2)
	c.requireVolumes("committed")
	require.FileExists(t, datadir.ToBackendFileName(filepath.Join(c.settings[0].Directory, faultyReplicaDirectoryName)))
}

func TestColdStartWaitsForTheReleaseOfAnUnreadableReplicaWithTheNewestLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.createVolume("everywhere")
	c.waitUntilFollowing(0, 1, 2)
	c.killNodes(1)
	c.createVolume("on-two-disks")
	c.killNodes(0, 2)
	position := c.readLogPosition(0)
	for other := c.readLogPosition(2); compareLogs(position, other) <= 0; position = c.readLogPosition(0) {
		appendLogEntry(t, c.getReplicaPath(0), &raftpb.Entry{Term: new(other.Term), Index: new(position.Index + 1)})
	}
	replaceWithBadSector(t, filepath.Join(c.getReplicaPath(0), incarnationFileName))
	c.startNodes(0, 1, 2)
	c.waitUntil("the status names the faulty replica", func() bool { return slices.Contains(c.service.GetStatus(c.ctx).Faulty, c.settings[0].Name) })
	require.False(t, c.service.GetStatus(c.ctx).Available)

	c.declareDestroyed(0)
	c.waitUntilFollowing(0, 1, 2)
	c.requireVolumes("everywhere", "on-two-disks")
}

// badSectorReader fails to read the page at badOffset.
type badSectorReader struct {
	*bytes.Reader
	badOffset int64
}

func (r badSectorReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == r.badOffset {
		return 0, syscall.EIO
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestLogEndIsKnownOnlyAfterTheLastBadSector(t *testing.T) {
	content, pageBytes := logContent{snapshot: &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))}, hardState: &raftpb.HardState{}}, os.Getpagesize()
	for index := range uint64(10) {
		content.entries = append(content.entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(index + 1), Data: bytes.Repeat([]byte{1}, pageBytes/2)})
	}
	directory := datadir.ToWALDir(t.TempDir())
	require.NoError(t, os.MkdirAll(filepath.Dir(directory), 0o700))
	require.NoError(t, writeLogContent(directory, content))
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	require.NoError(t, err)
	segment, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for badPage, expected := range map[int]*logPosition{1: {Term: 2, Index: 10}, 4: nil, 5: nil} {
		require.Equal(t, expected, scanSegmentEnd(badSectorReader{bytes.NewReader(segment), int64(badPage * pageBytes)}, len(segment)), "page %d", badPage)
	}
}

func TestVoterStartsWithUnreadableStateFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.killNodes(0)
	replaceWithBadSector(t, filepath.Join(c.settings[0].Directory, stateFileName))
	c.startNodes(0)
	c.waitUntilFollowing(0)
}

func TestFaultyReplicasDoNotCoverEachOthersLogs(t *testing.T) {
	state := storedState{Configuration: configuration{Index: 1}, Registrations: buildRegistrations()}
	for index := range 5 {
		state.Configuration.Members = append(state.Configuration.Members, newMember(index))
	}
	var services []*supervisor
	for _, voter := range state.Configuration.Members {
		service := &supervisor{Service: &Service{markers: openMarkerStore(Config{}), config: Config{Self: membership.Node{Name: voter.Process.Node, Address: voter.Address}, Logger: slog.New(slog.DiscardHandler)}, state: state}}
		service.config.GetDirectoryCatalogID = func() id.Catalog { return "" }
		service.setWaiting(replicaSummary{log: &logPosition{MemberID: voter.ID, Term: 2, Index: 10}})
		services = append(services, service)
	}
	faulty := services[:2]
	for _, service := range faulty { // After a write error, a voter still reports its log.
		service.replica.log.Index, service.fault.startTime = 11, time.Now().Add(-replicaFaultTimeout)
		service.fault.logEnd = service.replica.log
	}
	updateOnOneSurvey := func() (givenUpCount int) {
		var reports []report
		for _, service := range services {
			reports = append(reports, service.buildReport())
		}
		for _, service := range faulty {
			if service.updateFaultyReplica(buildSurvey(reports, true)); service.fault.isGivenUp {
				givenUpCount++
			}
		}
		return givenUpCount
	}
	for range 3 {
		require.Less(t, updateOnOneSurvey(), 2)
	}
	services[2].replica.log.Index = 11
	require.Equal(t, 2, updateOnOneSurvey())
}

func TestColdStartProceedsAfterTheReleaseOfTwoFaultyReplicas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.waitUntilRedundant()
	c.createVolume("committed")
	c.killNodes(c.listIndexes()...)
	for index := range 2 { // An entry of a later term makes these logs the newest.
		position := c.readLogPosition(index)
		appendLogEntry(t, c.getReplicaPath(index), &raftpb.Entry{Term: new(position.CurrentTerm + 100), Index: new(position.Index + 1)})
		replaceWithBadSector(t, filepath.Join(c.getReplicaPath(index), incarnationFileName))
	}
	c.startNodes(c.listIndexes()...)
	c.waitUntil("the status names both faulty replicas", func() bool { return len(c.service.GetStatus(c.ctx).Faulty) == 2 })
	require.False(t, c.service.GetStatus(c.ctx).Available)

	c.declareDestroyed(0)
	c.declareDestroyed(1)
	c.waitUntilFollowing(c.listIndexes()...)
	c.requireVolumes("committed")
}
