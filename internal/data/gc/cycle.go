package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
)

const (
	// endTimeout bounds the attempt to free the marks. The next cycle frees those that remain.
	endTimeout = 2 * time.Second
	// maxProblemCount bounds the size of a Report.
	maxProblemCount = 32
)

// cycle is the coordinator's state of one collection. It is not stored: a new coordinator starts a new cycle.
type cycle struct {
	config           *Config
	floorDelay       time.Duration
	isFullCompaction bool

	startTime  time.Time
	rootGroups [][]root
	sweepLimit id.Generation
	erasure    erasure

	mutex  sync.Mutex
	passes passPlan
	// sessions has the nodes that have completed every step so far.
	sessions map[id.Node]sessionID
	// openSessions also has the excluded nodes.
	openSessions map[id.Node]sessionID
	report       Report
}

type step func(context.Context) error

func (c *cycle) listSteps() []step {
	steps := []step{c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions, c.markShards, c.sweepNodes, c.compactNodes}
	if defect.IsEnabled(defect.ReadRootsBeforeFloor) {
		steps[1], steps[2] = steps[2], steps[1]
	}
	return steps
}

func (c *cycle) run(ctx context.Context) (Report, error) {
	for hasPass := true; hasPass; hasPass = c.startNextPass() {
		for _, runStep := range c.listSteps() {
			if err := runStep(ctx); err != nil {
				return Report{}, c.abort(ctx, err)
			}
		}
	}
	slices.Sort(c.report.Problems)
	c.report.EndTime, c.report.Duration = clock.FromTime(time.Now()), time.Since(c.startTime)
	if c.report.Duration >= minCostlyDuration {
		if roots, err := c.config.Catalog.ListRoots(ctx); err == nil { // Otherwise the next cycle starts by time.
			c.report.Overhead = computeOverhead(c.config.GetLevel(), roots)
		}
	}
	return c.report, saveReport(ctx, c.config.Catalog, c.report)
}

// abort ends a failed cycle and returns the error to report.
func (c *cycle) abort(ctx context.Context, cause error) error {
	c.endSessions(ctx)
	if !errors.Is(cause, ErrUnreadableIndex) {
		return cause
	}
	state, err := c.config.Catalog.GetGCState(ctx)
	if state.Floor > c.report.Generation {
		return fmt.Errorf("%w: generation %d may have collected its roots", errInterrupted, state.Floor)
	}
	return errors.Join(cause, err, saveFailure(ctx, c.config.Catalog, c.report.Generation, cause))
}

func (c *cycle) raiseGeneration(ctx context.Context) error {
	if c.passes.isFirstPass() {
		if err := c.readErasureRequests(ctx); err != nil {
			return err
		}
	}
	state, err := c.config.Catalog.RaiseGeneration(ctx)
	c.report.Generation = state.Generation
	return err
}

func (c *cycle) raiseFloor(ctx context.Context) error {
	if err := retry.Sleep(ctx, c.floorDelay); err != nil || defect.IsEnabled(defect.SkipFloorRaise) {
		return err
	}
	_, err := c.config.Catalog.RaiseFloor(ctx, c.report.Generation)
	return err
}

func (c *cycle) readRoots(ctx context.Context) error {
	c.advanceHolds(ctx)
	if c.passes.isFirstPass() {
		c.startTime = time.Now()
	}
	roots, err := c.config.Catalog.ListRoots(ctx)
	c.rootGroups, c.sweepLimit = groupRootsByVolume(roots), roots.GetSweepLimit(c.report.Generation)
	if c.passes.isFirstPass() {
		c.report.InputDigest = computeInputDigest(c.config, c.rootGroups)
	}
	c.report.OldestBackupTime = findOldestBackupTime(roots.Pins)
	c.inspectRoots(roots)
	if err != nil {
		return err
	}
	return c.config.Catalog.AnnounceSweep(ctx)
}

// beginSessions fixes the placement table by which marks are sent and partitions are swept.
func (c *cycle) beginSessions(ctx context.Context) error {
	table, err := c.config.Tables.WaitForVersion(ctx, 1)
	if err != nil {
		return err
	}
	c.sessions, c.openSessions = map[id.Node]sessionID{}, map[id.Node]sessionID{}
	for _, node := range table.GetNodes() {
		if !c.passes.excludedNodes[node.Name] {
			c.sessions[node.Name] = 0
		}
	}
	var hasTableChanged atomic.Bool
	err = callNodes(ctx, c, func(node id.Node, _ sessionID) (sessionID, error) {
		request := beginRequest{Generation: c.report.Generation, SweepLimit: c.sweepLimit, TableVersion: table.Version, Range: new(c.passes.getRange(node))}
		session, err := callWhileUp[sessionID](ctx, c.config, node, beginMethod, request)
		if errors.Is(err, pool.ErrStaleTable) {
			hasTableChanged.Store(true)
		}
		return session, err
	}, func(node id.Node, session sessionID) { c.sessions[node], c.openSessions[node] = session, session })
	if err == nil && hasTableChanged.Load() {
		return fmt.Errorf("%w: placement table version %d was replaced", errInterrupted, table.Version)
	}
	return err
}

// markShards returns nil only after every shard was walked. The shard of a lost worker goes to another one.
func (c *cycle) markShards(ctx context.Context) error {
	workers := c.selectWorkers()
	shards := splitIntoShards(c.rootGroups, len(workers))
	if len(shards) == 0 {
		return nil
	}
	pending := make(chan []root, len(shards))
	for _, shard := range shards {
		pending <- shard
	}
	var markedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workers {
		group.Go(func() error {
			for {
				select {
				case <-ctx.Done():
					return context.Cause(ctx)
				case shard, isOpen := <-pending:
					if !isOpen {
						return nil
					}
					if err := c.markShard(ctx, worker, shard); errors.Is(err, ErrUnreadableIndex) {
						return err
					} else if err != nil {
						c.excludeNode(worker, err.Error())
						pending <- shard
						return nil
					}
					if int(markedCount.Add(1)) == len(shards) {
						close(pending)
					}
				}
			}
		})
	}
	if err := group.Wait(); err != nil || int(markedCount.Load()) == len(shards) {
		return err
	}
	return c.newNoNodeError()
}

// selectWorkers omits the partly connected nodes unless no other is left. They would wait for
// index pages, and exclude each holder that they cannot reach.
func (c *cycle) selectWorkers() map[id.Node]sessionID {
	members, workers := c.config.Members.GetSnapshot(), c.copySessions()
	maps.DeleteFunc(workers, func(name id.Node, _ sessionID) bool {
		node, _ := members.GetNode(name)
		return node.IsPartlyConnected
	})
	if len(workers) == 0 {
		return c.copySessions()
	}
	return workers
}

func (c *cycle) markShard(ctx context.Context, worker id.Node, shard []root) error {
	if initial, _ := c.config.Members.GetSnapshot().GetNode(worker); !initial.IsPartlyConnected {
		isUsable := func(node membership.Node) bool { return !node.IsPartlyConnected }
		var cancel context.CancelCauseFunc
		ctx, cancel = membership.BindToNode(ctx, c.config.Members, worker, isUsable, fmt.Errorf("%w: node %q has restarted or cannot reach all other nodes", errInterrupted, worker))
		defer cancel(nil)
	}
	response, err := callWhileUp[markResponse](ctx, c.config, worker, markMethod, markRequest{Sessions: c.copySessions(), Roots: shard})
	for holder, cause := range response.FailedHolders {
		if !defect.IsEnabled(defect.SweepWithIncompleteMarks) {
			c.excludeNode(holder, cause)
		}
	}
	return err
}

func (c *cycle) sweepNodes(ctx context.Context) error {
	defer c.endSessions(ctx)
	sweepNode := func(node id.Node, session sessionID) (sweepResponse, error) {
		return callWhileUp[sweepResponse](ctx, c.config, node, sweepMethod, session)
	}
	// Repair can copy a block back from a node that has not swept yet, so an erasure sweeps twice.
	if len(c.erasure.requests) > 0 {
		if err := callNodes(ctx, c, sweepNode, func(_ id.Node, response sweepResponse) { c.report.Deleted.Add(response.Deleted) }); err != nil {
			return err
		}
	}
	return callNodes(ctx, c, sweepNode, func(node id.Node, response sweepResponse) {
		if response.Range == nil && !c.passes.isFirstPass() {
			c.report.Deleted.Add(response.Deleted) // The first pass has counted the other copies.
			return
		}
		c.report.add(response.Census)
		if response.Range != nil {
			c.passes.recordSweep(node, *response.Range)
		}
	})
}

// endSessions frees the marks on all nodes, excluded ones too.
func (c *cycle) endSessions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for node, session := range c.openSessions {
		calls.Go(func() {
			if _, err := callWhileUp[struct{}](ctx, c.config, node, endMethod, session); err != nil {
				c.config.Logger.Debug("GC session stays open until the next cycle", "node", node, "error", err)
			}
		})
	}
	calls.Wait()
	c.openSessions = nil
}

func (c *cycle) compactNodes(ctx context.Context) error {
	isLastPass := c.passes.isLastPass()
	request := compactRequest{IsFull: isLastPass && c.isFullCompaction, MustErase: isLastPass && len(c.erasure.requests) > 0}
	c.report.GarbageBytes = 0
	err := callNodes(ctx, c, func(node id.Node, _ sessionID) (compactResponse, error) {
		return callWhileUp[compactResponse](ctx, c.config, node, compactMethod, request)
	}, func(node id.Node, response compactResponse) {
		if response.LacksSpace && isLastPass {
			c.addProblem(fmt.Sprintf("node %s has no space to compact its packs; delete other files from its disks", node))
		}
		c.report.FreedBytes += response.FreedBytes
		c.report.GarbageBytes += response.GarbageBytes
		if response.HasErased {
			c.erasure.erasedNodes = append(c.erasure.erasedNodes, node)
		}
	})
	if err != nil || !c.passes.isLastPass() {
		return err
	}
	return c.finishErasure(ctx)
}

// callNodes runs call for all nodes of the cycle in parallel, and accept, serially, for each response.
// It excludes the nodes whose call fails, and returns an error if none is left.
func callNodes[Response any](ctx context.Context, c *cycle, call func(id.Node, sessionID) (Response, error), accept func(id.Node, Response)) error {
	var calls errgroup.Group
	for node, session := range c.copySessions() {
		calls.Go(func() error {
			response, err := call(node, session)
			if err != nil {
				c.excludeNode(node, err.Error())
				return fmt.Errorf("no node is left in the GC cycle: node %s: %w", node, err)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			accept(node, response)
			return nil
		})
	}
	if err := calls.Wait(); len(c.sessions) == 0 {
		return cmp.Or(err, c.newNoNodeError())
	}
	return context.Cause(ctx)
}

func (c *cycle) newNoNodeError() error {
	return fmt.Errorf("%w: no node is left: %q", errInterrupted, c.report.Problems)
}

func (c *cycle) copySessions() map[id.Node]sessionID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.sessions)
}

// excludeNode keeps node out of all later steps.
func (c *cycle) excludeNode(node id.Node, cause string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isIncluded := c.sessions[node]; isIncluded {
		c.addProblem(fmt.Sprintf("node %s keeps its garbage: %s", node, cause))
	}
	delete(c.sessions, node)
	c.passes.excludeNode(node)
}

// addProblem requires c.mutex while calls to nodes are running.
func (c *cycle) addProblem(problem string) {
	if len(c.report.Problems) < maxProblemCount && !slices.Contains(c.report.Problems, problem) {
		c.report.Problems = append(c.report.Problems, problem)
	}
}
