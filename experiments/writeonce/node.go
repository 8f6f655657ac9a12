package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const partitionCount = 256

type nodeConfig struct {
	self        nodeIndex
	nodeCount   nodeIndex
	endpoint    *transport.Endpoint
	fs          vfs.FS
	path        string
	spareBytes  int64
	segmentSize int
	// memberTimeout is how long a round or a call waits for one node.
	memberTimeout time.Duration
	// retention, unless zero, is the age at which history expires, and the interval between collections.
	retention time.Duration
}

// node is a writer of volumes, a member of segments and an owner of directory entries.
type node struct {
	nodeConfig
	table                   *placement.Table
	segments                *segmentStore
	directory               *blockDirectory
	indexes                 *timeindex.Store
	smallStream, bulkStream *stream
	written                 segmentTable
	lastSerial              atomic.Uint32

	backlogBlocks atomic.Int64
	needsPublish  chan struct{}

	publishMutex sync.Mutex
	volumes      []*volume
	rootsHash    block.Hash
	// floor is the lowest generation of the unpublished pages that are sure to exist.
	floor id.Generation

	entryMutex  sync.Mutex
	unannounced []hashindex.Entry

	mutex        sync.Mutex
	failureTimes [maxNodeCount]time.Time
}

func openNode(config nodeConfig) (*node, error) {
	n := &node{nodeConfig: config, indexes: timeindex.NewStore(timeindex.Config{}), needsPublish: make(chan struct{}, 1)}
	n.smallStream, n.bulkStream = newStream(n, appendMethod), newStream(n, appendBulkMethod)
	n.written.contents = map[segmentID]*segmentContent{}
	var nodes []placement.Node
	for index := range config.nodeCount {
		nodes = append(nodes, placement.Node{Name: index.getName(), CapacityBytes: 1 << 40})
	}
	if err := fileio.CreateDirectory(config.fs, config.path); err != nil {
		return nil, err
	}
	var tableErr, segmentErr, directoryErr error
	var lastSerial uint32
	n.table, tableErr = placement.NewTable(partitionCount, nodes)
	n.segments, lastSerial, segmentErr = openSegmentStore(config)
	n.directory, directoryErr = openBlockDirectory(config.fs, config.path)
	n.lastSerial.Store(lastSerial)
	n.registerHandlers()
	return n, errors.Join(tableErr, segmentErr, directoryErr)
}

// runBackgroundWork returns nil when ctx ends.
func (n *node) runBackgroundWork(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var streams sync.WaitGroup
	defer streams.Wait()
	defer cancel()
	streams.Go(func() { n.smallStream.maintainSegments(ctx) })
	streams.Go(func() { n.bulkStream.maintainSegments(ctx) })
	return n.runPublisher(ctx)
}

func (n *node) createVolume(ctx context.Context, size uint64) (*volume, error) {
	index, err := n.indexes.Open(ctx, n, block.Hash{})
	if err != nil {
		return nil, err
	}
	now := clock.FromTime(time.Now())
	update, err := index.Prepare(ctx, timeindex.Change{Time: now, SizeBytes: size})
	if err != nil {
		return nil, err
	}
	index.Commit(update)
	index.StartMerging(func() {}) // The next publish includes the output.
	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	created := &volume{
		node: n, number: volumeNumber(len(n.volumes) + 1), size: size, index: index, lastTime: now,
		pendingBytes: semaphore.NewWeighted(maxPendingBytes), tail: map[block.Index]hashindex.Entry{},
	}
	n.volumes = append(n.volumes, created)
	return created, nil
}

func (n *node) callNode(ctx context.Context, to id.Node, method transport.Method, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, n.memberTimeout)
	defer cancel()
	return n.endpoint.Call(ctx, to, method, body)
}

func (n *node) avoidMember(member nodeIndex, cause error) {
	slog.Warn("avoiding a member", "node", n.self, "member", member, "error", cause)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.failureTimes[member] = time.Now()
}

// selectMembers returns this node and its successors. Those that failed recently come last.
func (n *node) selectMembers() (members []nodeIndex) {
	for distance := range n.nodeCount {
		members = append(members, (n.self+distance)%n.nodeCount)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now()
	slices.SortStableFunc(members[1:], func(a, b nodeIndex) int {
		return cmp.Compare(min(now.Sub(n.failureTimes[b]), avoidanceDuration), min(now.Sub(n.failureTimes[a]), avoidanceDuration))
	})
	return members[:copyCount]
}
