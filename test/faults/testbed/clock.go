package testbed

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// Clock changes the clocks that the nodes read through clock.Local, and computes cluster time independently of them.
// The machine's clocks, Go's timers and the validity of credentials are not affected.
type Clock struct {
	cluster *Cluster
	// elapsed is added to both clocks of every node.
	elapsed offsetFile

	mutex sync.Mutex
	// offsets holds every value that cluster time minus the machine's time has had, oldest first.
	offsets []time.Duration
}

// Reading is an instant of the test.
type Reading struct {
	// Time is cluster time, the median of all voters' wall clocks.
	Time        clock.Timestamp
	MachineTime time.Time
	offsetIndex int
}

// offsetFile is a duration in a file that the nodes map too.
type offsetFile struct {
	path        string
	nanoseconds *atomic.Int64
}

type nodeClocks struct {
	wall, monotonic offsetFile
	environment     []string
}

func newClock(cluster *Cluster) *Clock {
	return &Clock{cluster: cluster, elapsed: cluster.createOffsetFile(), offsets: []time.Duration{0}}
}

func (c *Cluster) createOffsetFile() offsetFile {
	const size = 8
	file, err := os.CreateTemp(c.directory, "clock-offset-")
	require.NoError(c.t, err)
	require.NoError(c.t, file.Truncate(size))
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(c.t, errors.Join(err, file.Close()))
	c.t.Cleanup(func() { require.NoError(c.t, unix.Munmap(memory)) })
	return offsetFile{path: file.Name(), nanoseconds: (*atomic.Int64)(unsafe.Pointer(&memory[0]))}
}

func (c *Clock) addNode(node *Node) {
	wall, monotonic := c.cluster.createOffsetFile(), c.cluster.createOffsetFile()
	node.clocks = nodeClocks{wall: wall, monotonic: monotonic, environment: []string{
		"VARVE_WALL_OFFSET_FILES=" + c.elapsed.path + ":" + wall.path,
		"VARVE_MONOTONIC_OFFSET_FILES=" + c.elapsed.path + ":" + monotonic.path,
	}}
}

func (c *Clock) addOffset(file offsetFile, added time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file.nanoseconds.Add(int64(added))
	var walls []int64
	for _, voter := range c.cluster.ListVoters() {
		walls = append(walls, voter.clocks.wall.nanoseconds.Load())
	}
	slices.Sort(walls)
	c.offsets = append(c.offsets, time.Duration(c.elapsed.nanoseconds.Load()+walls[len(walls)/2]))
}

// StepWallClocks adds step to the wall clocks of nodes, which may be paused or down.
func (c *Clock) StepWallClocks(step time.Duration, nodes ...*Node) {
	before := c.Read()
	for _, node := range nodes {
		c.addOffset(node.clocks.wall, step)
	}
	c.cluster.Logf("stepped the wall clocks of %v by %s; cluster time was %s and is %s", nodes, step, before.Time, c.Read().Time)
}

// SetMonotonicOffset changes the origin of the monotonic clock of a node that is down, as a reboot does.
func (c *Clock) SetMonotonicOffset(node *Node, offset time.Duration) {
	node.clocks.monotonic.nanoseconds.Store(int64(offset))
}

// AdvanceTime lets duration pass at once on both clocks of every node.
func (c *Clock) AdvanceTime(duration time.Duration) {
	require.GreaterOrEqual(c.cluster.t, duration, time.Duration(0))
	c.addOffset(c.elapsed, duration)
	c.cluster.Logf("advanced all clocks by %s to %s", duration, c.Read().Time)
}

// Read returns the present instant. It is safe for concurrent use.
func (c *Clock) Read() Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, index := time.Now(), len(c.offsets)-1
	return Reading{Time: clock.FromTime(now).Add(c.offsets[index]), MachineTime: now, offsetIndex: index}
}

// GetBounds returns a range that contains every cluster time from first to last. It is safe for concurrent use.
func (c *Clock) GetBounds(first, last Reading) clock.Interval {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	offsets := c.offsets[first.offsetIndex : last.offsetIndex+1]
	return clock.Interval{
		Earliest: clock.FromTime(first.MachineTime).Add(slices.Min(offsets)),
		Latest:   clock.FromTime(last.MachineTime).Add(slices.Max(offsets)),
	}
}

// WaitUntilFollowed waits until each of nodes reports cluster time to within a second.
func (c *Clock) WaitUntilFollowed(nodes ...*Node) {
	for _, node := range nodes {
		nodeClient := c.cluster.NewClient(node)
		harness.WaitUntil(c.cluster.t, "node "+node.Name+" has cluster time", func() bool {
			earliest := c.Read().Time.Add(-time.Second)
			response, err := nodeClient.Ping(harness.NewContext(c.cluster.t), &varvev1.PingRequest{})
			reported := clock.FromTime(response.GetTime().AsTime())
			return err == nil && earliest <= reported && reported <= c.Read().Time
		})
	}
}

// PauseMachine stops the process and the clocks of a node that is no voter, as a hypervisor does.
func (c *Clock) PauseMachine(node *Node) (resume func()) {
	c.cluster.SignalNodes(syscall.SIGSTOP, node)
	start := time.Now()
	return func() {
		pause := time.Since(start)
		node.clocks.monotonic.nanoseconds.Add(-int64(pause))
		c.addOffset(node.clocks.wall, -pause)
		c.cluster.SignalNodes(syscall.SIGCONT, node)
	}
}
