package voter

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const markerCheckInterval = 2 * time.Second

// maxMarkedMemberCount bounds memberMarker.MemberIDs. Dropping the oldest costs at most another write.
const maxMarkedMemberCount = 64

// markerStore holds the two files that tell what a node knew after it has lost its data disk. It is safe for concurrent use.
type markerStore struct {
	// directory is empty if the node keeps no markers.
	directory string
	// startPath is an empty file that says that the cluster has a catalog, and memberPath a memberMarker.
	// Both names are unique to one run of `varve cluster init`. Several nodes can share directory.
	startPath, memberPath string
	logger                *slog.Logger

	// saveMutex orders the changes of member.
	saveMutex sync.Mutex
	member    atomic.Pointer[memberMarker]
	// isFrozen means that the member marker exists, and could be neither replaced nor deleted at the last check.
	isFrozen atomic.Bool
}

// memberMarker records the additions of members that a node's log has had.
type memberMarker struct {
	// LastAddition has a Term and an Index that no addition exceeds.
	LastAddition logPosition
	MemberIDs    []types.ID
}

func openMarkerStore(config Config) *markerStore {
	authority := strings.Join(strings.Fields(config.Credential.Authority), "")
	buildPath := func(prefix, key string) string {
		digest := sha256.Sum256([]byte(key))
		return filepath.Join(config.MarkerDirectory, fmt.Sprintf("%s-%x", prefix, digest[:8]))
	}
	m := &markerStore{
		directory: config.MarkerDirectory, logger: config.Logger,
		startPath: buildPath("started", authority), memberPath: buildPath("voter", authority+string(config.Self.Name)),
	}
	var member memberMarker
	if m.directory != "" {
		if err := catalog.LoadCacheFile(m.memberPath, &member, m.logger); err != nil {
			m.logger.Warn("ignoring the unreadable member marker", "error", err)
		}
	}
	m.member.Store(&member)
	return m
}

// findStartMarker returns the path of the start marker, or the empty string if that is known to be absent.
func (m *markerStore) findStartMarker() string {
	if _, err := os.Stat(m.startPath); m.directory == "" || errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return m.startPath
}

func (m *markerStore) saveStartMarker() {
	if m.directory == "" || m.findStartMarker() != "" {
		return
	}
	err := errors.Join(fileio.CreateDirectory(vfs.Default, m.directory), os.WriteFile(m.startPath, nil, 0o600), fileio.SyncDirectory(vfs.Default, m.directory))
	if err != nil {
		m.logger.Warn("cannot save the start marker; set --marker-dir to a writable directory outside the data disks", "error", err)
	}
}

// getLastAddition returns nil without a member marker.
func (m *markerStore) getLastAddition() *logPosition {
	if member := m.member.Load(); len(member.MemberIDs) > 0 {
		return &member.LastAddition
	}
	return nil
}

// checkContinuously maintains isFrozen until ctx ends.
func (m *markerStore) checkContinuously(ctx context.Context) {
	for isDue := m.directory != ""; isDue; isDue = retry.SleepAligned(ctx, markerCheckInterval) == nil {
		m.isFrozen.Store(unix.Access(m.memberPath, unix.F_OK) == nil && errors.Join(unix.Access(m.memberPath, unix.W_OK), unix.Access(m.directory, unix.W_OK)) != nil)
	}
}

// canAddMember is false if the voters with frozen markers, which would stop at an addition, would take the quorum with them.
func (s *survey) canAddMember() bool {
	voters, stopped := s.newest.listVoters(), s.listStoppedVoters()
	frozen := slices.DeleteFunc(s.listFrozenVoters(), func(m member) bool { return slices.Contains(stopped, m) })
	return len(frozen) == 0 || len(voters)-len(stopped)-len(frozen) >= computeQuorum(len(voters))
}

func (s *survey) listFrozenVoters() []member {
	return slices.DeleteFunc(s.newest.listVoters(), func(m member) bool {
		r, _ := s.findReport(m)
		return !r.HasFrozenMarker
	})
}

// recordLog must return nil before a member starts on the log in replicaDirectory, which may be a copy or be of an earlier release.
func (m *markerStore) recordLog(replicaDirectory string) error {
	if m.directory == "" || !wal.Exist(datadir.ToWALDir(replicaDirectory)) {
		return nil
	}
	content, err := readLogContent(replicaDirectory)
	if err != nil {
		return err
	}
	position := logPosition{ClusterID: content.clusterID, Term: content.snapshot.GetTerm(), Index: content.snapshot.GetIndex()}
	return errors.Join(m.recordSnapshot(position, content.snapshot.GetConfState()), m.recordEntries(content.clusterID, content.entries))
}

// recordSnapshot must return nil before a member runs on a Raft snapshot at position.
func (m *markerStore) recordSnapshot(position logPosition, members *raftpb.ConfState) error {
	return m.recordMembers(position, slices.Concat(members.GetVoters(), members.GetLearners()), false)
}

// recordEntries must return nil before a member acknowledges entries.
func (m *markerStore) recordEntries(clusterID types.ID, entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		err := proto.Unmarshal(entry.GetData(), &change)
		if isNewLearner := change.GetType() == raftpb.ConfChangeAddLearnerNode; err == nil && (isNewLearner || change.GetType() == raftpb.ConfChangeAddNode) {
			// A leader can repeat an addition that its predecessor has not committed.
			err = m.recordMembers(logPosition{ClusterID: clusterID, Term: entry.GetTerm(), Index: entry.GetIndex()}, []uint64{change.GetNodeId()}, isNewLearner)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recordMembers advances the member marker to position if isAddition is set or one of memberIDs is new.
// A marker that cannot be advanced is deleted, because an outdated one would hide the addition.
func (m *markerStore) recordMembers(position logPosition, memberIDs []uint64, isAddition bool) error {
	if m.directory == "" {
		return nil
	}
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	next := *m.member.Load()
	if next.LastAddition.ClusterID != position.ClusterID {
		next = memberMarker{}
	}
	position.Term, position.Index = max(position.Term, next.LastAddition.Term), max(position.Index, next.LastAddition.Index)
	isChanged := isAddition && position != next.LastAddition
	for _, memberID := range memberIDs {
		isChanged = mergeList(&next.MemberIDs, []types.ID{types.ID(memberID)}, maxMarkedMemberCount) || isChanged
	}
	if !isChanged {
		return nil
	}
	next.LastAddition = position
	if saveErr := errors.Join(fileio.CreateDirectory(vfs.Default, m.directory), catalog.SaveCacheFile(m.memberPath, next)); saveErr != nil {
		if err := m.deleteMemberMarker(); err != nil {
			return fmt.Errorf("neither replace nor delete %s: %w", m.memberPath, errors.Join(saveErr, err))
		}
		m.logger.Warn("cannot save the member marker, so a cold start without this node's data disk would need an administrator; "+
			"set --marker-dir to a writable directory outside the data disks", "error", saveErr)
	}
	m.member.Store(&next)
	return nil
}

func (m *markerStore) deleteMemberMarker() error {
	// A read-only file system refuses to delete even an absent file.
	if _, err := os.Lstat(m.memberPath); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return errors.Join(os.Remove(m.memberPath), fileio.SyncDirectory(vfs.Default, m.directory))
}
