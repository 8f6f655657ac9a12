package destage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// maxGeneration is the generation of an empty set of blocks, which no floor refuses.
const maxGeneration id.Generation = math.MaxUint64

// Change is what a publish does besides appending writes.
type Change struct {
	// Index must have no Entries. Its Time becomes the volume's PublishedTime, and
	// a SizeBytes below the volume's size has no effect.
	Index timeindex.Change
	// Mutate, if set, checks and edits the volume record in the publish's transaction.
	Mutate  func(*catalog.Volume) error
	Options []catalog.Option
}

func (c Change) isEmpty() bool {
	return c.Mutate == nil && len(c.Index.Events) == 0 && c.Index.SizeBytes == 0 && c.Index.RestoreTo == nil && !c.DropsHistory()
}

// DropsHistory reports whether c may free space in the pool.
func (c Change) DropsHistory() bool { return c.Index.TrimBefore != 0 || !c.Index.Expire.IsZero() }

// findLastTimestamp returns the timestamp of the last entry before sequence end, or zero.
func (c Change) findLastTimestamp(end id.Sequence) clock.Timestamp {
	for _, entry := range slices.Backward(c.Index.Entries) {
		if entry.Sequence < end {
			return entry.Time
		}
	}
	return 0
}

// PublisherOptions configures a Publisher. All fields are optional.
type PublisherOptions struct {
	// Check must accept every volume record that the publisher reads or changes.
	Check func(catalog.Volume) error
	// OnMergeReady enables background merges. It must not block, and should cause a call of PublishMerges.
	OnMergeReady func()
	// Annotate edits the volume record in the transaction of every publish.
	Annotate func(*catalog.Volume)
	// Log has the payloads of the batches. It defaults to the segments that the publisher has seen.
	Log tail.Log
	// RenewalFlow paces the puts that are repeated after a refusal by the GC floor. By default they are urgent.
	RenewalFlow *scheduling.Flow
	// ExtraImports are the imports of a view that the volume will be restored to.
	ExtraImports []id.Move
}

// Publisher publishes the roots of one volume, and adopts those that other nodes
// publish. It is not safe for concurrent use.
type Publisher struct {
	service *Service
	options PublisherOptions
	volume  catalog.Volume
	index   *timeindex.Index
}

// OpenPublisher opens the index of volume. The caller must close the result.
func (s *Service) OpenPublisher(ctx context.Context, volume catalog.Volume, options PublisherOptions) (*Publisher, error) {
	if options.Check == nil {
		options.Check = func(catalog.Volume) error { return nil }
	}
	p := &Publisher{service: s, options: options}
	if p.adoptVolume(ctx, volume) == nil {
		return p, nil
	}
	// The root may have been superseded and collected since volume was read.
	if err := p.Reload(ctx); err != nil {
		return nil, err
	}
	return p, nil
}

// Close stops background merges.
func (p *Publisher) Close() { p.index.Close() }

// GetVolume returns the newest volume record that the publisher has seen.
func (p *Publisher) GetVolume() catalog.Volume { return p.volume }

// GetImage returns the published state.
func (p *Publisher) GetImage() tail.Image {
	return tail.Image{View: p.index.GetView(), Reader: p.service.OpenReader(p.volume.Imports)}
}

// Reload reads the volume record and adopts its root. It repeats if that root is collected in between.
func (p *Publisher) Reload(ctx context.Context) error {
	var failedRoot block.Hash
	var failure error
	for {
		volume, err := p.service.config.Catalog.GetVolume(ctx, p.volume.ID)
		if err != nil || failure != nil && volume.Root == failedRoot {
			return cmp.Or(err, failure)
		}
		if failedRoot, failure = volume.Root, p.adoptVolume(ctx, volume); !pool.IsAbsent(failure) {
			return failure
		}
	}
}

// NewRootCheck returns a pool.GetOptions.AbsenceCheck that makes the get of a collected block fail
// once the root of volume is superseded, also while a holder is down.
func NewRootCheck(volumes *catalog.Catalog, volume catalog.Volume) func(context.Context) bool {
	return func(ctx context.Context) bool {
		latest, err := volumes.GetVolume(ctx, volume.ID)
		return errors.Is(err, catalog.ErrNotFound) || err == nil && latest.Root != volume.Root
	}
}

func (p *Publisher) adoptVolume(ctx context.Context, volume catalog.Volume) error {
	p.volume.ID = volume.ID
	if err := p.options.Check(volume); err != nil {
		return err
	}
	if p.index == nil || volume.Root != p.volume.Root || !slices.Equal(volume.Imports, p.volume.Imports) {
		options := pool.GetOptions{AbsenceCheck: NewRootCheck(p.service.config.Catalog, volume)}
		index, err := p.service.OpenIndex(ctx, volume.Root, MergeImports(volume.Imports, p.options.ExtraImports), options)
		if err != nil {
			return err
		}
		index.ClearGetOptions() // The index outlives volume.Root.
		if p.index != nil {
			p.index.Close()
		}
		if p.index = index; p.options.OnMergeReady != nil {
			index.StartMerging(p.options.OnMergeReady)
		}
	}
	p.volume = volume
	return nil
}

// MergeImports returns imports followed by the elements of added that it lacks.
func MergeImports(imports, added []id.Move) []id.Move {
	for _, move := range added {
		if !slices.Contains(imports, move) {
			imports = append(slices.Clip(imports), move)
		}
	}
	return imports
}

// Publish appends the unpublished writes of consecutive batches to the history, applies
// change, and drops the published log segments. If all that changes nothing, it makes no transaction.
func (p *Publisher) Publish(ctx context.Context, batches []*StoredBatch, change Change) error {
	if len(batches) == 0 && change.isEmpty() && !hasPublishedLog(p.volume) {
		return nil
	}
	return p.publishUntilAccepted(ctx, batches, change)
}

// PublishMerges is Publish for batches and the output of background merges.
func (p *Publisher) PublishMerges(ctx context.Context, batches []*StoredBatch) error {
	return p.publishUntilAccepted(ctx, batches, Change{})
}

// RunMerges merges and publishes until the index needs no merge or the pool is full. It is for publishers without OnMergeReady.
func (p *Publisher) RunMerges(ctx context.Context) error {
	for p.index.NeedsMerge() {
		if err := p.retryOnNewRoot(ctx, func(options pool.GetOptions) error {
			return p.index.Merge(ctx, blockstore.TailReserve, options)
		}); errors.Is(err, pool.ErrFull) {
			return nil // The rest of the reserve is for commands and trimming, which need no merge.
		} else if err != nil {
			return err
		}
		if err := p.PublishMerges(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

func (p *Publisher) publishUntilAccepted(ctx context.Context, batches []*StoredBatch, change Change) error {
	return p.retryOnNewRoot(ctx, func(options pool.GetOptions) error {
		change.Index.GetOptions = options
		for {
			if err := p.publishOnce(ctx, batches, change); !errors.Is(err, catalog.ErrBelowFloor) {
				return err
			}
			if err := p.renewBatches(ctx, batches, options); err != nil {
				return err
			}
		}
	})
}

// retryOnNewRoot repeats a failed operation if another node has published in the meantime.
// That shows as a conflict, as a collected page or block, or as freed log records.
// operation must use its argument for each get.
func (p *Publisher) retryOnNewRoot(ctx context.Context, operation func(pool.GetOptions) error) error {
	for {
		previous := p.volume // operation may adopt a newer root itself before it fails.
		err := operation(pool.GetOptions{AbsenceCheck: NewRootCheck(p.service.config.Catalog, previous)})
		if err == nil {
			return nil
		}
		if err := p.Reload(ctx); err != nil {
			return err
		}
		if hasSameRoot(previous, p.volume) {
			return err
		}
	}
}

func (p *Publisher) publishOnce(ctx context.Context, batches []*StoredBatch, change Change) error {
	entries, generation := collectEntries(batches, p.volume.PublishedSequence)
	// An expiry does not wait for a tail that a full pool refuses, so it is repeated for those writes.
	for _, expired := range p.volume.ExpiredTimes {
		count := sort.Search(len(entries), func(index int) bool { return entries[index].Time > expired.To })
		if count == 0 || entries[count-1].Time <= expired.From {
			continue
		}
		expiry := Change{Index: timeindex.Change{Expire: expired}, Options: []catalog.Option{catalog.RequestErasure(p.volume.ID)}}
		if err := p.publishEntries(ctx, entries[:count], generation, expiry); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return p.publishEntries(ctx, entries, generation, change)
}

func (p *Publisher) publishEntries(ctx context.Context, entries []timeindex.Entry, generation id.Generation, change Change) error {
	start := time.Now()
	change.Index.Entries = entries
	if change.Index.SizeBytes <= p.volume.SizeBytes {
		change.Index.SizeBytes = 0
	}
	change.Index.Expire = p.volume.JoinExpiredTimes(change.Index.Expire)
	indexChange := change.Index
	if indexChange.TrimBefore != 0 && !p.index.NeedsTrim(indexChange.TrimBefore) {
		indexChange.TrimBefore = 0
	}
	return p.service.updateIndex(ctx, p.index, indexChange, func(update *timeindex.Update) error {
		options := append(slices.Clip(change.Options), catalog.RequireFloorAtMost(min(generation, update.MinGeneration)))
		mutate := func(volume *catalog.Volume) error { return p.applyUpdate(volume, update, change) }
		updated, err := p.service.config.Catalog.UpdateVolume(ctx, p.volume, mutate, options...)
		if err != nil {
			return err
		}
		p.volume = updated
		p.service.entryCount.Add(float64(len(entries)))
		p.service.publishSeconds.Observe(time.Since(start).Seconds())
		return nil
	})
}

func (p *Publisher) applyUpdate(volume *catalog.Volume, update *timeindex.Update, change Change) error {
	if err := p.options.Check(*volume); err != nil {
		return err
	}
	// The record has update.Root already if the reply to this transaction was lost.
	if !hasSameRoot(*volume, p.volume) && volume.Root != update.Root {
		return catalog.ErrRootChanged
	}
	if entries := change.Index.Entries; len(entries) > 0 {
		last := entries[len(entries)-1]
		volume.PublishedSequence = max(volume.PublishedSequence, last.Sequence)
		volume.PublishedTime = max(volume.PublishedTime, last.Time)
	}
	if volume.Root != update.Root {
		adjustUsage(volume.Usage, update.Blocks)
	}
	volume.Root = update.Root
	volume.PublishedTime = max(volume.PublishedTime, change.Index.Time)
	volume.EarliestTime = max(volume.EarliestTime, update.EarliestTime, change.Index.TrimBefore)
	volume.UpdateExpiredTimes(change.Index.Expire)
	volume.SizeBytes = max(volume.SizeBytes, change.Index.SizeBytes)
	volume.ShrinkLostTail(change.findLastTimestamp)
	dropPublishedLog(volume)
	if p.options.Annotate != nil {
		p.options.Annotate(volume)
	}
	if change.Mutate == nil {
		return nil
	}
	return change.Mutate(volume)
}

// collectEntries returns the entries after published, and the lowest generation of their batches.
func collectEntries(batches []*StoredBatch, published id.Sequence) ([]timeindex.Entry, id.Generation) {
	var parts [][]timeindex.Entry
	generation := maxGeneration
	for _, stored := range batches {
		first := sort.Search(len(stored.entries), func(index int) bool { return stored.entries[index].Sequence > published })
		if first < len(stored.entries) {
			parts, generation = append(parts, stored.entries[first:]), min(generation, stored.generation)
		}
	}
	return slices.Concat(parts...), generation
}

func hasSameRoot(a, b catalog.Volume) bool {
	return a.Root == b.Root && a.PublishedSequence == b.PublishedSequence
}

// dropPublishedLog removes the published segments, and the GC hold with the last of them.
func dropPublishedLog(volume *catalog.Volume) {
	if writelog.DropPublishedSegments(volume); len(volume.Segments) == 0 {
		volume.GCHold = nil
	}
}

func hasPublishedLog(volume catalog.Volume) bool {
	remaining := volume
	dropPublishedLog(&remaining)
	return len(remaining.Segments) < len(volume.Segments) || remaining.GCHold != volume.GCHold
}
