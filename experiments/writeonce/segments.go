package main

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	segmentNameFormat = "%08x.pack"
	zeroChunkSize     = 256 << 10
)

type segmentFile struct {
	handle, readHandle   vfs.File
	usedBytes            atomic.Int64
	reader               *fileio.AsyncReader
	sectorSize           int
	supportsSyncedWrites bool
}

// segmentStore has one file for each segment of which its node is a member. A record has the same offset on all members.
type segmentStore struct {
	fs          vfs.FS
	directory   string
	segmentSize int
	// sparePaths has files whose blocks are all written, so that a commit changes no file system metadata.
	sparePaths []string
	spareCount int
	// usedBytes is the space of the rounds that this process has stored and not recycled.
	usedBytes atomic.Int64

	openMutex sync.Mutex
	files     sync.Map // segmentID to *segmentFile
}

// openSegmentStore writes config.spareBytes of files first. They stand for those that expiry would recycle.
func openSegmentStore(config nodeConfig) (store *segmentStore, lastSerial uint32, err error) {
	s := &segmentStore{fs: config.fs, directory: config.path, segmentSize: config.segmentSize}
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		var segment segmentID
		if _, scanErr := fmt.Sscanf(name, segmentNameFormat, &segment); scanErr == nil {
			err, lastSerial = errors.Join(err, s.openFile(segment)), max(lastSerial, segment.getSerial())
		}
	}
	for err == nil && int64(len(s.sparePaths)*s.segmentSize) < config.spareBytes {
		var path string
		path, err = s.writeSpareFile()
		s.sparePaths = append(s.sparePaths, path)
	}
	return s, lastSerial, err
}

func (s *segmentStore) allocateSparePath() string {
	s.spareCount++
	return s.fs.PathJoin(s.directory, fmt.Sprintf("spare-%d", s.spareCount))
}

func (s *segmentStore) recycleSegment(segment segmentID) error {
	s.openMutex.Lock()
	defer s.openMutex.Unlock()
	file, path := s.findFile(segment), s.allocateSparePath()
	if err := s.fs.Rename(s.getPath(segment), path); err != nil {
		return err
	}
	s.files.Delete(segment)
	s.sparePaths = append(s.sparePaths, path)
	s.usedBytes.Add(-file.usedBytes.Load())
	file.reader.Close()
	return errors.Join(file.handle.Close(), file.readHandle.Close())
}

func (s *segmentStore) writeSpareFile() (path string, err error) {
	path = s.allocateSparePath()
	file, err := s.openDirect(path)
	if err != nil {
		return "", err
	}
	zeros := fileio.GetDirectBuffer(zeroChunkSize)
	defer zeros.Release()
	clear(zeros.Bytes)
	for offset := 0; offset < s.segmentSize && err == nil; offset += zeroChunkSize {
		_, err = file.Write(zeros.Bytes)
	}
	return path, errors.Join(err, file.Sync(), file.Close())
}

func (s *segmentStore) openDirect(path string) (vfs.File, error) {
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = fileio.EnableDirectIO(file) // Without it, startWrite uses blocking calls.
	}
	return file, err
}

func (s *segmentStore) getPath(segment segmentID) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf(segmentNameFormat, segment))
}

func (s *segmentStore) findFile(segment segmentID) *segmentFile {
	value, _ := s.files.Load(segment)
	file, _ := value.(*segmentFile)
	return file
}

func (s *segmentStore) openFile(segment segmentID) error {
	path := s.getPath(segment)
	handle, writeErr := s.openDirect(path)
	readHandle, readErr := s.fs.Open(path)
	if err := errors.Join(writeErr, readErr); err != nil {
		return err
	}
	fileio.DisableReadahead(readHandle)
	s.files.Store(segment, &segmentFile{
		handle: handle, readHandle: readHandle, reader: fileio.NewAsyncReader(s.fs, path, readHandle),
		sectorSize: fileio.GetSectorSize(handle), supportsSyncedWrites: fileio.SupportsSyncedWrites(handle),
	})
	return nil
}

// createSegment durably assigns a file to segment, unless it has one. Without a spare file it writes one.
func (s *segmentStore) createSegment(segment segmentID) (err error) {
	s.openMutex.Lock()
	defer s.openMutex.Unlock()
	if s.findFile(segment) != nil {
		return nil
	}
	var path string
	if len(s.sparePaths) > 0 {
		path, s.sparePaths = s.sparePaths[0], s.sparePaths[1:]
	} else {
		path, err = s.writeSpareFile()
	}
	if err == nil {
		err = errors.Join(s.fs.Rename(path, s.getPath(segment)), fileio.SyncDirectory(s.fs, s.directory))
	}
	if err != nil {
		return err
	}
	return s.openFile(segment)
}

// startWrite checks the hashes of records, and calls done after their sync. offset is at a page, so a torn write damages no other round.
func (s *segmentStore) startWrite(segment segmentID, offset int, records []byte, done func(error)) {
	file := s.findFile(segment)
	if file == nil || offset%fileio.Alignment != 0 || offset+len(records) > s.segmentSize {
		done(fmt.Errorf("segment %08x does not exist or has no room for %d bytes at offset %d", segment, len(records), offset))
		return
	}
	if err := verifyRecords(records); err != nil {
		done(err)
		return
	}
	buffer := fileio.GetDirectBuffer(roundUp(len(records), file.sectorSize))
	clear(buffer.Bytes[copy(buffer.Bytes, records):])
	usedBytes := int64(roundUp(len(records), fileio.Alignment))
	s.usedBytes.Add(usedBytes)
	file.usedBytes.Add(usedBytes)
	finish := func(err error) {
		buffer.Release()
		done(err)
	}
	isStarted := file.supportsSyncedWrites && fileio.StartSyncedWrite(file.handle, buffer.Bytes, int64(offset), finish)
	if !isStarted {
		go func() {
			_, err := file.handle.WriteAt(buffer.Bytes, int64(offset))
			finish(errors.Join(err, file.handle.SyncData()))
		}()
	}
}

// startReads passes the unverified bytes at locations to done. They are valid only during that call.
func (s *segmentStore) startReads(locations []hashindex.Entry, done func([]fileio.Read)) {
	reads := make([]fileio.Read, len(locations))
	for position, location := range locations {
		reads[position] = fileio.Read{Offset: int64(location.Offset), Length: int(location.StoredSize)}
		if file := s.findFile(segmentID(location.Pack)); file != nil {
			reads[position].Reader = file.reader
		}
	}
	fileio.StartReads(reads, fileio.CacheRepeated, func(buffer fileio.DirectBuffer) {
		done(reads)
		buffer.Release()
	})
}
