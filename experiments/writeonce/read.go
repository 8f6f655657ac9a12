package main

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// volumeRead is a read by offset. The writer is a member of all its segments, so it normally needs no message.
type volumeRead struct {
	node   *node
	view   *timeindex.View
	first  block.Index
	buffer []byte
	// locations starts with the entries of the tail. hashes are those of view.
	locations []hashindex.Entry
	hashes    []block.Hash
}

func (v *volume) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	if err := checkAlignment(offset, len(buffer)); err != nil {
		done(err)
		return
	}
	v.newRead(offset, buffer).startLocalRead(func(isComplete bool) {
		if isComplete {
			done(nil)
			return
		}
		go func() {
			err := v.newRead(offset, buffer).readFromAnyNode(ctx)
			if err != nil { // A collection may have moved a block.
				err = v.newRead(offset, buffer).readFromAnyNode(ctx)
			}
			done(err)
		}()
	})
}

func (v *volume) newRead(offset block.Offset, buffer []byte) *volumeRead {
	count := len(buffer) / block.Size
	r := &volumeRead{node: v.node, first: offset.Index(), buffer: buffer, locations: make([]hashindex.Entry, count), hashes: make([]block.Hash, count)}
	v.mutex.Lock()
	r.view = v.index.GetView()
	for position := range count {
		r.locations[position] = v.tail[r.first+block.Index(position)]
	}
	v.mutex.Unlock()
	return r
}

func (r *volumeRead) startLocalRead(done func(isComplete bool)) {
	isCached := r.view.TryLookup(r.first, r.hashes)
	if !isCached {
		done(false)
		return
	}
	var positions []int
	var keys []block.Hash
	for position, hash := range r.hashes {
		if !r.locations[position].Exists() && !hash.IsZero() {
			positions, keys = append(positions, position), append(keys, computeDirectoryKey(hash, r.node.self))
		}
	}
	r.node.directory.startLookup(keys, func(found []hashindex.Entry, err error) {
		if err != nil || slices.ContainsFunc(found, func(location hashindex.Entry) bool { return !location.Exists() }) {
			done(false)
			return
		}
		for index, position := range positions {
			r.locations[position] = found[index]
		}
		r.node.segments.startReads(r.locations, func(reads []fileio.Read) { done(r.decodeBlocks(reads) == nil) })
	})
}

func (r *volumeRead) decodeBlocks(reads []fileio.Read) error {
	for position, read := range reads {
		destination := r.buffer[position*block.Size:][:block.Size:block.Size]
		if read.Length == 0 {
			clear(destination)
			continue
		}
		content, err := block.Block{Hash: r.locations[position].Hash, Encoded: read.Bytes}.AppendVerifiedContent(destination[:0])
		if err := errors.Join(read.Err, err); err != nil {
			return err
		}
		copy(destination, content)
	}
	return nil
}

func (r *volumeRead) readFromAnyNode(ctx context.Context) error {
	err := r.view.Lookup(ctx, r.first, r.hashes)
	clear(r.buffer)
	for position := 0; position < len(r.hashes) && err == nil; position++ {
		var content []byte
		if r.locations[position].Exists() {
			content, err = r.node.readBlock(ctx, r.locations[position])
		} else if !r.hashes[position].IsZero() {
			content, err = r.node.getBlock(ctx, r.hashes[position])
		}
		copy(r.buffer[position*block.Size:], content)
	}
	return err
}
