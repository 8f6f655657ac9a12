package main

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	syntheticContentCount = 1 << 16

	entriesPerPublish = 1 << 18
	// entriesPerSweep bounds the timeline and the replaced pages that are held in memory.
	entriesPerSweep = 1 << 24
	blocksPerPut    = 8192
	putConcurrency  = 4
)

// getSyntheticNumber selects the content of a run by Fibonacci hashing, so that the map has no period.
func (o options) getSyntheticNumber(index block.Index) uint64 {
	if o.syntheticRunLength == 0 {
		return uint64(index)
	}
	number, _ := bits.Mul64(uint64(index)/o.syntheticRunLength*0x9e3779b97f4a7c15, syntheticContentCount)
	return number
}

// memoryBlocks holds the pages of the map while it is built.
type memoryBlocks struct {
	mutex   sync.RWMutex
	encoded map[block.Hash]block.Encoded
}

func (m *memoryBlocks) Put(_ context.Context, blocks []block.Block, _ pool.PutOptions) (id.Generation, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, added := range blocks {
		m.encoded[added.Hash] = slices.Clone(added.Encoded)
	}
	return 0, nil
}

func (m *memoryBlocks) GetMany(_ context.Context, hashes []block.Hash, _ pool.GetOptions, deliver func(int, []byte)) (err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	var content []byte
	for index, hash := range hashes {
		if content, err = m.encoded[hash].AppendContent(content[:0]); err != nil {
			return err
		}
		deliver(index, content)
	}
	return nil
}

// appendEntries maps the blocks from first to end, and returns a root without history. It drops all other pages.
func (m *memoryBlocks) appendEntries(ctx context.Context, o options, root block.Hash, getHash func(number uint64) block.Hash, first, end block.Index) (block.Hash, error) {
	store := timeindex.NewStore(timeindex.Config{})
	index, indexErr := store.Open(ctx, m, root)
	clone, cloneErr := store.Open(ctx, m, block.Hash{})
	if err := errors.Join(indexErr, cloneErr); err != nil {
		return root, err
	}
	for entries := make([]timeindex.Entry, 0, entriesPerPublish); first < end; {
		entries = entries[:min(end-first, entriesPerPublish)]
		var hashing sync.WaitGroup
		for part := range slices.Chunk(entries, blocksPerPut) {
			partStart := first
			hashing.Go(func() {
				for position := range part {
					index := partStart + block.Index(position)
					part[position] = timeindex.Entry{Block: index, Hash: getHash(o.getSyntheticNumber(index))}
				}
			})
			first += block.Index(len(part))
		}
		hashing.Wait()
		update, err := index.Prepare(ctx, timeindex.Change{Entries: entries, SizeBytes: o.sizeBytes})
		if err != nil {
			return root, err
		}
		index.Commit(update)
		if err := index.Merge(ctx, blockstore.NoReserve, pool.GetOptions{}); err != nil {
			return root, err
		}
		if update, err = index.Prepare(ctx, timeindex.Change{}); err != nil {
			return root, err
		}
		index.Commit(update)
	}
	update, err := clone.Prepare(ctx, timeindex.Change{RestoreTo: index.GetView()})
	if err != nil {
		return root, err
	}
	kept := make(map[block.Hash]block.Encoded, len(m.encoded))
	err = store.NewWalker(m, func(page block.Hash) { kept[page] = m.encoded[page] }, nil).WalkLive(ctx, update.Root)
	m.encoded = kept
	return update.Root, err
}

func newSyntheticBlock(name string, number uint64) block.Block {
	content := make([]byte, block.Size)
	generateBlock(content, name, number)
	return block.New(content)
}

func putBlocks(ctx context.Context, writer *pool.Client, first, end uint64, getBlock func(number uint64) block.Block) error {
	return runConcurrently((end-first+blocksPerPut-1)/blocksPerPut, putConcurrency, func(batchIndex uint64) error {
		var blocks []block.Block
		for number := first + batchIndex*blocksPerPut; number < end && len(blocks) < blocksPerPut; number++ {
			blocks = append(blocks, getBlock(number))
		}
		_, err := writer.Put(ctx, blocks, pool.PutOptions{})
		return err
	})
}

// fillSyntheticVolume puts part o.fillPart of the data of a volume in which every block is allocated.
// Part 0 first creates the volume, whose map keeps a collection from deleting the data.
func fillSyntheticVolume(ctx context.Context, o options, name string) error {
	return runAsMember(ctx, o, func(ctx context.Context, metadata *catalog.Catalog, writer *pool.Client) error {
		if o.fillPart == 0 {
			if err := createSyntheticVolume(ctx, o, name, metadata, writer); err != nil {
				return err
			}
		}
		if err := retry.UntilSuccess(ctx, func() error {
			_, err := metadata.GetVolumeByName(ctx, name)
			return err
		}); err != nil {
			return err
		}
		contentCount := uint64(syntheticContentCount)
		if o.syntheticRunLength == 0 {
			contentCount = o.sizeBytes / block.Size
		}
		return putBlocks(ctx, writer, contentCount*o.fillPart/o.fillPartCount, contentCount*(o.fillPart+1)/o.fillPartCount, func(number uint64) block.Block {
			return newSyntheticBlock(name, number)
		})
	})
}

func createSyntheticVolume(ctx context.Context, o options, name string, metadata *catalog.Catalog, writer *pool.Client) error {
	root, pages, buildErr := buildSyntheticMap(ctx, o, name)
	state, stateErr := metadata.GetGCState(ctx)
	if err := errors.Join(buildErr, stateErr); err != nil {
		return err
	}
	if err := putBlocks(ctx, writer, 0, uint64(len(pages)), func(number uint64) block.Block { return pages[number] }); err != nil {
		return err
	}
	now := clock.FromTime(time.Now())
	_, err := metadata.CreateVolume(ctx, catalog.Volume{
		Name: name, SizeBytes: o.sizeBytes, Retention: volume.DefaultRetention, Root: root, CreatedAt: now, EarliestTime: now, PublishedTime: now,
	}, catalog.RequireFloorAtMost(state.Generation))
	return err
}

// buildSyntheticMap uses the real index code.
func buildSyntheticMap(ctx context.Context, o options, name string) (root block.Hash, pages []block.Block, err error) {
	repeatedHashes := make([]block.Hash, syntheticContentCount)
	for number := range repeatedHashes {
		repeatedHashes[number] = newSyntheticBlock(name, uint64(number)).Hash
	}
	getHash := func(number uint64) block.Hash {
		if number < syntheticContentCount {
			return repeatedHashes[number]
		}
		var content [block.Size]byte
		generateBlock(content[:], name, number)
		return block.ComputeHash(content[:])
	}
	memory := &memoryBlocks{encoded: map[block.Hash]block.Encoded{}}
	for first, end := block.Index(0), block.Offset(o.sizeBytes).Index(); first < end; first += entriesPerSweep {
		if root, err = memory.appendEntries(ctx, o, root, getHash, first, min(first+entriesPerSweep, end)); err != nil {
			return root, nil, fmt.Errorf("build the map: %w", err)
		}
	}
	for hash, encoded := range memory.encoded {
		pages = append(pages, block.Block{Hash: hash, Encoded: encoded})
	}
	return root, pages, nil
}
