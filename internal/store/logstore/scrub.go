package logstore

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// Scrub removes the damage that the next start would take for a loss of all earlier segments.
// If an unpublished batch is corrupt, HasDamagedSegment reports true afterwards.
// If one is unreadable, HasDamagedFile does, until the batch is readable or published.
func (s *Store) Scrub(ctx context.Context) error { return s.runUnlessStalled(ctx, s.scrubFiles) }

func (s *Store) scrubFiles(ctx context.Context) error {
	var readFailures error
	err := s.eraseFiles(ctx, func(file *logFile) bool {
		_ = s.checkLink(file) // The file is marked as damaged.
		switch err := s.verifyFile(ctx, file); {
		case errors.Is(err, ErrCorrupt):
			s.config.Logger.Info("rewriting a log file that is corrupt or has changed during its scrub", "file", file.path)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			file.usedSize = file.size // Even a file without entries needs a new header.
			return true
		case isUnreadable(err):
			s.markFileLost(file, err)
		case err != nil && slices.Contains(s.listAllFiles(), file):
			readFailures = errors.Join(readFailures, err)
		}
		return s.isFileDamaged(file)
	})
	if err := s.checkRunning(ctx); err != nil {
		return err
	}
	if isUnreadable(err) && s.HasDamagedFile() {
		err = nil // runFileReplacer repeats the attempt.
	}
	return errors.Join(err, readFailures, s.scrubCounts(), s.scrubHistory(), s.writeManifest())
}

// verifyFile returns ErrCorrupt if the file lacks an entry that was synced before the call.
// A concurrent commit or reuse can give that result too, which costs one needless rewrite.
func (s *Store) verifyFile(ctx context.Context, file *logFile) error {
	s.mutex.Lock()
	expected := file.synced
	s.mutex.Unlock()
	content, err := s.readPaced(ctx, file)
	if err != nil {
		return err
	}
	storedSalt, err := decodeFileHeader(content)
	if err != nil {
		return err
	}
	var validCount uint32
	hasGap := scanEntries(content, storedSalt, func(int, entry) { validCount++ })
	if hasGap || storedSalt == expected.salt && validCount < expected.count {
		return ErrCorrupt
	}
	return nil
}

func (s *Store) readPaced(ctx context.Context, file *logFile) ([]byte, error) {
	content := fileio.AllocateAligned(alignUp(int(file.size)))
	for offset := 0; offset < len(content); offset += backgroundChunkSize {
		err := s.runPaced(ctx, func() error {
			_, err := file.handle.ReadAt(content[offset:min(offset+backgroundChunkSize, len(content))], int64(offset))
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return content, nil
}

// scrubHistory replaces a missing, unreadable or outdated history file, once no file is damaged: the manifest may be missing too.
func (s *Store) scrubHistory() error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	content, err := s.readEnvelope(historyMagic, s.config.FS.PathJoin(s.config.Directory, historyFileName))
	if s.isHistoryErased || err == nil && hasCountsFlag(content) == s.counts.isRequired.Load() {
		return nil
	}
	if s.checkAllLinks(); s.HasDamagedFile() {
		return nil
	}
	return s.writeHistory(s.history)
}
