package hashindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// writeSize bounds the bytes of a segment that are queued at the device, ahead of a sync of the write log.
const writeSize = 128 << 10

// segmentWriter writes one segment file.
type segmentWriter struct {
	descriptor             segmentDescriptor
	file                   vfs.File
	yield                  func() error
	current                page
	pages, filters, fences *bufferpool.Buffer
	writtenBytes           int64
}

// writeSegment moves entries from source, which must not be at its end, to a new
// durable file. After Config.SegmentEntryCount entries it stops at the next prefix.
func (x *Index) writeSegment(source *mergeIterator, yield func() error) (*segment, error) {
	w := &segmentWriter{
		descriptor: segmentDescriptor{ID: rand.Uint64()}, yield: yield,
		pages: bufferpool.Get(0), filters: bufferpool.Get(0), fences: bufferpool.Get(0),
	}
	defer w.pages.Release()
	defer w.filters.Release()
	defer w.fences.Release()
	var err error
	if w.file, err = x.config.createSegmentFile(w.descriptor.getName()); err != nil {
		return nil, err
	}
	if err = w.copyEntries(source, x.config.SegmentEntryCount); err == nil {
		err = w.finishFile()
	}
	x.writtenBytes.Add(uint64(w.writtenBytes))
	written := &segment{segmentDescriptor: w.descriptor}
	if err = errors.Join(err, w.file.Close()); err == nil {
		err = written.open(x.config)
	}
	if err != nil {
		return nil, errors.Join(err, x.discardSegments(written))
	}
	return written, nil
}

// discardSegments removes segments that no version has contained.
func (x *Index) discardSegments(segments ...*segment) (err error) {
	for _, s := range segments {
		s.close()
		err = errors.Join(err, x.config.removeSegmentFile(s.getName()))
	}
	return err
}

func (w *segmentWriter) copyEntries(source *mergeIterator, limit uint32) error {
	d := &w.descriptor
	d.Bounds.First = getPrefix(&source.entry.Hash)
	for source.isValid {
		prefix := getPrefix(&source.entry.Hash)
		if d.EntryCount >= limit && prefix != d.Bounds.Last {
			break
		}
		if w.current.getCount() == entriesPerPage {
			if w.finishPage(); len(w.pages.Bytes) >= writeSize {
				if err := w.writeBuffer(w.pages); err != nil {
					return err
				}
			}
		}
		w.current.appendEntry(&source.entry)
		d.EntryCount, d.Bounds.Last = d.EntryCount+1, prefix
		if err := source.advance(); err != nil {
			return err
		}
	}
	return nil
}

func (w *segmentWriter) finishPage() {
	w.current.writeChecksum(w.descriptor.getChecksumSeed(w.descriptor.getPageCount() - 1))
	filter := buildFilter(&w.current)
	var fence [fenceSize]byte
	binary.LittleEndian.PutUint64(fence[:], w.descriptor.Bounds.Last)
	w.pages.Append(w.current[:])
	w.filters.Append(filter[:])
	w.fences.Append(fence[:])
	w.current = page{}
}

func (w *segmentWriter) finishFile() error {
	w.finishPage()
	w.descriptor.DirectoryChecksum = crc32.Update(crc32.Checksum(w.filters.Bytes, castagnoli), castagnoli, w.fences.Bytes)
	for _, buffer := range []*bufferpool.Buffer{w.pages, w.filters, w.fences} {
		if err := w.writeBuffer(buffer); err != nil {
			return err
		}
	}
	return w.file.SyncData()
}

// writeBuffer empties buffer.
func (w *segmentWriter) writeBuffer(buffer *bufferpool.Buffer) error {
	for chunk := range slices.Chunk(buffer.Bytes, writeSize) {
		if _, err := w.file.Write(chunk); err != nil {
			return err
		}
		w.writtenBytes += int64(len(chunk))
		if _, err := w.file.SyncTo(w.writtenBytes); err != nil {
			return err
		}
		if err := w.yield(); err != nil {
			return err
		}
	}
	buffer.Bytes = buffer.Bytes[:0]
	return nil
}
