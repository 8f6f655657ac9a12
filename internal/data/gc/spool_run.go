package gc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A frame is frameSize bytes of encoded marks, or fewer at the end, and the CRC-32 of all marks so far.
	frameSize = 64 << 10
	// spoolWritebackSize bounds the dirty pages of a run, which would delay the syncs of the write log.
	spoolWritebackSize = 256 << 10
)

// spoolRun is a temporary file of sorted marks. Only the process that wrote it reads it.
type spoolRun struct {
	path  string
	level int
	// encodedSize excludes the checksums. It keeps a truncated file from passing for a shorter run.
	encodedSize int64
}

func (r *spoolRun) writeFile(fs vfs.FS, cursor *markCursor, yield func()) error {
	if err := fs.MkdirAll(fs.PathDir(r.path), 0o700); err != nil {
		return err
	}
	file, err := fs.Create(r.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: spoolWritebackSize, NoSyncOnClose: true})
	var encoder markEncoder
	var frame []byte
	var checksum uint32
	for err == nil && (!cursor.isDone || len(encoder.encoded) > 0) {
		for ; !cursor.isDone && len(encoder.encoded) < frameSize; cursor.advance() {
			cursor.head.yieldSometimes(yield)
			encoder.addMark(cursor.head)
		}
		size := min(frameSize, len(encoder.encoded))
		checksum = crc32.Update(checksum, crc32.IEEETable, encoder.encoded[:size])
		frame = binary.LittleEndian.AppendUint32(append(frame[:0], encoder.encoded[:size]...), checksum)
		encoder.encoded = append(encoder.encoded[:0], encoder.encoded[size:]...)
		r.encodedSize += int64(size)
		_, err = file.Write(frame)
	}
	return errors.Join(err, cursor.err, file.Close())
}

func (r *spoolRun) decodeFile(file io.Reader) markSource {
	return decodeMarks(&frameReader{path: r.path, file: file, remainingSize: r.encodedSize, frame: make([]byte, min(r.encodedSize, frameSize)+crc32.Size)})
}

// frameReader returns no byte before it has verified the byte's frame.
type frameReader struct {
	path          string
	file          io.Reader
	remainingSize int64
	checksum      uint32
	frame, unread []byte
}

func (r *frameReader) ReadByte() (byte, error) {
	if len(r.unread) == 0 {
		if err := r.readFrame(); err != nil {
			return 0, err
		}
	}
	next := r.unread[0]
	r.unread = r.unread[1:]
	return next, nil
}

func (r *frameReader) readFrame() error {
	if r.remainingSize == 0 {
		return io.EOF
	}
	size := min(r.remainingSize, frameSize)
	if _, err := io.ReadFull(r.file, r.frame[:size+crc32.Size]); errors.Is(err, io.EOF) {
		return fmt.Errorf("read marks: %s is truncated", r.path)
	} else if err != nil {
		return fmt.Errorf("read marks from %s: %w", r.path, err)
	}
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, r.frame[:size])
	if r.checksum != binary.LittleEndian.Uint32(r.frame[size:]) {
		return fmt.Errorf("read marks: checksum mismatch in %s", r.path)
	}
	r.unread, r.remainingSize = r.frame[:size], r.remainingSize-size
	return nil
}
