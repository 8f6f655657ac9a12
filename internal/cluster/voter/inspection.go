package voter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// firstElectedTerm is the term of a group's first leader. Term 1 holds only the
// initial configuration, which each member writes by itself.
const firstElectedTerm = 2

// databaseSummary describes the last log entry that an etcd database includes.
type databaseSummary struct {
	term, index uint64
	members     []member
	// catalogID is empty until the database includes the catalog's first commits.
	catalogID id.Catalog
	sizeBytes int64
}

// replicaSummary describes the files of a stopped member.
type replicaSummary struct {
	database      databaseSummary
	log           *logPosition
	configuration configuration
	// isReleased means that a cold start may proceed without the replica.
	isReleased bool
}

var errDamagedReplica = errors.New("the replica is damaged")

func isReplicaLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamagedReplica)
}

// classifyInspection adds errDamagedReplica to an error of inspect that is due to the content of directory.
// etcd and bbolt report some failed system calls as text or as a memory fault, so it first reads
// every file and repeats the inspection.
func classifyInspection(directory string, inspect func() error) error {
	if err := inspect(); !suggestsDamage(err) {
		return err
	}
	err := readAllFiles(directory)
	if err == nil {
		err = inspect()
	}
	if !suggestsDamage(err) {
		return err
	}
	return fmt.Errorf("%w: %w", errDamagedReplica, err)
}

func suggestsDamage(err error) bool {
	return err != nil && !errors.As(err, new(syscall.Errno)) && !errors.Is(err, bolterrors.ErrTimeout) && !errors.Is(err, catalog.ErrUnknownFormat)
}

func visitFiles(directory string, openFlags int, visit func(*os.File) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.OpenFile(path, openFlags, 0)
		if err != nil {
			return err
		}
		return errors.Join(visit(file), file.Close())
	})
}

// inspectReplica verifies the files of a stopped member without changing them.
// An error for which isReplicaLost is false says nothing about their content.
func inspectReplica(directory string, logger *slog.Logger) (summary replicaSummary, err error) {
	var incarnation clock.Timestamp
	err = classifyInspection(directory, func() (err error) {
		defer convertPanic(&err)
		if summary.database, err = inspectDatabase(datadir.ToBackendFileName(directory), func(catalog.Entry) {}); err != nil {
			return err
		}
		if err := catalog.LoadCacheFile(filepath.Join(directory, incarnationFileName), &incarnation, logger); err != nil {
			return err
		}
		var content logContent
		summary.log, content, err = readLog(directory, summary.database.index)
		if err == nil {
			err = checkLogTail(directory, logTail.hasSyncedRecord)
		}
		if err != nil || summary.database.term < firstElectedTerm {
			return err
		}
		summary.configuration, err = configuration{
			Incarnation: incarnation, ClusterID: summary.log.ClusterID, Index: summary.database.index, Term: summary.database.term,
			Members: summary.database.members,
		}.replayCommitted(content)
		return err
	})
	if err != nil {
		return replicaSummary{}, err
	}
	return summary, nil
}

// readLog returns the end of the log, and its content.
func readLog(directory string, appliedIndex uint64) (*logPosition, logContent, error) {
	content, err := readLogContent(directory)
	if err != nil {
		return nil, logContent{}, err
	}
	snapshot, entries := content.snapshot, content.entries
	if appliedIndex < snapshot.GetIndex() {
		if _, err := findReceivedDatabase(directory, snapshot.GetIndex()); err != nil {
			return nil, logContent{}, fmt.Errorf("database ends at index %d, before the log's start at %d: %w", appliedIndex, snapshot.GetIndex(), err)
		}
	}
	position := &logPosition{
		ClusterID: content.clusterID, MemberID: content.memberID,
		Term: snapshot.GetTerm(), Index: snapshot.GetIndex(), CurrentTerm: content.hardState.GetTerm(),
		HasPendingPromotion: slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() > appliedIndex && isPromotion(entry) }),
	}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		position.Term, position.Index = last.GetTerm(), last.GetIndex()
	}
	if position.Index < appliedIndex { // applyGate lets etcd apply only synced entries.
		return nil, logContent{}, fmt.Errorf("the log ends at index %d, before the database at %d", position.Index, appliedIndex)
	}
	return position, content, nil
}

// findReceivedDatabase returns the path of a Raft snapshot whose installation was interrupted. etcd completes that at its start.
func findReceivedDatabase(directory string, index uint64) (string, error) {
	return snap.New(zap.NewNop(), datadir.ToSnapDir(directory)).DBFilePath(index)
}

// inspectDatabase verifies the page structure and every record's checksum. It calls visit
// for each stored change in commit order, with a nil Value for a deletion.
func inspectDatabase(path string, visit func(catalog.Entry)) (summary databaseSummary, err error) {
	defer convertPanic(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))        // A damaged page number can point outside the mapping.
	if info, err := os.Stat(path); err == nil && info.Size() == 0 { // bbolt would fail to initialize it, with EBADF.
		return summary, fmt.Errorf("%s is empty", path)
	}
	database, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	err = database.View(func(tx *bolt.Tx) (err error) {
		summary, err = inspectTransaction(tx, path, visit)
		return err
	})
	return summary, err
}

func inspectTransaction(tx *bolt.Tx, path string, visit func(catalog.Entry)) (databaseSummary, error) {
	if err := verifyPages(tx, path); err != nil {
		return databaseSummary{}, err
	}
	var identity []catalog.Entry
	history := newHistoryVerifier(tx)
	err := visitChanges(tx, func(change catalog.Entry) {
		history.addChange(change)
		if change.Key == catalog.IdentityKey {
			identity = []catalog.Entry{change}
		}
		visit(change)
	})
	if err == nil {
		err = history.verifyAll()
	}
	catalogID, identityErr := findCatalogID(identity)
	if err := errors.Join(err, identityErr); err != nil {
		return databaseSummary{catalogID: catalogID}, err // The ID identifies a damaged database too.
	}
	summary, err := readDatabaseSummary(tx)
	summary.catalogID, summary.sizeBytes = catalogID, tx.Size()
	return summary, err
}

func visitChanges(tx *bolt.Tx, visit func(catalog.Entry)) error {
	return tx.Bucket(schema.Key.Name()).ForEach(func(encodedRevision, encodedPair []byte) error {
		var pair mvccpb.KeyValue
		if err := proto.Unmarshal(encodedPair, &pair); err != nil {
			return err
		}
		revision := id.Revision(mvcc.BytesToRev(encodedRevision).Main)
		if mvcc.IsTombstone(encodedRevision) {
			visit(catalog.Entry{Key: string(pair.Key), Revision: revision})
			return nil
		}
		entry, err := catalog.ConvertKeyValue(&pair)
		if err != nil {
			return err
		}
		if entry.Revision != revision {
			return fmt.Errorf("catalog key %q has revision %d, expected %d", entry.Key, entry.Revision, revision)
		}
		visit(entry)
		return nil
	})
}

func readDatabaseSummary(tx *bolt.Tx) (summary databaseSummary, err error) {
	meta := tx.Bucket(schema.Meta.Name())
	if term := meta.Get(schema.MetaTermKeyName); term != nil {
		summary.term, summary.index = binary.BigEndian.Uint64(term), binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
	}
	var etcdMembers []*etcdmembership.Member
	err = tx.Bucket(schema.Members.Name()).ForEach(func(key, encoded []byte) error {
		decoded, err := decodeMember(key, encoded)
		etcdMembers = append(etcdMembers, decoded)
		return err
	})
	if err == nil {
		summary.members = convertMembers(etcdMembers)
	}
	return summary, err
}
