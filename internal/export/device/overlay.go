package device

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// An overlay file is a sequence of records: a little-endian block index, then that block.
const (
	overlayHeaderSize = 8
	overlayRecordSize = overlayHeaderSize + block.Size
)

// overlay is a Backend that keeps the blocks written to it in a file, and reads the others from a read-only one.
type overlay struct {
	blockio.Backend
	file *os.File
	// ctx limits the reads that complete a partly written block. It is nil in a read-only overlay.
	ctx context.Context
	// maxFileBytes is zero in a read-only overlay.
	maxFileBytes int64

	mutex sync.RWMutex
	// positions has the file offset of each written block.
	positions map[block.Index]int64
	// firstError is the first failure of a request, which the kernel need not report.
	firstError error
}

// createOverlay returns an empty, writable overlay. It takes at most half of the free space, which is usually memory.
func createOverlay(ctx context.Context, path string, base blockio.Backend) (*overlay, error) {
	var usage unix.Statfs_t
	if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), unix.Statfs(filepath.Dir(path), &usage)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return &overlay{
		Backend: base, file: file, ctx: ctx, maxFileBytes: max(1, int64(usage.Bavail)*usage.Bsize/2), positions: map[block.Index]int64{},
	}, nil
}

// openOverlay returns a read-only overlay of a complete file.
func openOverlay(path string, base blockio.Backend) (*overlay, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	o := &overlay{Backend: base, file: file, positions: map[block.Index]int64{}}
	var header [overlayHeaderSize]byte
	for offset := int64(0); ; offset += overlayRecordSize {
		if _, err := file.ReadAt(header[:], offset); errors.Is(err, io.EOF) {
			return o, nil
		} else if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		o.positions[block.Index(binary.LittleEndian.Uint64(header[:]))] = offset + overlayHeaderSize
	}
}

// close also returns the first failure of a request.
func (o *overlay) close() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return errors.Join(o.firstError, o.file.Close())
}

func (o *overlay) recordResult(err error) error {
	if err != nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.firstError = cmp.Or(o.firstError, err)
	}
	return err
}

// visitBlockParts calls visit for the part of a range in each block, until it fails.
func visitBlockParts(offset block.Offset, length uint64, visit func(offset block.Offset, length uint64) error) error {
	for end := offset + block.Offset(length); offset < end; offset = (offset.Index() + 1).Offset() {
		if err := visit(offset, uint64(min(end, (offset.Index()+1).Offset())-offset)); err != nil {
			return err
		}
	}
	return nil
}

// IsReadOnly implements blockio.Backend.
func (o *overlay) IsReadOnly() bool { return o.maxFileBytes == 0 }

// ReserveWrite reserves nothing, because the kernel sends one payload at a time and no write waits.
func (o *overlay) ReserveWrite(*scheduling.Client, int) (release func(), err error) {
	return func() {}, nil
}

// StartWrite implements blockio.Backend.
func (o *overlay) StartWrite(_ *scheduling.Client, start block.Offset, data []byte, done func(error)) {
	done(o.recordResult(visitBlockParts(start, uint64(len(data)), func(offset block.Offset, length uint64) error {
		return o.writeInBlock(offset, data[offset-start:][:length])
	})))
}

// StartZero implements blockio.Backend.
func (o *overlay) StartZero(_ *scheduling.Client, start block.Offset, length uint64, done func(error)) {
	zeros := make([]byte, block.Size)
	done(o.recordResult(visitBlockParts(start, length, func(offset block.Offset, length uint64) error {
		return o.writeInBlock(offset, zeros[:length])
	})))
}

func (o *overlay) writeInBlock(offset block.Offset, data []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index := offset.Index()
	if position, isWritten := o.positions[index]; isWritten {
		_, err := o.file.WriteAt(data, position+int64(offset%block.Size))
		return err
	}
	fileBytes := int64(len(o.positions)) * overlayRecordSize
	if fileBytes+overlayRecordSize > o.maxFileBytes {
		return fmt.Errorf("%s would exceed %d bytes, half of the free space: %w", o.file.Name(), o.maxFileBytes, unix.ENOSPC)
	}
	record := make([]byte, overlayRecordSize)
	binary.LittleEndian.PutUint64(record, uint64(index))
	if len(data) < block.Size {
		if err := blockio.Read(o.ctx, o.Backend, index.Offset(), record[overlayHeaderSize:]); err != nil {
			return err
		}
	}
	copy(record[overlayHeaderSize+offset%block.Size:], data)
	if _, err := o.file.WriteAt(record, fileBytes); err != nil {
		return err
	}
	o.positions[index] = fileBytes + overlayHeaderSize
	return nil
}

// StartRead implements blockio.Backend.
func (o *overlay) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	o.Backend.StartRead(ctx, offset, buffer, func(err error) {
		go func() { done(o.finishRead(ctx, offset, buffer, err)) }()
	})
}

// finishRead follows the read of the backend, whose result is err.
func (o *overlay) finishRead(ctx context.Context, offset block.Offset, buffer []byte, err error) error {
	if err == nil {
		err = o.readWrittenBlocks(offset, buffer)
	}
	if ctx.Err() != nil { // The device is gone, and a probe by udev may still have been reading.
		return err
	}
	return o.recordResult(err)
}

func (o *overlay) readWrittenBlocks(start block.Offset, buffer []byte) error {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return visitBlockParts(start, uint64(len(buffer)), func(offset block.Offset, length uint64) (err error) {
		if position, isWritten := o.positions[offset.Index()]; isWritten {
			_, err = o.file.ReadAt(buffer[offset-start:][:length], position+int64(offset%block.Size))
		}
		return err
	})
}

// ListExtents reports the whole range as allocated.
func (o *overlay) ListExtents(_ context.Context, _ block.Offset, length uint64, visit func(length uint64, allocated bool) bool) error {
	visit(length, true)
	return nil
}
