package voter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	replicaDirectoryName = "replica"
	// A new replica is built under the partial name. Its rename to the complete name
	// commits the replacement, so a crash leaves the old replica or the new one.
	partialDirectoryName  = "replica.partial"
	completeDirectoryName = "replica.complete"
	incarnationFileName   = "incarnation"

	// copyStallTimeout abandons a copy that has not received copyChunkBytes in this time.
	copyStallTimeout = 3 * time.Second
	// maxReplyTimeoutExtension bounds the backoff of the wait for the start of a copy.
	maxReplyTimeoutExtension = 7 * copyStallTimeout
	copyChunkBytes           = 64 << 10
)

// replaceReplica atomically replaces the replica with the one that build writes.
func replaceReplica(parent string, incarnation clock.Timestamp, build func(directory string) error) error {
	partial := filepath.Join(parent, partialDirectoryName)
	if err := errors.Join(completeReplacement(parent), os.RemoveAll(partial), os.MkdirAll(datadir.ToSnapDir(partial), 0o700)); err != nil {
		return err
	}
	if err := build(partial); err != nil {
		return errors.Join(err, os.RemoveAll(partial))
	}
	err := errors.Join(
		fileio.SyncDirectory(vfs.Default, datadir.ToSnapDir(partial)),
		fileio.SyncDirectory(vfs.Default, datadir.ToMemberDir(partial)),
		catalog.SaveCacheFile(filepath.Join(partial, incarnationFileName), incarnation))
	if err != nil {
		return err
	}
	if err := atomicfile.Rename(partial, filepath.Join(parent, completeDirectoryName)); err != nil {
		return err
	}
	return completeReplacement(parent)
}

func completeReplacement(parent string) error {
	complete, replica := filepath.Join(parent, completeDirectoryName), filepath.Join(parent, replicaDirectoryName)
	_, err := os.Stat(complete)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = os.RemoveAll(replica)
	}
	if err != nil {
		return err
	}
	return atomicfile.Rename(complete, replica)
}

// renewReplicaFiles replaces the replica with a copy of itself. After a failed
// start, etcd keeps the old files locked and may still write to them.
func (s *supervisor) renewReplicaFiles() error {
	source := s.getPath(replicaDirectoryName)
	var incarnation clock.Timestamp
	if err := catalog.LoadCacheFile(filepath.Join(source, incarnationFileName), &incarnation, s.config.Logger); err != nil {
		return err
	}
	return replaceReplica(s.config.Directory, incarnation, func(directory string) error {
		_, err := vfs.Clone(vfs.Default, vfs.Default, datadir.ToMemberDir(source), datadir.ToMemberDir(directory), vfs.CloneSync)
		return err
	})
}

// rewriteReplica makes durable what reads of the files in directory return. After a failed
// writeback, Linux keeps the unwritten pages in its cache and marks them clean, so a sync alone skips them.
func rewriteReplica(directory string) error {
	chunk := make([]byte, copyChunkBytes)
	return visitFiles(directory, os.O_RDWR, func(file *os.File) error {
		for offset := int64(0); ; offset += copyChunkBytes {
			readBytes, err := file.ReadAt(chunk, offset)
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			if readBytes == 0 {
				return file.Sync()
			}
			if isZero(chunk[:readBytes]) { // A write would allocate the holes of a sparse file.
				continue
			}
			if _, err := file.WriteAt(chunk[:readBytes], offset); err != nil {
				return err
			}
		}
	})
}

// reassignReplica changes the member ID of the stopped replica in parent. It keeps every log entry, the term and the vote.
func reassignReplica(parent string, incarnation clock.Timestamp, memberID types.ID) error {
	source := filepath.Join(parent, replicaDirectoryName)
	content, err := readLogContent(source)
	if err != nil {
		return err
	}
	content.memberID = memberID
	return replaceReplica(parent, incarnation, func(directory string) error {
		if _, err := vfs.Clone(vfs.Default, vfs.Default, datadir.ToSnapDir(source), datadir.ToSnapDir(directory), vfs.CloneSync); err != nil {
			return err
		}
		return writeLogContent(datadir.ToWALDir(directory), content)
	})
}

// copyReplica replaces the replica with the database that address serves at requestPath, for the member that matches isSelf.
func (s *supervisor) copyReplica(ctx context.Context, address, requestPath string, current configuration, isSelf func(member) bool) error {
	return replaceReplica(s.config.Directory, current.Incarnation, func(directory string) error {
		path := datadir.ToBackendFileName(directory)
		if err := s.downloadDatabase(ctx, address, requestPath, path); err != nil {
			return err
		}
		summary, err := inspectDatabase(path, func(catalog.Entry) {})
		if err := errors.Join(err, s.verifyMemberNames(summary.members)); err != nil {
			return err
		}
		if summary.catalogID != s.GetCatalogID() {
			return fmt.Errorf("the voter at %s has catalog %q, expected %q", address, summary.catalogID, s.GetCatalogID())
		}
		// Member IDs differ between incarnations, so this also verifies the cluster ID.
		self, isMember := configuration{Members: summary.members}.findMember(isSelf)
		if !isMember {
			return fmt.Errorf("the member of node %s is not in the configuration of the voter at %s", s.config.Self.Name, address)
		}
		s.databaseBytes = summary.sizeBytes
		return createLog(datadir.ToWALDir(directory), current.ClusterID, self.ID, summary)
	})
}

func (s *supervisor) downloadDatabase(ctx context.Context, address, requestPath, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(copyStallTimeout+s.replyTimeoutExtension, func() { cancel(os.ErrDeadlineExceeded) })
	defer stallTimer.Stop()
	err = s.callPeer(ctx, http.MethodPost, address, requestPath, nil, func(body io.Reader) error {
		for {
			stallTimer.Reset(copyStallTimeout)
			if copiedBytes, err := io.Copy(file, io.LimitReader(body, copyChunkBytes)); err != nil || copiedBytes == 0 {
				return err
			}
		}
	})
	if errors.Is(context.Cause(ctx), os.ErrDeadlineExceeded) {
		s.replyTimeoutExtension = min(2*s.replyTimeoutExtension+copyStallTimeout, maxReplyTimeoutExtension)
	} else if err == nil {
		s.replyTimeoutExtension = 0
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// createLog writes the log of a member that has just installed a Raft snapshot.
func createLog(directory string, clusterID, memberID types.ID, summary databaseSummary) error {
	confState := &raftpb.ConfState{}
	for _, m := range summary.members {
		if m.IsLearner {
			confState.Learners = append(confState.Learners, uint64(m.ID))
		} else {
			confState.Voters = append(confState.Voters, uint64(m.ID))
		}
	}
	return writeLogContent(directory, logContent{
		clusterID: clusterID, memberID: memberID,
		snapshot:  &walpb.Snapshot{Index: &summary.index, Term: &summary.term, ConfState: confState},
		hardState: &raftpb.HardState{Term: &summary.term, Commit: &summary.index},
	})
}

// configureCreation configures etcdConfig for a new group.
func (s *supervisor) configureCreation(result *survey, etcdConfig *config.ServerConfig) (incarnation clock.Timestamp) {
	etcdConfig.InitialPeerURLsMap = types.URLsMap{}
	for _, address := range s.config.InitialVoters {
		voter := result.reports[address]
		etcdConfig.InitialPeerURLsMap[formatMemberName(voter.Process)] = buildPeerURLs(address)
		incarnation = max(incarnation, voter.State.Configuration.Incarnation)
	}
	etcdConfig.NewCluster, etcdConfig.InitialClusterToken = true, fmt.Sprintf("varve-%d", incarnation)
	return incarnation
}

// createFirstReplica keeps the log of an interrupted creation, because that may hold a vote.
func (s *supervisor) createFirstReplica(own report, incarnation clock.Timestamp) error {
	if own.Log != nil {
		return nil
	}
	return replaceReplica(s.config.Directory, incarnation, func(directory string) error {
		return s.createDatabase(datadir.ToBackendFileName(directory), own.State.SeedDigest, incarnation)
	})
}
