package logstore

import (
	"context"
	"errors"
	"io"

	"github.com/varve-storage/varve/internal/fileio"
)

// Scrub removes the corruption that the next start would take for a loss of all earlier segments.
// If an unpublished batch is affected, HasDamagedSegment reports true afterwards.
func (s *Store) Scrub(ctx context.Context) error {
	err := s.eraseFiles(ctx, func(file *logFile) bool {
		err := s.verifyFile(ctx, file)
		if !errors.Is(err, ErrCorrupt) {
			return false // A start repeats the reads that fail.
		}
		s.config.Logger.Info("rewriting a log file that is corrupt or has changed during its scrub", "file", file.path)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		file.usedSize = file.size // Even a file without entries needs a new header.
		return true
	})
	if err == nil {
		err = s.checkRunning(ctx)
	}
	if err != nil {
		return err
	}
	return s.scrubHistory()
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
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return content, nil
}

func (s *Store) scrubHistory() error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	_, err := s.readHistoryContent(s.config.FS.PathJoin(s.config.Directory, historyFileName))
	if s.isHistoryErased || !errors.Is(err, ErrCorrupt) {
		return nil
	}
	return s.writeHistory(s.history)
}
