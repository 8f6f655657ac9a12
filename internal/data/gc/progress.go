package gc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
)

const (
	progressKey = "current"
	// saveInterval is also the age at which a cycle first stores its progress.
	saveInterval = 30 * time.Second
	// sessionLease is how long a renewed session waits for the next renewal, by any coordinator.
	sessionLease = 10 * time.Minute
	// shardReadTimeout bounds the wait for the stored shards, after which a new cycle starts.
	shardReadTimeout = time.Minute
)

// progress is the stored state of a cycle. Any past version is safe to resume, also by two coordinators: each session
// in it has the marks of every marked shard for as long as it exists. Field names are part of the stored format.
type progress struct {
	Request          RequestID `cbor:",omitempty"`
	IsFullCompaction bool      `cbor:",omitempty"`
	StartTime        clock.Timestamp
	// ShardBlocks are the pool blocks with the roots of all shards. The catalog's roots of a later revision could not replace them.
	ShardBlocks            []block.Hash
	Shards                 []shardState
	Sessions, OpenSessions map[id.Node]sessionID
	IsSwept                bool `cbor:",omitempty"`
	// Report has no Census until IsSwept.
	Report Report
}

// progressSaver belongs to the first pass of a cycle that erases nothing.
type progressSaver struct {
	stop func()

	// mutex guards the fields below while stop is set.
	mutex       sync.Mutex
	hasSaved    bool
	shardBlocks []block.Hash
}

func openProgress(store *catalog.Catalog) *catalog.Collection[progress] {
	return catalog.NewCollection[progress](store, "gc-progress")
}

// startSaving stores the progress periodically until stopSaving.
func (c *cycle) startSaving(ctx context.Context) {
	if c.saver.stop != nil || c.config.Writer == nil || !c.passes.isFirstPass() || len(c.erasure.requests) > 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var saves sync.WaitGroup
	c.saver.stop = func() { cancel(); saves.Wait() }
	saves.Go(func() {
		for c.saveProgressIfDue(ctx); retry.Sleep(ctx, saveInterval) == nil; {
			c.saveProgressIfDue(ctx)
		}
	})
}

func (c *cycle) stopSaving() {
	if c.saver.stop != nil {
		c.saver.stop()
		c.saver.stop = nil
	}
}

// saveProgressIfDue needs free space, and the cycle continues if it fails.
func (c *cycle) saveProgressIfDue(ctx context.Context) {
	if c.saver.stop == nil {
		return
	}
	c.saver.mutex.Lock()
	defer c.saver.mutex.Unlock()
	if !c.saver.hasSaved && time.Since(c.startTime) < saveInterval {
		return
	}
	saveCtx, cancel := context.WithTimeout(ctx, saveInterval)
	defer cancel()
	if err := c.saveProgress(saveCtx); err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("a new coordinator would repeat work of this GC cycle", "error", err)
	}
	if c.saver.hasSaved {
		c.renewSessions(ctx)
	}
}

func (c *cycle) saveProgress(ctx context.Context) error {
	if current, err := c.config.Catalog.GetClusterVersion(ctx); err != nil || current < version.Cluster3 {
		return err
	}
	c.mutex.Lock()
	state := progress{
		Request: c.request, IsFullCompaction: c.isFullCompaction, StartTime: clock.FromTime(c.startTime), Shards: slices.Clone(c.shardStates),
		Sessions: maps.Clone(c.sessions), OpenSessions: maps.Clone(c.openSessions), IsSwept: c.isSwept, Report: c.report,
	}
	state.Report.Problems = slices.Clone(state.Report.Problems)
	c.mutex.Unlock()
	if !state.IsSwept {
		state.Report.Census = Census{}
	}
	if state.hasUnmarkedShard() {
		if err := c.storeShards(ctx); err != nil {
			return fmt.Errorf("store the shards: %w", err)
		}
		state.ShardBlocks = c.saver.shardBlocks
	}
	_, err := openProgress(c.config.Catalog).Update(ctx, progressKey, func(stored *progress, _ bool) error {
		if stored.Report.Generation <= state.Report.Generation {
			*stored = state
		}
		return nil
	})
	c.saver.hasSaved = c.saver.hasSaved || err == nil
	return err
}

func (p *progress) hasUnmarkedShard() bool {
	return slices.ContainsFunc(p.Shards, func(state shardState) bool { return !state.IsMarked })
}

// storeShards needs no root for its blocks, because only a newer cycle can delete them before the mark has ended.
func (c *cycle) storeShards(ctx context.Context) error {
	if c.saver.shardBlocks != nil {
		return nil
	}
	encoded, err := cbor.Marshal(c.shards)
	if err != nil {
		return err
	}
	var blocks []block.Block
	var hashes []block.Hash
	for content := range slices.Chunk(encoded, block.MaxPageSize) {
		next := block.New(content)
		blocks, hashes = append(blocks, next), append(hashes, next.Hash)
	}
	if _, err = c.config.Writer.Put(ctx, blocks, pool.PutOptions{}); err == nil {
		c.saver.shardBlocks = hashes
	}
	return err
}

func loadShards(ctx context.Context, reader pool.Reader, hashes []block.Hash) (shards [][]root, err error) {
	ctx, cancel := context.WithTimeout(ctx, shardReadTimeout)
	defer cancel()
	contents := make([][]byte, len(hashes))
	err = reader.GetMany(ctx, hashes, pool.GetOptions{IsBackground: true}, func(index int, content []byte) { contents[index] = slices.Clone(content) })
	if err != nil {
		return nil, err
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return nil, err
	}
	return shards, decoder.Unmarshal(bytes.Join(contents, nil), &shards)
}

// renewSessions lets the sessions outlive this coordinator. A node that misses it for sessionLease is excluded at the next call.
func (c *cycle) renewSessions(ctx context.Context) {
	c.mutex.Lock()
	sessions := maps.Clone(c.openSessions)
	c.mutex.Unlock()
	c.notifySessions(ctx, renewMethod, sessions)
}

func deleteProgress(ctx context.Context, store *catalog.Catalog, generation id.Generation) error {
	records := openProgress(store)
	_, err := store.Transact(ctx, func(tx *catalog.Transaction) error {
		record, exists, err := records.Read(tx, progressKey)
		if err != nil || !exists || record.Value.Report.Generation > generation {
			return err
		}
		return records.Remove(tx, progressKey)
	})
	return err
}

// findUnfinishedCycle returns nil unless the cycle that has last raised the floor has stored progress and no report. A restore of the catalog raises the floor too.
func findUnfinishedCycle(ctx context.Context, config *Config) (*cycle, error) {
	record, err := openProgress(config.Catalog).Get(ctx, progressKey)
	if errors.Is(err, catalog.ErrNotFound) {
		return nil, nil
	}
	state, stateErr := config.Catalog.GetGCState(ctx)
	last, reportErr := GetLastReport(ctx, config.Catalog)
	stored := record.Value
	if err := errors.Join(err, stateErr, reportErr); err != nil {
		return nil, err
	}
	if generation := stored.Report.Generation; generation < state.Floor || generation <= last.Generation {
		return nil, deleteProgress(ctx, config.Catalog, generation)
	}
	c := &cycle{
		config: config, request: stored.Request, isFullCompaction: stored.IsFullCompaction, startTime: stored.StartTime.Time(),
		sessions: stored.Sessions, openSessions: stored.OpenSessions, shardStates: append([]shardState{}, stored.Shards...),
		isSwept: stored.IsSwept, report: stored.Report, floorDelay: requestedFloorDelay,
	}
	c.saver.hasSaved, c.saver.shardBlocks = true, stored.ShardBlocks
	readShards := func(ctx context.Context) (err error) {
		if c.shards, err = loadShards(ctx, config.Pool, stored.ShardBlocks); err != nil || len(c.shards) != len(stored.Shards) {
			return errors.Join(fmt.Errorf("%w: read %d of the %d shards of generation %d", errInterrupted, len(c.shards), len(stored.Shards), stored.Report.Generation), err)
		}
		return nil
	}
	switch {
	case stored.IsSwept:
		c.resumedSteps = []step{func(ctx context.Context) error { c.endSessions(ctx); return nil }, c.compactNodes}
	case stored.hasUnmarkedShard():
		c.resumedSteps = []step{readShards, c.markShards, c.sweepNodes, c.compactNodes}
	default:
		c.resumedSteps = []step{c.markShards, c.sweepNodes, c.compactNodes}
	}
	return c, nil
}
