package logstore

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// Scrub removes the damage that the next start would take for a loss of all earlier segments.
// If an unpublished batch is corrupt, HasDamagedSegment reports true afterwards.
// If one is unreadable, HasDamagedFile does, until the batch is readable or published.
func (s *Store) Scrub(ctx context.Context) error {
	return s.runUnlessStalled(ctx, s.maintainer.scrubFiles)
}

// isUnreadable reports whether err means that the disk has failed a read, or that the file was truncated.
func isUnreadable(err error) bool { return fileio.IsMediaError(err) || errors.Is(err, io.EOF) }

func (m *maintainer) scrubFiles(ctx context.Context) error {
	var readFailures error
	m.checkAllLinks()
	err := m.eraseFiles(ctx, func(file *logFile) bool {
		switch err := m.verifyFile(ctx, file); {
		case errors.Is(err, ErrCorrupt):
			m.config.Logger.Info("replacing a log file that is corrupt or has changed during its scrub", "file", file.path)
			m.mutex.Lock()
			m.markDamagedLocked(file)
			m.mutex.Unlock()
		case isUnreadable(err):
			m.markFileLost(file, err)
		case err != nil && len(m.listFiles(func(other *logFile) bool { return other == file })) > 0:
			readFailures = errors.Join(readFailures, err)
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return file.isDamaged || file.record.IsLegacy // A relocation verifies its live batches.
	})
	if err := m.checkRunning(ctx); err != nil {
		return err
	}
	if isUnreadable(err) && len(m.listFiles(func(file *logFile) bool { return file.isDamaged })) > 0 {
		err = nil // runFileReplacer repeats the attempt.
	}
	return errors.Join(err, readFailures, m.storeSuperblock(true))
}

// verifyFile returns ErrCorrupt if a sector that was valid before the call is not, or if a synced group is incomplete.
// A concurrent commit can give that result too, which costs one needless replacement.
func (m *maintainer) verifyFile(ctx context.Context, file *logFile) error {
	m.mutex.Lock()
	expected, validEnd, isSkipped := file.record, file.validEnd, file.isDamaged || file.record.IsLegacy
	if expected.State == recordOpen {
		expected.State, expected.End = recordClosed, uint32(file.syncedEnd/pageSize)
	}
	m.mutex.Unlock()
	if isSkipped {
		return nil
	}
	content := fileContent{data: fileio.AllocateAligned(file.size)}
	for offset := 0; offset < file.size; offset += backgroundChunkSize {
		err := m.runPaced(ctx, func() error {
			_, err := file.handle.ReadAt(content.data[offset:min(offset+backgroundChunkSize, file.size)], int64(offset))
			return err
		})
		if err != nil {
			return err
		}
	}
	sectors := content.decodeSectors(expected)
	for index := range sectors {
		sectors[index].syncedPages = 0 // A later group may have been synced after the read of its predecessor.
	}
	m.mutex.Lock()
	isReused := file.record.Generation != expected.Generation || file.record.State == recordFree
	m.mutex.Unlock()
	if slices.ContainsFunc(sectors[:validEnd/sectorSize], func(sector sectorInfo) bool { return sector.class == sectorInvalid }) ||
		!isReused && judgeFile(expected, sectors).isLost {
		return ErrCorrupt
	}
	return nil
}
