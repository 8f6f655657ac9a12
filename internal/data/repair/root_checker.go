package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// A check grows with the cluster, so that each holder makes only a few hundred lookups at a time.
	checkedHashesPerNode = 512
	maxHashesPerCheck    = 1 << 16
	// A lookup reads a page of an index that is rarely cached.
	lookupConcurrency, minLookupsPerWorker = 8, 32
	// maxVisitedHashes bounds the set that suppresses repeated checks.
	maxVisitedHashes = 1 << 19
	hashesPerRepair  = 512
	readConcurrency  = 16
	// readAttemptTimeout is how often a waiting read checks whether a holder has gone down.
	readAttemptTimeout = 5 * time.Second
	// unreachableHolderTimeout is how long a walk treats a holder that it did not reach as down.
	unreachableHolderTimeout = 30 * time.Second
)

var (
	errRemoteBlock           = errors.New("block is not hydrated")
	errMoveSourceUnavailable = errors.New("the source of a move is unavailable")
	errSourceTimeout         = errors.New("the source of a move has timed out")
)

// rootChecker counts and restores the copies of the blocks of one root or series.
type rootChecker struct {
	*Service
	imports       []id.Move
	visited       map[block.Hash]struct{}
	unchecked     []block.Hash
	result        rootScrubResult
	options       walkOptions
	sourceFailure atomic.Pointer[error]
	// ensurePin precedes each repair. Without a pin, a put could bring back purged data that an erasure has swept.
	ensurePin func() error
	// unreachableHolders maps an id.Node to the time.Time at which a lookup did not reach it.
	unreachableHolders sync.Map
}

func (s *Service) checkRoots(ctx context.Context, base block.Hash, roots []block.Hash, imports []id.Move, options walkOptions, ensurePin func() error) rootScrubResult {
	c := &rootChecker{Service: s, imports: imports, options: options, ensurePin: ensurePin, visited: map[block.Hash]struct{}{}}
	table := s.config.Tables.GetTable()
	hashesPerCheck := min(checkedHashesPerNode*len(table.GetNodes()), maxHashesPerCheck)
	visitHash := func(hash block.Hash) {
		if _, isSelected := slices.BinarySearch(options.Partitions, table.GetPartition(hash)); !isSelected && len(options.Partitions) > 0 {
			return
		}
		if _, isVisited := c.visited[hash]; isVisited {
			return
		}
		if len(c.visited) == maxVisitedHashes {
			clear(c.visited)
		}
		c.visited[hash] = struct{}{}
		if c.unchecked = append(c.unchecked, hash); len(c.unchecked) == hashesPerCheck {
			c.checkBatch(ctx)
		}
	}
	var err error
	walker := c.config.Index.WithGetOptions(pool.GetOptions{IsBackground: true}).NewWalker(c, visitHash, visitHash)
	for _, root := range roots {
		if err = walker.WalkSince(ctx, base, root); err != nil {
			break
		}
		base = block.Hash{} // The walker remembers the previous root.
	}
	if unreadable, isUnreadable := errors.AsType[*unreadablePageError](err); isUnreadable {
		visitHash(unreadable.hash) // The walk may read a page before it visits it.
	}
	c.checkBatch(ctx)
	if err != nil {
		c.result.Failure = "the walk is incomplete: " + err.Error()
	}
	if failure := c.sourceFailure.Load(); failure != nil {
		c.result.HasSourceTimedOut = errors.Is(*failure, errSourceTimeout)
	}
	return c.result
}

func (c *rootChecker) checkBatch(ctx context.Context) {
	hashes := c.unchecked
	c.unchecked, c.result.CheckedCount = nil, c.result.CheckedCount+uint64(len(hashes))
	var copyCounts map[block.Hash]int
	ownerCount := placement.OwnerCount
	if c.options.TrustsRepair {
		ownerCount = 1
	}
	// The owners normally suffice, so only the remaining blocks are looked up on all holders.
	for _, holderCount := range []int{ownerCount, math.MaxInt} {
		if retry.UntilSuccess(ctx, func() (err error) {
			copyCounts, err = c.countCopies(ctx, hashes, holderCount)
			return err
		}) != nil {
			return // ctx has ended.
		}
		hashes = slices.DeleteFunc(hashes, func(hash block.Hash) bool { return copyCounts[hash] >= min(holderCount, placement.OwnerCount) })
	}
	for batch := range slices.Chunk(hashes, hashesPerRepair) {
		if err := c.repairBlocks(ctx, batch, copyCounts); err != nil {
			c.result.Failure = "blocks with fewer than three copies were not repaired: " + err.Error()
		}
	}
}

// countCopies asks those of the first holderCount holders that are up. A handoff can make a count too low,
// which costs only a needless put.
func (c *rootChecker) countCopies(ctx context.Context, hashes []block.Hash, holderCount int) (map[block.Hash]int, error) {
	current, hashesByHolder := c.backlog.getView(), map[id.Node][]block.Hash{}
	for _, hash := range hashes {
		partition := current.table.GetPartition(hash)
		if _, isUnequal := slices.BinarySearch(c.options.UnequalPartitions, partition); isUnequal && holderCount < placement.OwnerCount {
			continue
		}
		holders := current.table.GetHolders(partition)
		for _, index := range holders[:min(len(holders), holderCount)] {
			if node := current.nodes[index]; node.isUp && !c.isUnreachable(node) {
				hashesByHolder[node.name] = append(hashesByHolder[node.name], hash)
			}
		}
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	copyCounts := make(map[block.Hash]int, len(hashes))
	for name, requested := range hashesByHolder {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, peerTimeout)
			defer cancel()
			present, err := callWhileStoreIsUp[[]block.Hash](ctx, c.Service, name, lookupMethod, requested)
			if errors.Is(err, transport.ErrUnreachable) {
				c.unreachableHolders.Store(name, time.Now())
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, hash := range present {
				copyCounts[hash]++
			}
			return err
		})
	}
	return copyCounts, calls.Wait()
}

func (c *rootChecker) isUnreachable(node holder) bool {
	failureTime, exists := c.unreachableHolders.Load(node.name)
	return exists && !node.isDestroyed && time.Since(failureTime.(time.Time)) < unreachableHolderTimeout
}

// handleLookup returns the hashes that are in this node's index, and not known to be unreadable.
func (s *Service) handleLookup(ctx context.Context, _ id.Node, hashes []block.Hash) ([]block.Hash, error) {
	if err := s.throttle.waitForBytes(ctx, s.throttle.scrubFlow, uint64(len(hashes))*scrubLookupCost); err != nil {
		return nil, err
	}
	s.lookupCount.Add(uint64(len(hashes)))
	batches := slices.Collect(slices.Chunk(hashes, max(len(hashes)/lookupConcurrency, minLookupsPerWorker)))
	err := runConcurrently(ctx, len(batches), lookupConcurrency, func(_ context.Context, index int) error {
		// A store that is unavailable has no copy that counts. Only a get can prove a loss.
		batches[index] = slices.DeleteFunc(batches[index], func(hash block.Hash) bool {
			_, err := s.config.Store.GetEntry(hash)
			return err != nil || s.config.Store.IsUnreadable(hash)
		})
		return nil
	})
	return slices.Concat(batches...), err
}

// repairBlocks puts the readable blocks again, and classifies the others.
func (c *rootChecker) repairBlocks(ctx context.Context, hashes []block.Hash, copyCounts map[block.Hash]int) error {
	if err := c.ensurePin(); err != nil {
		return err
	}
	blocks := make([]block.Block, len(hashes))
	deliver := func(index int, content []byte) { blocks[index] = block.New(content) }
	failures := c.readBlocks(ctx, hashes, deliver)
	if c.options.PullsData || c.options.isStandby {
		c.pullRemoteBlocks(ctx, hashes, failures, deliver)
	}
	var readable []block.Block
	missingCopyCount := 0
	for index, err := range failures {
		switch unknown, isUnknown := errors.AsType[*pool.UnknownError](err); {
		case err == nil:
			readable = append(readable, blocks[index])
			missingCopyCount += placement.OwnerCount - copyCounts[hashes[index]]
		case errors.Is(err, errRemoteBlock):
			c.result.RemoteCount++
		case errors.Is(err, errMoveSourceUnavailable):
			c.result.UnavailableCount++
		case isUnknown:
			c.result.UnavailableCount++
			c.result.Unknown.add(unknownBlocks{Count: 1, Cause: unknown.DescribeWaits()})
		case !errors.Is(err, pool.ErrNotFound):
			return err
		case len(c.result.Lost) < maxLostHashes:
			c.result.Lost = append(c.result.Lost, hashes[index])
		}
	}
	putContext, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if _, err := c.config.Client.Put(putContext, readable, pool.PutOptions{}); err != nil {
		return err
	}
	c.result.RepairedCount += uint64(missingCopyCount)
	return nil
}

// readBlocks returns an error or nil for each hash. Unlike a get, it does not wait for nodes that are down.
func (c *rootChecker) readBlocks(ctx context.Context, hashes []block.Hash, deliver func(index int, content []byte)) []error {
	missing, err := c.config.Client.TryGetMany(ctx, hashes, pool.GetOptions{IsBackground: true}, deliver)
	failures := slices.Repeat([]error{err}, len(hashes))
	var reads errgroup.Group
	reads.SetLimit(readConcurrency)
	for _, index := range c.classifyRemoteBlocks(ctx, hashes, missing, failures) {
		reads.Go(func() error {
			failures[index] = retry.UntilSuccess(ctx, func() error {
				return c.readMissingBlock(ctx, hashes[index], func(_ int, content []byte) { deliver(index, content) })
			})
			return nil
		})
	}
	_ = reads.Wait() // The goroutines return nil.
	return failures
}

// readMissingBlock has the results of Locate. Only an unknown state that a reachable holder causes is retried.
func (c *rootChecker) readMissingBlock(ctx context.Context, hash block.Hash, deliver func(int, []byte)) error {
	current := c.backlog.getView()
	holders := current.listHolders(current.table.GetPartition(hash))
	if slot := slices.IndexFunc(holders, holder.mayReturn); slot >= 0 {
		return retry.Permanent(pool.NewHoldersDownError(hash, []id.Node{holders[slot].name}))
	}
	err := c.config.Client.Locate(ctx, hash, readAttemptTimeout, func(content []byte) { deliver(0, content) })
	if unknown, isUnknown := errors.AsType[*pool.UnknownError](err); isUnknown && len(unknown.SilentHolders) > 0 {
		_, _ = c.countCopies(ctx, []block.Hash{hash}, math.MaxInt) // It updates unreachableHolders.
		isUnlisted := func(name id.Node) bool { return findHolder(holders, name).role == roleNone }
		if !slices.ContainsFunc(unknown.SilentHolders, isUnlisted) && !slices.ContainsFunc(holders, c.isUnreachable) {
			return err
		}
	}
	return retry.Permanent(err)
}

type unreadablePageError struct {
	hash  block.Hash
	cause error
}

func (e *unreadablePageError) Error() string {
	return fmt.Sprintf("index page %s: %v", e.hash, e.cause)
}
func (e *unreadablePageError) Unwrap() error { return e.cause }

// GetMany implements timeindex.Reader.
func (c *rootChecker) GetMany(ctx context.Context, hashes []block.Hash, _ pool.GetOptions, deliver func(index int, content []byte)) error {
	failures := c.readBlocks(ctx, hashes, deliver)
	c.pullRemoteBlocks(ctx, hashes, failures, deliver)
	for index, err := range failures {
		if err != nil {
			return &unreadablePageError{hash: hashes[index], cause: err}
		}
	}
	return nil
}
