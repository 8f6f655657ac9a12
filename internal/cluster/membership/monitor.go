package membership

import (
	"context"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// livenessTimeout is the silence after which a node is down, unless the cluster is overloaded.
	livenessTimeout = 3 * time.Second
	checkInterval   = 250 * time.Millisecond
	// A node that is silent for lateThreshold counts as late for the next lateWindow.
	lateThreshold = 2 * time.Second
	lateWindow    = 30 * time.Second
	// Each late node beyond maxPromptLateCount adds extensionPerLateNode to the timeout of all nodes.
	maxPromptLateCount   = 4
	extensionPerLateNode = 2 * time.Second
	maxLivenessTimeout   = 30 * time.Second
)

// Monitor deletes the liveness records of silent nodes. It runs on the catalog's leader.
//
// Many late nodes indicate overload, which the recoveries and repairs for a down node
// would increase, so they extend the timeout. So do repeated expiries of one process.
type Monitor struct {
	registry *Registry

	mutex sync.Mutex
	// now advances by checkInterval at each check, so a stall of this process or of the
	// catalog does not count as the silence of other nodes.
	now       time.Duration
	processes map[id.Boot]*monitoredProcess
}

type monitoredProcess struct {
	name id.Node
	// hasRecord means that the catalog has the liveness record of this process.
	hasRecord, isClientOnly  bool
	lastHeartbeat, lateUntil time.Duration
	// expiryCount is reset at lateUntil.
	expiryCount int
}

// NewMonitor returns a monitor that ignores heartbeats until Run.
func NewMonitor(metadata *catalog.Catalog) *Monitor { return &Monitor{registry: NewRegistry(metadata)} }

// RecordHeartbeat notes that a process is alive. It does not block.
func (m *Monitor) RecordHeartbeat(boot id.Boot) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if process := m.processes[boot]; process != nil {
		process.lastHeartbeat = m.now + checkInterval
	}
}

// Run monitors until ctx ends or a record cannot be decoded. Each call gives every node a whole timeout.
func (m *Monitor) Run(ctx context.Context) error {
	m.mutex.Lock()
	m.processes = map[id.Boot]*monitoredProcess{}
	m.mutex.Unlock()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.registry.records.Watch(ctx, livenessKeyPrefix, m.updateProcesses) })
	group.Go(func() error {
		for retry.Sleep(ctx, checkInterval) == nil {
			var deletions errgroup.Group
			for process, lastHeartbeat := range m.findSilentProcesses() {
				deletions.Go(func() error { return m.expireProcess(ctx, process, lastHeartbeat) })
			}
			if err := deletions.Wait(); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	return group.Wait()
}

func (m *Monitor) updateProcesses(records map[string]catalog.Record[nodeRecord]) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, record := range records {
		process := m.processes[record.Value.Boot]
		if process == nil {
			process = &monitoredProcess{name: id.Node(strings.TrimPrefix(key, livenessKeyPrefix)), isClientOnly: record.Value.IsClientOnly}
			m.processes[record.Value.Boot] = process
		}
		if !process.hasRecord {
			process.lastHeartbeat = m.now + checkInterval
		}
	}
	for boot, process := range m.processes {
		record, exists := records[livenessKeyPrefix+string(process.name)]
		if process.hasRecord = exists; exists && record.Value.Boot != boot {
			delete(m.processes, boot) // The restart explains its silence.
		}
	}
}

// findSilentProcesses advances now, and returns the last heartbeat of each process that has timed out.
func (m *Monitor) findSilentProcesses() map[catalog.Member]time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.now += checkInterval
	lateCount := 0
	for boot, process := range m.processes {
		if process.hasRecord && m.now-process.lastHeartbeat >= lateThreshold {
			process.lateUntil = m.now + lateWindow
		}
		switch {
		case m.now < process.lateUntil:
			if !process.isClientOnly { // An autoscaler ends many of those at once.
				lateCount++
			}
		case process.hasRecord:
			process.expiryCount = 0
		default:
			delete(m.processes, boot)
		}
	}
	extension := time.Duration(max(0, lateCount-maxPromptLateCount)) * extensionPerLateNode
	silent := map[catalog.Member]time.Duration{}
	for boot, process := range m.processes {
		timeout := min(time.Duration(max(1, process.expiryCount))*livenessTimeout+extension, maxLivenessTimeout)
		if process.hasRecord && m.now-process.lastHeartbeat >= timeout {
			silent[catalog.Member{Node: process.name, Boot: boot}] = process.lastHeartbeat
		}
	}
	return silent
}

// expireProcess marks member as down, unless a heartbeat after lastHeartbeat arrives before the commit starts.
func (m *Monitor) expireProcess(ctx context.Context, member catalog.Member, lastHeartbeat time.Duration) error {
	return m.registry.markDown(ctx, member, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		process := m.processes[member.Boot]
		if process == nil || process.lastHeartbeat != lastHeartbeat {
			return false
		}
		process.lastHeartbeat, process.expiryCount = m.now, process.expiryCount+1
		return true
	})
}
