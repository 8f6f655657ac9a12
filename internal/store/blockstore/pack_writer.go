package blockstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// maxWriteSize bounds each write. One write reaches the device before the next is submitted,
	// so a sync of the write log on the same disk queues behind at most this many bytes.
	maxWriteSize = 256 << 10
	// maxUnsharedWriteSize replaces it while the node has no commits.
	maxUnsharedWriteSize = 1536 << 10
	// minDirectWriteSize is the length from which the page cache costs more than another disk request.
	minDirectWriteSize = 64 << 10
)

// packWriter appends commit groups to one pack. Runs of whole pages use direct I/O, and a page
// that two groups share uses the page cache. No page is written both ways.
type packWriter struct {
	*pack
	set     *appenderSet
	version uint32
	// directWriteFile is nil if the file system has no direct I/O.
	directWriteFile vfs.File
	// usesAppend means that no write can give a truncated pack its expected size again.
	usesAppend bool
}

func newPackWriter(set *appenderSet, p *pack) *packWriter {
	w := &packWriter{pack: p, set: set, version: formatVersion}
	if p.file.Fd() == vfs.InvalidFd {
		return w
	}
	w.usesAppend = fileio.EnableAppend(p.file) == nil
	file, err := p.disk.fs.OpenReadWrite(p.getPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		w.directWriteFile, err = file, fileio.EnableDirectIO(file)
	}
	if err != nil {
		w.endDirectWrites()
	} else if w.usesAppend {
		_ = fileio.EnableAppend(file) // NFS refuses it with direct I/O.
	}
	return w
}

func (w *packWriter) endDirectWrites() {
	if w.directWriteFile != nil {
		_ = w.directWriteFile.Close() // Its writes are synced through w.file.
		w.directWriteFile = nil
	}
}

// selectWriteSize keeps a window of bulk writes whole. Its parts would delay the commits as much, and the next window longer. See journal/bulk-window.md.
func selectWriteSize(scheduler *scheduling.Scheduler) int {
	switch {
	case !scheduler.HasCommits():
		return maxUnsharedWriteSize
	case scheduler.HasBulkWrites():
		return scheduling.BulkWindowBytes
	}
	return maxWriteSize
}

// writeGroup writes and syncs the records of group, which have size bytes.
func (w *packWriter) writeGroup(group []*appendRequest, size uint64) error {
	writeSize := selectWriteSize(w.set.config.Scheduler)
	memory := fileio.GetDirectBuffer(fileio.Alignment + fileHeaderSize + min(int(size), writeSize+recordHeaderSize+maxPayloadSize))
	defer memory.Release()
	// An address in pending has the alignment of its offset in the pack.
	startOffset := w.size.Load()
	pending := memory.Bytes[startOffset%fileio.Alignment:][:0]
	if startOffset == 0 {
		pending = appendFileHeader(pending, *w.set.disks.label.Load(), w.version)
	}
	for _, request := range group {
		var parts [][]byte
		start := location{pack: w.id, offset: w.size.Load() + uint32(len(pending))}
		parts, request.locations = layoutRecords(request.records, start, w.salt, w.version == formatVersion)
		for index, part := range parts {
			scheduling.YieldCorePeriodically(index)
			pending = append(pending, part...)
			length := writeSize - int(w.size.Load()%fileio.Alignment)
			if len(pending) <= length {
				continue
			}
			if err := w.writeChunk(pending[:length]); err != nil {
				return err
			}
			pending = memory.Bytes[:copy(memory.Bytes, pending[length:])]
		}
	}
	if err := w.writeBytes(pending); err != nil || defect.IsEnabled(defect.SkipPackSync) {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	if err := w.checkAppendedSize(); err != nil {
		w.set.fail(err)
		return err
	}
	// Most blocks are not read for hours, and caching them would evict the pages of other programs.
	if start, end := startOffset&^(maxGroupSize-1), w.size.Load()&^(maxGroupSize-1); end > start {
		fileio.EvictRange(w.file, int64(start), int64(end-start))
	}
	return nil
}

// checkAppendedSize returns an error if another program has changed the size of the pack, so that records are not at their offsets.
func (w *packWriter) checkAppendedSize() error {
	if !w.usesAppend {
		return nil
	}
	if status, err := w.file.Stat(); err == nil && status.Size() != int64(w.size.Load()) {
		return fmt.Errorf("%w: %s has size %d, expected %d", fileio.ErrFileLost, w.getPath(), status.Size(), w.size.Load())
	}
	return nil
}

// writeChunk returns once data has reached the device.
func (w *packWriter) writeChunk(data []byte) error {
	err := w.writeBytes(data)
	if err == nil && w.directWriteFile == nil {
		_, err = w.file.SyncTo(int64(w.size.Load()))
	}
	return err
}

func (w *packWriter) writeBytes(data []byte) error {
	headLength := int(-w.size.Load() % fileio.Alignment)
	directLength := (len(data) - headLength) &^ (fileio.Alignment - 1)
	if w.directWriteFile == nil || directLength < minDirectWriteSize {
		return w.appendBytes(w.file, data)
	}
	startOffset := w.size.Load()
	if err := w.appendBytes(w.file, data[:headLength]); err != nil {
		return err
	}
	err := w.appendBytes(w.directWriteFile, data[headLength:][:directLength])
	if errors.Is(err, unix.EINVAL) { // The file system requires another alignment.
		w.endDirectWrites()
	} else if err != nil {
		return err
	}
	return w.appendBytes(w.file, data[w.size.Load()-startOffset:])
}

func (w *packWriter) appendBytes(file vfs.File, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if err := w.checkFile(); err != nil {
		w.set.fail(err)
		return err
	}
	written, err := file.WriteAt(data, int64(w.size.Load()))
	w.size.Add(uint32(written))
	w.set.packs.totalBytes.Add(int64(written))
	w.set.metrics.writtenBytes.Add(float64(written))
	return err
}
