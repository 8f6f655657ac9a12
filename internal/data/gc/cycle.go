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
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	// notificationTimeout bounds the attempt to renew a session or to free its marks. The next cycle frees those that remain.
	notificationTimeout = 2 * time.Second
	// maxProblemCount bounds the size of a Report.
	maxProblemCount = 32
)

// cycle is the coordinator's state of one collection. A long one stores its progress, which a new coordinator resumes.
type cycle struct {
	config           *Config
	floorDelay       time.Duration
	isFullCompaction bool
	// isUrgent means that the pool is about to fill. updateUrgency, unless it is nil, checks that again.
	isUrgent      bool
	updateUrgency func() bool
	// request is empty in an automatic cycle.
	request RequestID
	// resumedSteps replaces the steps of the first pass, unless it is nil.
	resumedSteps []step

	rootGroups  [][]root
	blockCounts map[id.Volume]int64
	sweepLimit  id.Generation
	erasure     erasure
	saver       progressSaver

	mutex     sync.Mutex
	startTime time.Time
	passes    passPlan
	// sessions has the nodes that have completed every step so far.
	sessions map[id.Node]sessionID
	// openSessions also has the excluded nodes.
	openSessions map[id.Node]sessionID
	// shardStates is nil until the mark begins. shards is constant from then on.
	shards      [][]root
	shardStates []shardState
	isSwept     bool
	// garbage sums sweepResponse.Garbage over the sweeps of each node that has taken part in all of them.
	garbage map[id.Node]map[id.Partition]blockstore.Summary
	report  Report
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
		if err := c.runPass(ctx); err != nil {
			return Report{}, c.abort(ctx, err)
		}
	}
	slices.Sort(c.report.Problems)
	c.report.EndTime, c.report.Duration = clock.FromTime(time.Now()), time.Since(c.startTime)
	if c.report.Duration >= minCostlyDuration {
		if roots, err := c.config.Catalog.ListRoots(ctx); err == nil { // Otherwise the next cycle starts by time.
			c.report.Overhead = computeOverhead(c.config.GetLevel(), roots)
		}
	}
	err := saveReport(ctx, c.config.Catalog, c.report)
	if err == nil && c.saver.hasSaved {
		err = deleteProgress(ctx, c.config.Catalog, c.report.Generation)
	}
	return c.report, err
}

func (c *cycle) runPass(ctx context.Context) error {
	steps := c.listSteps()
	if c.resumedSteps != nil {
		steps, c.resumedSteps = c.resumedSteps, nil
	}
	defer c.stopSaving()
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// abort ends a failed cycle and returns the error to report. A canceled one with stored progress remains for another coordinator.
func (c *cycle) abort(ctx context.Context, cause error) error {
	if c.saver.hasSaved && ctx.Err() != nil {
		return cause
	}
	if c.endSessions(ctx); c.saver.hasSaved {
		cause = errors.Join(cause, deleteProgress(ctx, c.config.Catalog, c.report.Generation))
	}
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
	if err := c.waitForFloorDelay(ctx); err != nil || defect.IsEnabled(defect.SkipFloorRaise) {
		return err
	}
	_, err := c.config.Catalog.RaiseFloor(ctx, c.report.Generation)
	return err
}

func (c *cycle) readRoots(ctx context.Context) error {
	c.advanceGCHolds(ctx)
	if c.passes.isFirstPass() {
		c.startTime = time.Now()
	}
	roots, err := c.config.Catalog.ListRoots(ctx)
	c.rootGroups, c.blockCounts, c.shardStates = groupRootsByVolume(roots), estimateBlockCounts(roots), nil
	c.sweepLimit = roots.GetSweepLimit(c.report.Generation)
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
		request.SweepsOnce, request.IsUrgent = len(c.erasure.requests) == 0, c.isUrgent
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

func (c *cycle) sweepNodes(ctx context.Context) error {
	if c.config.PrepareSweep != nil {
		if err := c.config.PrepareSweep(ctx); err != nil {
			return fmt.Errorf("prepare the sweep: %w", err)
		}
	}
	if err := c.runSweeps(ctx); err != nil {
		return err
	}
	if c.passes.isLastPass() && c.config.RecordSweeps != nil {
		if err := c.config.RecordSweeps(ctx, c.report.Generation, c.garbage); err != nil {
			c.config.Logger.Warn("repair will compare the nodes that missed the sweep in full", "error", err)
		}
	}
	c.mutex.Lock()
	c.isSwept = c.passes.isLastPass()
	c.mutex.Unlock()
	c.saveProgressIfDue(ctx) // The sessions have the results until then.
	c.endSessions(ctx)
	return nil
}

func (c *cycle) runSweeps(ctx context.Context) error {
	responses, err := c.runSweepRound(ctx)
	if err == nil && len(c.erasure.requests) > 0 {
		responses, err = c.sweepUntilClean(ctx, responses)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node, response := range responses {
		if response.Range == nil && !c.passes.isFirstPass() {
			c.report.Deleted.Add(response.Deleted) // The first pass has counted the other copies.
			continue
		}
		c.report.add(response.Census)
		if response.Range != nil {
			c.passes.recordSweep(node, *response.Range)
		}
	}
	return err
}

func (c *cycle) runSweepRound(ctx context.Context) (map[id.Node]sweepResponse, error) {
	responses := map[id.Node]sweepResponse{}
	return responses, callNodes(ctx, c, func(node id.Node, session sessionID) (sweepResponse, error) {
		return callWhileUp[sweepResponse](ctx, c.config, node, sweepMethod, session)
	}, func(node id.Node, response sweepResponse) {
		responses[node] = response
		c.recordGarbage(node, response.Garbage)
	})
}

// recordGarbage requires c.mutex.
func (c *cycle) recordGarbage(node id.Node, garbage map[id.Partition]blockstore.Summary) {
	if c.garbage == nil {
		c.garbage = map[id.Node]map[id.Partition]blockstore.Summary{}
	}
	if c.garbage[node] == nil {
		c.garbage[node] = map[id.Partition]blockstore.Summary{}
	}
	for partition, summary := range garbage {
		addGarbage(c.garbage[node], partition, summary)
	}
}

// endSessions frees the marks on all nodes, excluded ones too.
func (c *cycle) endSessions(ctx context.Context) {
	c.mutex.Lock()
	sessions := c.openSessions
	c.openSessions = nil
	c.mutex.Unlock()
	c.notifySessions(context.WithoutCancel(ctx), endMethod, sessions)
}

// notifySessions makes one attempt per session.
func (c *cycle) notifySessions(ctx context.Context, method transport.Method, sessions map[id.Node]sessionID) {
	ctx, cancel := context.WithTimeout(ctx, notificationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for node, session := range sessions {
		calls.Go(func() {
			if _, err := callWhileUp[struct{}](ctx, c.config, node, method, session); err != nil {
				c.config.Logger.Debug("GC session missed a call", "node", node, "method", method.Name, "error", err)
			}
		})
	}
	calls.Wait()
}

func (c *cycle) compactNodes(ctx context.Context) error {
	isLastPass := c.passes.isLastPass()
	request := compactRequest{IsFull: isLastPass && c.isFullCompaction, MustErase: isLastPass && len(c.erasure.requests) > 0, Generation: c.report.Generation}
	err := callNodes(ctx, c, func(node id.Node, _ sessionID) (compactResponse, error) {
		return callWhileUp[compactResponse](ctx, c.config, node, compactMethod, request)
	}, func(node id.Node, response compactResponse) {
		if response.LacksSpace && isLastPass {
			c.addProblem(fmt.Sprintf("node %s has no space to compact its packs; delete other files from its disks", node))
		}
		c.report.FreedBytes += response.FreedBytes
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
			if err != nil && ctx.Err() != nil { // A resumed cycle still needs the node.
				return nil
			} else if err != nil {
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
	delete(c.garbage, node)
	c.passes.excludeNode(node)
}

// addProblem requires c.mutex while calls to nodes are running.
func (c *cycle) addProblem(problem string) {
	if len(c.report.Problems) < maxProblemCount && !slices.Contains(c.report.Problems, problem) {
		c.report.Problems = append(c.report.Problems, problem)
	}
}
