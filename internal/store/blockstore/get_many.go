package blockstore

import (
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	rawPayloadSize = block.EncodingOverhead + block.Size
	// maxReadCount bounds the blocks that a waiting caller has in memory.
	maxReadCount = 128
	// MaxInlineBlockCount is the number of blocks above which a get is worth the wake-up of another
	// thread, because one thread handles all disk completions, and one the requests of a connection.
	MaxInlineBlockCount = 32
)

// StartGetMany calls done with the encoding of each block, or with nil if there is no copy. The caller verifies hashes, and calls Verify after a mismatch.
// With an error, done may still get the encodings that were read, and nil then proves no absence.
// The encodings are valid only during done, which must not block. hashes is retained until then.
// Neighboring records are read together, and all reads overlap. The call can block on a stalled disk.
func (s *Store) StartGetMany(hashes []block.Hash, done func([]block.Encoded, error)) {
	e, err := s.acquireEngine()
	if err != nil {
		done(nil, err)
		return
	}
	e.metrics.gets.Add(float64(len(hashes)))
	endLookup := e.index.disk.trackOperation()
	e.index.table.StartGetMany(hashes, func(stored []hashindex.Entry, err error) {
		endLookup()
		if err != nil {
			defer e.release()
			done(nil, e.index.checkIndexError(err))
			return
		}
		entries := e.index.decodeEntries(stored)
		reads := e.reader.planReads(entries)
		endReads := reads.trackDisks()
		fileio.StartReads(reads.ranges, fileio.CacheRepeated, func(buffer fileio.DirectBuffer) {
			endReads()
			scratch := reads.allocateScratch()
			finish := func(payloads []block.Encoded, err error) {
				e.release()
				done(payloads, err)
				buffer.Release()
				scratch.Release()
			}
			if len(entries) > MaxInlineBlockCount {
				go e.reader.finishGet(reads, scratch.Bytes, finish)
			} else {
				e.reader.finishGet(reads, scratch.Bytes, finish)
			}
		})
	})
}

// finishGet repeats each failed read with readBlock, which handles a relocated record, a corrupt one and a failed disk.
func (r *copyReader) finishGet(reads recordReads, scratch []byte, done func([]block.Encoded, error)) {
	payloads := reads.extractPayloads(scratch)
	var failed []int
	for i := range payloads {
		if payloads[i] == nil && r.packs.isPresent(&reads.entries[i]) {
			failed = append(failed, i)
		}
	}
	if len(failed) > 0 {
		go func() { done(payloads, r.rereadPayloads(reads.entries, failed, payloads)) }()
	} else {
		done(payloads, r.rereadPayloads(reads.entries, nil, payloads))
	}
}

// rereadPayloads returns nil only if each payload that stays nil is known to be absent.
func (r *copyReader) rereadPayloads(entries []indexEntry, indexes []int, payloads []block.Encoded) error {
	for _, i := range indexes {
		err := r.readBlock(entries[i].Hash, func(payload block.Encoded) error {
			payloads[i] = slices.Clone(payload)
			return nil
		})
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	if slices.ContainsFunc(payloads, func(payload block.Encoded) bool { return payload == nil }) {
		return r.packs.checkAbsence()
	}
	return nil
}

// visitPayloads reads entries together and visits each, in order. A payload is nil if the
// entry is absent or its read failed, and is valid only during that call.
func (r *copyReader) visitPayloads(entries []indexEntry, visit func(index int, payload block.Encoded) error) error {
	reads := r.planReads(entries)
	endReads := reads.trackDisks()
	defer fileio.ReadAll(reads.ranges, fileio.CacheRepeated).Release()
	endReads()
	scratch := reads.allocateScratch()
	defer scratch.Release()
	for index, payload := range reads.extractPayloads(scratch.Bytes) {
		if err := visit(index, payload); err != nil {
			return err
		}
	}
	return nil
}

// recordReads has one element of sources and of ranges for each of entries whose pack is open.
type recordReads struct {
	entries []indexEntry
	sources []recordSource
	ranges  []fileio.Read
}

type recordSource struct {
	pack       *pack
	entryIndex int
}

func (r *copyReader) planReads(entries []indexEntry) recordReads {
	reads := recordReads{entries: entries}
	for i := range entries {
		entry := &entries[i]
		if !r.packs.isPresent(entry) {
			continue
		}
		if p, offset := r.packs.getPack(entry.location.pack), entry.location.offset; p != nil {
			reads.sources = append(reads.sources, recordSource{p, i})
			reads.ranges = append(reads.ranges, fileio.Read{Reader: p.reader, Offset: int64(offset), Length: int(entry.getRecordEnd() - offset)})
		}
	}
	return reads
}

// trackDisks is disk.trackOperation for each disk that the reads use.
func (r recordReads) trackDisks() (endReads func()) {
	var disks []*disk
	var endOperations []func()
	for _, source := range r.sources {
		if d := source.pack.disk; !slices.Contains(disks, d) {
			disks, endOperations = append(disks, d), append(endOperations, d.trackOperation())
		}
	}
	return func() {
		for _, endOperation := range endOperations {
			endOperation()
		}
	}
}

func (r recordReads) allocateScratch() *bufferpool.Buffer {
	return bufferpool.Get(len(r.ranges) * rawPayloadSize)
}

// extractPayloads returns the payload of each entry, or nil if no intact one was read.
func (r recordReads) extractPayloads(scratch []byte) []block.Encoded {
	payloads := make([]block.Encoded, len(r.entries))
	for i, source := range r.sources {
		if r.ranges[i].Err == nil {
			payloads[source.entryIndex] = source.pack.extractPayload(&r.entries[source.entryIndex], r.ranges[i].Bytes, scratch[i*rawPayloadSize:])
		}
	}
	return payloads
}
