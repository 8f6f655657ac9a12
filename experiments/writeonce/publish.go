package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

// A node publishes after publishInterval, or once it has publishBlockCount unpublished blocks.
const (
	publishInterval   = 10 * time.Second
	publishBlockCount = 16 << 10
)

func (n *node) addBacklog(blockCount int) {
	backlog := n.backlogBlocks.Add(int64(blockCount))
	if backlog >= publishBlockCount {
		notify.Send(n.needsPublish)
	}
}

// runPublisher does all deferred work of the node until ctx ends.
func (n *node) runPublisher(ctx context.Context) error {
	interval := cmp.Or(n.retention, publishInterval)
	for deadline := time.Now().Add(interval); ctx.Err() == nil; {
		waitCtx, cancel := context.WithDeadline(ctx, deadline)
		_ = notify.Wait(waitCtx, n.needsPublish) // The switch covers both outcomes.
		cancel()
		var err error
		switch now := time.Now(); {
		case now.Before(deadline):
			if n.backlogBlocks.Load() >= publishBlockCount {
				err = n.publishVolumes(ctx, 0)
			}
		case n.retention == 0:
			deadline, err = now.Add(interval), n.publishVolumes(ctx, 0)
		default:
			deadline, err = now.Add(interval), n.expireHistory(ctx, clock.FromTime(now.Add(-n.retention)))
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (n *node) expireHistory(ctx context.Context, horizon clock.Timestamp) error {
	if err := n.publishVolumes(ctx, horizon); err != nil {
		return err
	}
	return n.collectGarbage(ctx)
}

// publication is one volume's part of a publish.
type publication struct {
	volume    *volume
	entries   []timeindex.Entry
	locations []hashindex.Entry
	update    *timeindex.Update
}

// publishVolumes is what remains of destage: it stores index pages and directory entries, and copies no data.
// A block with the new roots replaces the transaction of the catalog. After an error the node must stop.
func (n *node) publishVolumes(ctx context.Context, horizon clock.Timestamp) (err error) {
	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	var publications []publication
	var roots []byte
	for _, v := range n.volumes {
		next := v.takeUnpublished()
		if len(next.entries) == 0 && !v.index.NeedsTrim(horizon) {
			continue
		}
		n.addLocations(next.locations)
		change := timeindex.Change{Entries: next.entries, TrimBefore: horizon}
		next.update, err = v.index.Prepare(ctx, change)
		if err == nil && next.update.MinGeneration < n.floor {
			v.index.Discard(next.update)
			next.update, err = v.index.Prepare(ctx, change)
		}
		if err != nil {
			return err
		}
		publications, roots = append(publications, next), append(byteOrder.AppendUint32(roots, uint32(v.number)), next.update.Root[:]...)
	}
	if len(publications) == 0 {
		return nil
	}
	n.rootsHash = block.ComputeHash(roots)
	_, err = n.Put(ctx, []block.Block{block.New(roots)}, pool.PutOptions{})
	if err := errors.Join(err, n.announceQueuedLocations(ctx), n.directory.flushIndex(flushEntryCount)); err != nil {
		return err
	}
	for _, published := range publications {
		published.commitUpdate()
	}
	return nil
}

func (n *node) announceQueuedLocations(ctx context.Context) error {
	n.entryMutex.Lock()
	locations := n.unannounced
	n.unannounced = nil
	n.entryMutex.Unlock()
	for batch := range slices.Chunk(locations, announceBatchSize) {
		if err := retry.UntilSuccess(ctx, func() error { return n.announceLocations(ctx, batch) }); err != nil {
			return err
		}
	}
	return nil
}

func (v *volume) takeUnpublished() publication {
	v.mutex.Lock()
	writes := v.unpublished
	v.unpublished = nil
	v.mutex.Unlock()
	next := publication{volume: v}
	for _, write := range writes {
		next.entries = append(next.entries, write.entries...)
		for _, stored := range write.chunks {
			next.locations = append(next.locations, stored.locations...)
		}
	}
	return next
}

func (p publication) commitUpdate() {
	p.volume.index.Commit(p.update)
	p.volume.node.addBacklog(-len(p.entries))
	p.volume.mutex.Lock()
	defer p.volume.mutex.Unlock()
	for position, entry := range p.entries {
		if p.volume.tail[entry.Block] == p.locations[position] {
			delete(p.volume.tail, entry.Block)
		}
	}
}
