package gc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// maxGCHoldPublishCount exceeds one, because a writer learns the generation only from the first publish.
const maxGCHoldPublishCount = 3

// maxErasureRoundCount bounds the sweeps of one erasure. Two suffice unless repair is running.
const maxErasureRoundCount = 6

// erasure is the part of a requested cycle that removes the data of purged and moved volumes from all files.
type erasure struct {
	// requests is empty if the cycle erases nothing.
	requests []catalog.ErasureRequest
	// mustRepeat means that a later cycle may free more of that data.
	mustRepeat  bool
	erasedNodes []id.Node
}

// readErasureRequests precedes the new generation, so that the requests' blocks have lower stamps.
func (c *cycle) readErasureRequests(ctx context.Context) (err error) {
	if c.isFullCompaction {
		c.erasure.requests, err = c.config.Catalog.ListErasureRequests(ctx)
	}
	return err
}

// gcHoldPublishTimeout bounds the wait for a blocked writer, whose hold then limits the sweep.
const gcHoldPublishTimeout = time.Minute

// advanceGCHolds publishes the logs whose GC holds would keep recent garbage for one more cycle. inspectRoots reports a hold that remains.
func (c *cycle) advanceGCHolds(ctx context.Context) {
	if len(c.erasure.requests) == 0 || c.config.PublishDirectWrites == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, gcHoldPublishTimeout)
	defer cancel()
	for range maxGCHoldPublishCount {
		volumes, err := c.config.Catalog.ListVolumes(ctx)
		if err != nil || (catalog.Roots{Volumes: volumes}).GetSweepLimit(c.report.Generation) == c.report.Generation {
			return
		}
		if err := c.config.PublishDirectWrites(ctx); err != nil {
			c.config.Logger.Warn("cannot advance the GC holds", "error", err)
			return
		}
	}
}

// inspectRoots finds what may still retain data that is to be erased.
func (c *cycle) inspectRoots(roots catalog.Roots) {
	if len(c.erasure.requests) == 0 {
		return
	}
	hasRoot := map[id.Volume]bool{}
	for _, volume := range roots.Volumes {
		hasRoot[volume.ID] = !volume.Root.IsZero()
	}
	// A purge lists the backups and the snapshots of its volume, and a heat map has no data. All other roots need a warning.
	operations := map[catalog.PinPurpose]bool{}
	for _, snapshot := range roots.Snapshots {
		isLive, hasRecord := hasRoot[snapshot.Volume]
		c.erasure.mustRepeat = c.erasure.mustRepeat || !isLive
		if !hasRecord {
			operations[catalog.PinMove] = true
		}
	}
	for _, pin := range roots.Pins {
		if hasRoot[pin.Volume] || hasRoot[^pin.Volume] || pin.Purpose == catalog.PinStandby {
			continue
		}
		c.erasure.mustRepeat = true
		switch pin.Purpose {
		case catalog.PinBackup, catalog.PinHeat:
		case catalog.PinImport, catalog.PinAllBlocks:
			operations[catalog.PinMove] = true
		default:
			operations[pin.Purpose] = true
		}
	}
	for operation := range operations {
		c.addProblem(fmt.Sprintf("a %s keeps data of a volume that was purged or is in another cluster; run `varve cluster gc` again when it has ended", operation))
	}
	if c.sweepLimit < c.report.Generation {
		c.erasure.mustRepeat = true
		c.addProblem("an unpublished log with direct writes, or a standby that is catching up, keeps recent garbage, which may include purged data; run `varve cluster gc` again")
	}
}

// sweepUntilClean repeats the sweep, because repair copies garbage from the nodes that have not swept it yet to those that have. It returns the
// responses of the last round. Any later copy of a block descends from one that was stored or in flight at the start of a round. Its node
// waits for the copies in flight, and then deletes that block or reports MayKeepGarbage. So a round without either proves that none is left.
func (c *cycle) sweepUntilClean(ctx context.Context, responses map[id.Node]sweepResponse) (_ map[id.Node]sweepResponse, err error) {
	for range maxErasureRoundCount - 1 {
		for _, response := range responses {
			c.report.Deleted.Add(response.Deleted)
		}
		if responses, err = c.runSweepRound(ctx); err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(responses)), sweepResponse.hasFoundGarbage) {
			return responses, err
		}
	}
	c.erasure.mustRepeat = true
	c.addProblem("repair or rebalancing is moving blocks, which may include purged data; run `varve cluster gc` again when no partition is pending")
	return responses, nil
}

func (r sweepResponse) hasFoundGarbage() bool { return r.Deleted.BlockCount > 0 || r.MayKeepGarbage }

// finishErasure completes the requests, unless a node or a root may still have their data.
func (c *cycle) finishErasure(ctx context.Context) error {
	if len(c.erasure.requests) == 0 {
		return nil
	}
	for _, node := range c.config.Members.GetSnapshot().ListNodes() {
		if node.State != membership.Destroyed && !slices.Contains(c.erasure.erasedNodes, node.Name) {
			c.erasure.mustRepeat = true
			c.addProblem(fmt.Sprintf("node %s may keep purged data in its files; run `varve cluster gc` again when it takes part", node.Name))
		}
	}
	if c.erasure.mustRepeat {
		return nil
	}
	return c.config.Catalog.CompleteErasureRequests(ctx, c.erasure.requests)
}

// sweepOrigin identifies a sweep and the state of the store that it has changed.
type sweepOrigin struct {
	generation id.Generation
	recovery   blockstore.Recovery
}

// eraseGarbage removes the blocks that the cycle of generation has deleted from the packs, and all their other copies from this node.
func (p *participant) eraseGarbage(ctx context.Context, generation id.Generation) error {
	err := p.config.Store.EraseGarbage(ctx)
	// Deletes are not logged, so a recovery brings the blocks back.
	if last := p.lastSweep.Load(); generation != 0 && (last == nil || *last != sweepOrigin{generation, p.config.Store.GetRecovery()}) {
		return fmt.Errorf("%w: the block store was reopened after the sweep of generation %d", errInterrupted, generation)
	}
	if p.config.EraseCopies != nil {
		err = errors.Join(err, p.config.EraseCopies(ctx))
	}
	return err
}
