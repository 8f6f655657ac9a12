package voter

import (
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// logContent is a member's write-ahead log from its last Raft snapshot on.
type logContent struct {
	clusterID, memberID types.ID
	snapshot            *walpb.Snapshot
	hardState           *raftpb.HardState
	entries             []*raftpb.Entry
}

// readLastSnapshot returns the Raft snapshot from which etcd would start the replica.
func readLastSnapshot(replicaDirectory string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(replicaDirectory))
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, wal.ErrSnapshotNotFound
	}
	return snapshots[len(snapshots)-1], nil
}

func readLogContent(replicaDirectory string) (logContent, error) {
	snapshot, err := readLastSnapshot(replicaDirectory)
	if err != nil {
		return logContent{}, err
	}
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(replicaDirectory), snapshot)
	if err != nil {
		return logContent{}, err
	}
	encodedMetadata, hardState, entries, err := log.ReadAll()
	_ = log.Close() // Closing a read-only log always fails, after it has closed the files.
	var metadata etcdserverpb.Metadata
	if err := errors.Join(err, proto.Unmarshal(encodedMetadata, &metadata)); err != nil {
		return logContent{}, err
	}
	return logContent{
		clusterID: types.ID(metadata.GetClusterID()), memberID: types.ID(metadata.GetNodeID()),
		snapshot: snapshot, hardState: hardState, entries: entries,
	}, nil
}

func writeLogContent(logDirectory string, content logContent) error {
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{ClusterID: new(uint64(content.clusterID)), NodeID: new(uint64(content.memberID))})
	if err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), logDirectory, metadata)
	if err != nil {
		return err
	}
	return errors.Join(log.SaveSnapshot(content.snapshot), log.Save(content.hardState, content.entries), log.Close())
}

// isPromotion reports whether entry makes a learner a voter. Only the initial configuration adds voters directly.
func isPromotion(entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryConfChange || entry.GetTerm() < firstElectedTerm {
		return false
	}
	var change raftpb.ConfChange
	err := proto.Unmarshal(entry.GetData(), &change)
	return err == nil && change.GetType() == raftpb.ConfChangeAddNode
}
