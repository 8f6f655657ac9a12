package voter

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// spaceCheckIntervalBytes is the amount of new entries after which a member checks the space of its database.
	spaceCheckIntervalBytes = 512 << 10
	// minUnusedDatabaseBytes is the allocated space without live pages below which a member needs a compaction.
	minUnusedDatabaseBytes = 13 << 20
)

// limitDatabaseGrowth keeps the database within its allocated space while the disk is full, until ctx ends.
func (s *Service) limitDatabaseGrowth(ctx context.Context, running *server) {
	directory := s.getPath(replicaDirectoryName)
	var checkedBytes, checkedRevision int64
	for retry.SleepAligned(ctx, manageInterval) == nil {
		savedBytes := running.log.savedBytes.Load()
		if savedBytes < checkedBytes+spaceCheckIntervalBytes {
			continue
		}
		previousRevision := checkedRevision
		checkedBytes, checkedRevision = savedBytes, useDatabase(running, mvcc.KV.Rev)
		if running.hasFullDisk.Store(isDiskFull(directory)); !running.hasFullDisk.Load() {
			continue
		}
		running.commitDatabase() // The sizes omit uncommitted changes, which could exceed the reserve.
		err := allocateAfter(datadir.ToBackendFileName(directory), running.etcd.Backend().SizeInUse(), minUnusedDatabaseBytes, minUnusedDatabaseBytes)
		// A compaction restarts the listings on all voters. A member that the quorum does not need stops instead.
		if isOutOfSpace(err) && previousRevision > 0 && !s.pollVoters(ctx, false).hasQuorumWithSpace() {
			// The next check repeats a failed compaction.
			_, _ = running.etcd.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: previousRevision})
		}
	}
}

func (s *survey) hasQuorumWithSpace() bool {
	voters, count := s.newest.listVoters(), 0
	for _, voter := range voters {
		if r, _ := s.findReport(voter); r.isRunning() && !r.HasFullDisk {
			count++
		}
	}
	return count >= computeQuorum(len(voters))
}
