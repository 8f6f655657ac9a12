package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
)

// slotAlignment is the granularity of space in a pageFile, in bytes.
const slotAlignment = 256

// pageFile is a one-copy block pool in one unsynced file, with GC stamps and marks.
type pageFile struct {
	file       *os.File
	generation atomic.Uint32
	// putBytes counts uncompressed bytes, as does the result of sweepPages.
	putBytes atomic.Int64
	shards   [256]pageShard

	spaceMutex sync.Mutex
	sizeBytes  int64
	freeSlots  map[int64][]int64 // Offsets by slot size.
}

type pageShard struct {
	mutex sync.Mutex
	slots map[block.Hash]slot
}

type slot struct {
	offset                int64
	length, contentLength uint32
	stamp                 uint32
	isMarked, hasSurvived bool
}

func newPageFile(directory string) (*pageFile, error) {
	file, err := os.CreateTemp(directory, "indexscale-")
	if err != nil {
		return nil, err
	}
	p := &pageFile{file: file, freeSlots: map[int64][]int64{}}
	for i := range p.shards {
		p.shards[i].slots = map[block.Hash]slot{}
	}
	return p, os.Remove(file.Name()) // The space is returned however the process ends.
}

func (s slot) getSize() int64 {
	return (int64(s.length) + slotAlignment - 1) / slotAlignment * slotAlignment
}

func (p *pageFile) allocateSlot(size int64) int64 {
	p.spaceMutex.Lock()
	defer p.spaceMutex.Unlock()
	if free := p.freeSlots[size]; len(free) > 0 {
		p.freeSlots[size] = free[:len(free)-1]
		return free[len(free)-1]
	}
	p.sizeBytes += size
	return p.sizeBytes - size
}

func (p *pageFile) releaseSlot(s slot) {
	p.spaceMutex.Lock()
	defer p.spaceMutex.Unlock()
	p.freeSlots[s.getSize()] = append(p.freeSlots[s.getSize()], s.offset)
}

func (p *pageFile) getSizeBytes() int64 {
	p.spaceMutex.Lock()
	defer p.spaceMutex.Unlock()
	return p.sizeBytes
}

// Put implements timeindex.Blocks.
func (p *pageFile) Put(ctx context.Context, blocks []block.Block, _ pool.PutOptions) (id.Generation, error) {
	generation := p.generation.Load()
	for _, page := range blocks {
		if err := p.putPage(page, generation); err != nil {
			return 0, err
		}
	}
	return id.Generation(generation), ctx.Err()
}

func (p *pageFile) putPage(page block.Block, generation uint32) error {
	contentLength, err := page.Encoded.ContentLength()
	if err != nil {
		return err
	}
	p.putBytes.Add(int64(contentLength))
	shard := &p.shards[page.Hash[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	s, exists := shard.slots[page.Hash]
	if !exists {
		s = slot{length: uint32(len(page.Encoded)), contentLength: uint32(contentLength)}
		s.offset = p.allocateSlot(s.getSize())
		_, err = p.file.WriteAt(page.Encoded, s.offset)
	}
	s.stamp = max(s.stamp, generation)
	shard.slots[page.Hash] = s
	return err
}

// GetMany implements timeindex.Reader. It reads serially, and verifies each page as the pool does.
func (p *pageFile) GetMany(ctx context.Context, hashes []block.Hash, _ pool.GetOptions, deliver func(int, []byte)) error {
	var content []byte
	for i, hash := range hashes {
		encoded, err := p.readPage(hash)
		if err != nil {
			return err
		}
		if content, err = (block.Block{Hash: hash, Encoded: encoded}).AppendVerifiedContent(content[:0]); err != nil {
			return err
		}
		deliver(i, content)
	}
	return ctx.Err()
}

func (p *pageFile) readPage(hash block.Hash) (block.Encoded, error) {
	shard := &p.shards[hash[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	s, exists := shard.slots[hash]
	if !exists {
		return nil, fmt.Errorf("%w: %s", pool.ErrNotFound, hash)
	}
	encoded := make([]byte, s.length)
	_, err := p.file.ReadAt(encoded, s.offset)
	return encoded, err
}

// markPage returns whether the page exists.
func (p *pageFile) markPage(hash block.Hash) bool {
	shard := &p.shards[hash[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	s, exists := shard.slots[hash]
	if exists {
		s.isMarked = true
		shard.slots[hash] = s
	}
	return exists
}

// sweepPages deletes the unmarked pages stamped below generation and clears the
// marks. It returns the size of the pages that were marked for the first time.
func (p *pageFile) sweepPages(generation uint32) (survivorBytes int64) {
	for i := range p.shards {
		shard := &p.shards[i]
		shard.mutex.Lock()
		for hash, s := range shard.slots {
			if s.isMarked {
				if !s.hasSurvived {
					survivorBytes += int64(s.contentLength)
				}
				s.isMarked, s.hasSurvived = false, true
				shard.slots[hash] = s
			} else if s.stamp < generation {
				delete(shard.slots, hash)
				p.releaseSlot(s)
			}
		}
		shard.mutex.Unlock()
	}
	return survivorBytes
}
