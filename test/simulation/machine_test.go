package simulation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/service/node"
	"github.com/varve-storage/varve/test/simulation/simdisk"
	"github.com/varve-storage/varve/test/simulation/simnet"
)

const (
	dataDirectory  = "/data"
	diskBytes      = 8 << 30
	diskCacheBytes = 1 << 20
	// maxResetDelay bounds the time until peers learn that a machine has lost its connections in a power loss.
	maxResetDelay = 20 * time.Second
)

// machine is a host with a disk, a clock and the settings of one node.
type machine struct {
	cluster *cluster
	host    simnet.Host
	name    id.Node
	address string
	// advertisedAddress defaults to address.
	advertisedAddress string
	maxVersion        version.Cluster
	isClientOnly      bool
	disk              *simdisk.Disk
	// savedDisk is an earlier state of disk.
	savedDisk *simdisk.Disk
	// kernelBoot changes at each power loss.
	kernelBoot membership.LockID
	clock      machineClock
	// maxSyncDelay is a time.Duration that a fault adds to the syncs of the log.
	maxSyncDelay atomic.Int64
	// diskFault, unless nil, intercepts the disk operations of each process.
	diskFault atomic.Pointer[simdisk.Interceptor]
	// mayExit is set while a mistake entitles the node to refuse to run.
	mayExit atomic.Bool
	// process is nil while the machine is down.
	process *process
}

// process is one run of a node. After a crash its goroutines run on until they notice, without any effect outside.
type process struct {
	stack  *simnet.Stack
	cancel context.CancelFunc
	exited chan struct{}

	detachOnce sync.Once
	isDetached atomic.Bool
	disk       *simdisk.Disk
	finalDisk  *simdisk.Disk
}

func (c *cluster) newMachine(name id.Node) *machine {
	return &machine{
		cluster: c, host: simnet.Host(name), name: name, address: c.allocateAddress(), maxVersion: c.initialVersion,
		disk: simdisk.New(diskBytes), savedDisk: simdisk.New(diskBytes), kernelBoot: membership.LockID(rand.Uint64()),
	}
}

func (m *machine) String() string { return string(m.host) }

func (m *machine) isVoter() bool {
	return slices.Contains(m.cluster.catalog.voterNames, string(m.name))
}

// applySteps applies each step to all machines before the next step.
func applySteps(machines []*machine, steps ...func(*machine)) {
	for _, step := range steps {
		for _, m := range machines {
			step(m)
		}
	}
}

// startNode does not wait for the node.
func (m *machine) startNode() {
	c := m.cluster
	ctx, cancel := context.WithCancel(c.ctx)
	started := &process{stack: c.network.NewStack(m.host), cancel: cancel, exited: make(chan struct{}), disk: m.disk}
	m.process = started
	options := node.Options{
		JoinPath: c.joinPath, DataDirectory: dataDirectory, Name: m.name, ListenAddress: m.address, AdvertiseAddress: cmp.Or(m.advertisedAddress, m.address),
		DirectQueueBytes: &c.directQueueBytes, Logger: slog.New(processLogHandler{c.logger.Handler(), started}), Environment: m.newEnvironment(),
		DiskCacheBytes: new(uint64(diskCacheBytes)),
	}
	if m.isClientOnly {
		options.IsClientOnly, options.DiskCacheBytes = true, nil
	}
	if string(m.host) != string(m.name) {
		options.Logger = options.Logger.With("host", m.host)
	}
	go pprof.Do(ctx, pprof.Labels("process", fmt.Sprintf("%s since %s", m, time.Now().UTC().Format(timeFormat))), func(ctx context.Context) {
		defer close(started.exited)
		err := node.Run(ctx, options)
		if ctx.Err() == nil && !started.isDetached.Load() {
			c.logEvent("node %s has exited: %v", m, err)
			if !m.mayExit.Load() {
				c.failRun("node %s has exited by itself: %v", m, err)
			}
		}
		started.detachFromMachine(0)
	})
}

// detachFromMachine ends the effects of the process on the network and the disk at this instant. Any goroutine may call it.
func (p *process) detachFromMachine(resetDelay time.Duration) {
	p.detachOnce.Do(func() {
		p.isDetached.Store(true)
		p.stack.Close(resetDelay)
		p.finalDisk = p.disk.Clone()
		p.cancel()
	})
}

// killNode is SIGKILL: unsynced writes remain, and connections are closed.
func (m *machine) killNode() {
	m.process.detachFromMachine(0)
	m.disk, m.process = m.process.finalDisk, nil
}

func (m *machine) cutPower() {
	m.process.detachFromMachine(drawDuration(m.cluster.random, maxResetDelay))
	m.killNode()
	m.disk.DropUnsynced(m.cluster.random.Uint64())
	m.kernelBoot++
}

// stopNodes is SIGTERM.
func stopNodes(machines []*machine) {
	applySteps(machines, func(m *machine) { m.process.cancel() }, (*machine).waitForExit, (*machine).killNode)
}

func (m *machine) waitForExit() {
	select {
	case <-m.process.exited:
	case <-time.After(*recoveryTimeout):
		m.cluster.failRun("node %s has not stopped within %s", m, *recoveryTimeout)
	}
}

func (m *machine) clearDisk()    { m.disk = simdisk.New(diskBytes) }
func (m *machine) saveDisk()     { m.savedDisk = m.disk.Clone() }
func (m *machine) rollBackDisk() { m.disk = m.savedDisk.Clone() }
