package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

var errDamagedLog = errors.New("the log is damaged, so the last commits may be missing; " +
	"salvage another voter, or pass --accept-damaged-log if none has survived")

// SalvageReplica returns the records of a stopped voter, for a cluster that has lost its quorum for good.
// Write logs and attachments are kept. With acceptDamagedLog, it omits the commits that it cannot read from the log.
func SalvageReplica(directory string, now clock.Timestamp, acceptDamagedLog bool) (catalog.Backup, error) {
	if err := completeReplacement(directory); err != nil {
		return catalog.Backup{}, err
	}
	entries := map[string]catalog.Entry{}
	err := visitReplicaChanges(directory, acceptDamagedLog, func(change catalog.Entry) {
		if entries[change.Key] = change; change.Value == nil {
			delete(entries, change.Key)
		}
	})
	if suggestsDamage(err) || isReplicaLost(err) {
		return catalog.Backup{}, fmt.Errorf("%s has no valid catalog replica: %w", directory, err)
	}
	if err != nil {
		return catalog.Backup{}, fmt.Errorf("read the catalog replica in %s: %w", directory, err)
	}
	return catalog.Backup{CreatedAt: now, Entries: slices.Collect(maps.Values(entries))}, nil
}

// visitReplicaChanges includes the log, because the database of a crashed
// member lacks the commits of up to databaseCommitInterval.
func visitReplicaChanges(directory string, acceptDamagedLog bool, visit func(catalog.Entry)) error {
	replica := filepath.Join(directory, replicaDirectoryName)
	databasePath := datadir.ToBackendFileName(replica)
	var newestWrite catalog.Entry
	recordWrite := func(change catalog.Entry) {
		if change.Value != nil {
			newestWrite = change
		}
	}
	summary, err := inspectDatabase(databasePath, recordWrite)
	if err != nil {
		return err
	}
	_, content, err := readLog(replica, summary.index)
	if err == nil { // No other log covers this one, so a tail that may hide a commit counts as damage.
		err = checkLogTail(replica, func(tail logTail) bool { return !tail.isClean() })
	}
	if err != nil && !acceptDamagedLog {
		return fmt.Errorf("%w: %w", err, errDamagedLog)
	}
	if receivedPath, err := findReceivedDatabase(replica, content.snapshot.GetIndex()); err == nil {
		databasePath = receivedPath
		if summary, err = inspectDatabase(databasePath, recordWrite); err != nil {
			return err
		}
	}
	transactions, err := listUnappliedTransactions(content.entries, summary.index, newestWrite)
	if err != nil {
		return err
	}
	if len(transactions) > 0 {
		descriptor, err := unix.MemfdCreate("salvage", unix.MFD_CLOEXEC) // The voter's disk may be full or read-only.
		if err != nil {
			return os.NewSyscallError("memfd_create", err)
		}
		copyPath := fmt.Sprintf("/proc/self/fd/%d", descriptor)
		copied := os.NewFile(uintptr(descriptor), copyPath)
		defer func() { _ = copied.Close() }()
		if err := copyIntoFile(copied, databasePath); err != nil {
			return err
		}
		if err := applyTransactions(copyPath, transactions); err != nil {
			return err
		}
		databasePath = copyPath
	}
	_, err = inspectDatabase(databasePath, visit)
	return err
}

func copyIntoFile(destination *os.File, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, source.Close())
}

// listUnappliedTransactions includes those beyond the local commit index, which other voters may have committed.
// appliedIndex has no checksum, so the list starts after the transaction with the database's newestWrite,
// which has a nonce. Any that the database has applied since then changed nothing, and does so again.
func listUnappliedTransactions(entries []*raftpb.Entry, appliedIndex uint64, newestWrite catalog.Entry) (transactions []*etcdserverpb.TxnRequest, err error) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			continue
		}
		var request etcdserverpb.InternalRaftRequest
		if err := proto.Unmarshal(entry.GetData(), &request); err != nil {
			return nil, err
		}
		hasNewestWrite := slices.ContainsFunc(request.GetTxn().GetSuccess(), func(operation *etcdserverpb.RequestOp) bool {
			return operation.GetRequestPut() != nil && bytes.Equal(operation.GetRequestPut().GetValue(), newestWrite.Value)
		})
		if hasNewestWrite && entry.GetIndex() <= appliedIndex {
			transactions = nil
		} else if request.Txn != nil {
			transactions = append(transactions, request.Txn)
		}
	}
	return transactions, nil
}

func applyTransactions(databasePath string, transactions []*etcdserverpb.TxnRequest) (err error) {
	defer convertPanic(&err)
	logger, lessor := newEtcdLogger(slog.Default()), &lease.FakeLessor{}
	database := backend.NewDefaultBackend(logger, databasePath)
	defer func() { err = errors.Join(err, database.Close()) }()
	store := mvcc.NewStore(logger, database, lessor, mvcc.StoreConfig{})
	defer func() { err = errors.Join(err, store.Close()) }()
	for _, transaction := range transactions {
		if _, _, err := txn.Txn(context.Background(), logger, transaction, false, store, lessor, true); err != nil {
			return err
		}
	}
	return nil
}
