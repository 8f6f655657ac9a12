package voter

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/retry"
)

// DefaultMaxLockedBytes is an eighth of the default memory budget.
const DefaultMaxLockedBytes = 128 << 20

// lockDatabasePages keeps up to Config.MaxLockedBytes of the database in memory until ctx ends. etcd reads
// it through a mapping on its own goroutines, where a page that the disk cannot supply ends the process with SIGBUS.
func (s *Service) lockDatabasePages(ctx context.Context, running *server) {
	var lastBackend backend.Backend
	var lastSizeBytes int64
	var address atomic.Uintptr // A view can outlast its call once the member is stopping.
	var warning sync.Once
	for isDue := true; isDue; isDue = retry.SleepAligned(ctx, manageInterval) == nil {
		current := running.etcd.Backend() // A Raft snapshot replaces it.
		sizeBytes := min(current.Size(), s.config.MaxLockedBytes)
		if current == lastBackend && sizeBytes == lastSizeBytes {
			continue
		}
		lastBackend, lastSizeBytes = current, sizeBytes
		err := running.viewLastCommit(func(tx *bolt.Tx) error {
			address.Store(tx.DB().Info().Data)
			if _, _, errno := unix.Syscall(unix.SYS_MLOCK, address.Load(), uintptr(min(sizeBytes, tx.Size())), 0); errno != 0 {
				return os.NewSyscallError("mlock", errno)
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopping) {
			warning.Do(func() {
				s.config.Logger.Warn("cannot lock the catalog database in memory, so a bad sector under it can end this process; check RLIMIT_MEMLOCK", "error", err)
			})
		}
	}
	// A failed member never removes its mapping. The call fails if the mapping is gone.
	_, _, _ = unix.Syscall(unix.SYS_MUNLOCK, address.Load(), uintptr(lastSizeBytes), 0)
}
