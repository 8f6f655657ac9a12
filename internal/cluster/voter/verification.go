package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// A running member verifies its replica at an interval of verificationIntervalFactor
	// times the duration of its inspection, within these bounds.
	minVerificationInterval    = 10 * time.Second
	maxVerificationInterval    = 10 * time.Minute
	verificationIntervalFactor = 500
)

var errStopping = errors.New("the catalog member is stopping")

// verifyContinuously lets the member serve clients while its replica is intact and equal to those of the other voters.
// It returns when ctx ends, or when the replica is damaged and the others keep a quorum without this member.
func (s *Service) verifyContinuously(ctx context.Context, running *server) {
	evictionTime := time.Now()
	for delay := minPollInterval; retry.Sleep(ctx, delay) == nil; {
		if running.etcd.Lead() == 0 {
			continue
		}
		if time.Since(evictionTime) >= s.config.LogEvictionInterval {
			evictLog(s.getPath(replicaDirectoryName))
			evictionTime = time.Now()
		}
		start := time.Now()
		var err error
		if running.isVerified.Load() { // The files were inspected before the start.
			err = s.inspectRunningReplica(ctx, running)
		}
		interval := min(max(minVerificationInterval, verificationIntervalFactor*time.Since(start)), maxVerificationInterval)
		if !errors.Is(err, errDamagedReplica) {
			currentLeader, cancel := running.limitToCurrentLeader(ctx)
			err = s.compareWithVoters(currentLeader, running)
			cancel()
		}
		if (errors.Is(err, errDamagedReplica) || errors.Is(err, catalog.ErrCorrupt)) && s.retireDamagedMember(ctx, running, err) {
			return
		}
		if err != nil {
			delay = min(2*delay, electionTimeout)
			continue
		}
		running.isVerified.Store(true)
		delay = electionTimeout
		select {
		case <-time.After(interval):
		case <-running.verificationRequests:
		case <-ctx.Done():
		}
	}
}

// evictLog makes the next read of the log reach the disk. The inspections themselves keep it in the page cache.
func evictLog(replicaDirectory string) {
	// The inspection reports an error.
	_ = visitFiles(datadir.ToWALDir(replicaDirectory), os.O_RDONLY, func(file *os.File) error {
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}

// inspectRunningReplica returns errDamagedReplica only if three inspections in a row fail,
// because one may overlap an append to the log or the installation of a snapshot.
func (s *Service) inspectRunningReplica(ctx context.Context, running *server) (err error) {
	directory := s.getPath(replicaDirectoryName)
	for range 3 {
		_, _, err = readLog(directory, running.etcd.AppliedIndex())
		if err == nil {
			err = running.inspectOpenDatabase(datadir.ToBackendFileName(directory), s.verifyMemberNames)
		}
		if errors.Is(err, errStopping) || !suggestsDamage(err) && !fileio.IsMediaError(err) {
			return err
		}
		if err := errors.Join(retry.Sleep(ctx, heartbeatInterval), running.etcd.LinearizableReadNotify(ctx)); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", errDamagedReplica, err)
}

// inspectOpenDatabase inspects the last commit of the database. A snapshot of the backend would force another commit.
func (s *server) inspectOpenDatabase(path string, verifyMembers func([]member) error) error {
	return s.viewLastCommit(func(tx *bolt.Tx) error {
		summary, err := inspectTransaction(tx, path, func(catalog.Entry) {})
		return errors.Join(err, verifyMembers(summary.members))
	})
}

func (s *server) viewLastCommit(view func(*bolt.Tx) error) error {
	return s.readDatabase(func(mvcc.KV) error {
		readTx := s.etcd.Backend().ConcurrentReadTx()
		defer readTx.RUnlock()
		return (*getPrivateField[*bolt.Tx](readTx, "baseReadTx", "tx")).DB().View(view)
	})
}

// readDatabase is useDatabase for a read that may meet damaged pages.
func (s *server) readDatabase(read func(mvcc.KV) error) error {
	result := useDatabase(s, func(store mvcc.KV) (err *error) {
		err = new(error)
		defer convertPanic(err)
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		*err = read(store)
		return err
	})
	if result == nil {
		return errStopping
	}
	return *result
}

// retireDamagedMember ends the member's service to clients and its leadership. It returns once the
// quorum does not need the member's vote, so that the next start can copy the database of a leader.
// It returns false if cause is a read error that ends before that. Such errors can affect all voters at once.
func (s *Service) retireDamagedMember(ctx context.Context, running *server, cause error) (isRetired bool) {
	s.config.Logger.Error("replacing the catalog replica", "error", cause)
	s.recordFailure(cause)
	running.isVerified.Store(false)
	running.isDamaged.Store(true)
	s.markReady()
	for ctx.Err() == nil {
		if !fileio.IsMediaError(cause) {
			running.grpcServer.Stop()
		}
		running.transferLeadership()
		result := s.pollVoters(ctx, false)
		voterCount := len(result.newest.listVoters())
		if !running.isLeader() && voterCount-len(result.listStoppedVoters()) >= computeQuorum(voterCount) {
			return true
		}
		if retry.Sleep(ctx, electionTimeout) != nil || !fileio.IsMediaError(cause) {
			continue
		}
		switch err := s.inspectRunningReplica(ctx, running); {
		case err == nil:
			s.config.Logger.Info("keeping the catalog replica, which is readable again")
			s.recordFailure(nil)
			running.isDamaged.Store(false)
			return false
		case errors.Is(err, errDamagedReplica):
			cause = err
		}
	}
	return true
}

func (s *server) checkVerified() error {
	if !s.isVerified.Load() {
		return status.Error(codes.Unavailable, errUnconfirmed.Error())
	}
	return nil
}

func (s *server) refuseUnverifiedCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := s.checkVerified(); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func (s *server) refuseUnverifiedStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := s.checkVerified(); err != nil {
		return err
	}
	return handler(service, stream)
}
