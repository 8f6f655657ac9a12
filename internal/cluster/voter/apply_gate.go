package voter

import (
	"errors"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/raft/v3"

	"github.com/varve-storage/varve/internal/base/retry"
)

const applyGatePollInterval = time.Millisecond

// applyGate delays each entry until the log has synced it. A follower that receives an entry together with its commit applies it
// while it saves it, so a crash could leave a database that is ahead of the log. That cannot be told from damage to either.
type applyGate struct {
	cindex.ConsistentIndexer
	running *server
}

func (g applyGate) SetConsistentApplyingIndex(index, term uint64) {
	for !g.isSaved(index, term) {
		if retry.Sleep(g.running.failure.failed, applyGatePollInterval) != nil {
			g.running.halt() // This closes the database file, so the entry stays in memory.
			break
		}
	}
	g.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
}

func (g applyGate) isSaved(index, term uint64) bool {
	savedTerm, err := g.running.savedEntries.Term(index)
	return err == nil && savedTerm == term || errors.Is(err, raft.ErrCompacted) // A later snapshot includes the entry.
}
