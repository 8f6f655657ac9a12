package scheduling

import (
	"errors"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// unmanagedBytes is resident memory that the Go runtime does not count: the executable and the buffers for direct I/O.
const unmanagedBytes = 80 << 20

// maxHugePageBytes is about the heap of a node at ten times the mean load.
const maxHugePageBytes = 512 << 20

// ReadCgroupMemoryLimit returns the limit of the process's cgroup and its ancestors in bytes, or zero if there is none.
func ReadCgroupMemoryLimit() (uint64, error) {
	limitBytes, err := memlimit.FromCgroup()
	if errors.Is(err, memlimit.ErrNoLimit) || errors.Is(err, memlimit.ErrNoCgroup) {
		return 0, nil
	}
	return limitBytes, err
}

// LimitRuntimeMemory makes the collector keep a process with one node within budgetBytes. It must follow ConfigureProcess.
func LimitRuntimeMemory(budgetBytes int64) {
	// The runtime counts the ballast, which is not resident, and exceeds its limit briefly during large allocations.
	limitBytes := budgetBytes - budgetBytes/16 - unmanagedBytes + ballastBytes
	limitBytes = min(limitBytes, debug.SetMemoryLimit(-1)) // A lower GOMEMLIMIT stays in force.
	// The kernel can make released parts of a huge page resident again, so those cover only memory that a busy node uses anyway.
	adviseHugePages(min((limitBytes-ballastBytes)/2, maxHugePageBytes))
	debug.SetMemoryLimit(limitBytes)
}
