package node

import (
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/cluster/membership"
)

const (
	kernelBootIDPath     = "/proc/sys/kernel/random/boot_id"
	networkNamespacePath = "/proc/self/ns/net"
)

// listLockIDs identifies the locked data directory and the listening port, which this process must
// hold by now. The first survives a new container, and the second an emptied directory.
// A lock that cannot be identified is omitted, which can only delay the registration.
func listLockIDs(dataDirectory, listenAddress string) (locks []membership.LockID) {
	kernelBootID, err := os.ReadFile(kernelBootIDPath)
	if err != nil {
		return nil
	}
	addLock := func(path, qualifier string) {
		var status unix.Stat_t
		if unix.Stat(path, &status) == nil {
			locks = append(locks, membership.LockID(xxhash.Sum64(fmt.Appendf(nil, "%s %d %d %s", kernelBootID, status.Dev, status.Ino, qualifier))))
		}
	}
	addLock(dataDirectory, "")
	addLock(networkNamespacePath, listenAddress)
	return locks
}
