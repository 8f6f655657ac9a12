package csi

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
)

const (
	// A staged volume without a target is released this long after its last NodeStageVolume or NodeUnpublishVolume.
	releaseDelayAfterStage     = 2 * time.Minute
	releaseDelayAfterUnpublish = 2 * time.Second

	releaseInterval = 2 * time.Second
)

// stagingRecord is the content of the file in Config.StateDirectory that is named after a staged volume.
type stagingRecord struct {
	StagingDirectory string    `json:"staging_directory"`
	ReleaseAfter     time.Time `json:"release_after"`
	// FlagsDigest and IsTrimmed describe the mount flags of the last mount. A driver before 0.3.0 sets neither.
	FlagsDigest string `json:"flags_digest,omitempty"`
	IsTrimmed   bool   `json:"is_trimmed,omitempty"`
}

// getRestageMarkerPath returns the file that exists while the orchestrator counts a volume as
// staged, although the driver may have unmounted and detached it.
func getRestageMarkerPath(stagingDirectory string) string {
	return filepath.Join(stagingDirectory, "restage")
}

func writeRestageMarker(stagingDirectory string) error {
	return os.WriteFile(getRestageMarkerPath(stagingDirectory), nil, 0o600)
}

func removeRestageMarker(stagingDirectory string) error {
	return ignoreNotExist(os.Remove(getRestageMarkerPath(stagingDirectory)))
}

func (s *nodeService) saveStagingRecord(volumeID, stagingDirectory string, releaseDelay time.Duration) error {
	return s.updateStagingRecord(volumeID, func(record *stagingRecord) {
		record.StagingDirectory, record.ReleaseAfter = stagingDirectory, time.Now().Add(releaseDelay)
	})
}

func (s *nodeService) updateStagingRecord(volumeID string, mutate func(*stagingRecord)) error {
	record, _ := s.loadStagingRecord(volumeID) // A missing or damaged record is replaced.
	mutate(&record)
	content, err := json.Marshal(record)
	if err := errors.Join(err, id.ValidateName(volumeID), os.MkdirAll(s.StateDirectory, 0o700)); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(s.StateDirectory, volumeID), content)
}

func (s *nodeService) loadStagingRecord(volumeID string) (record stagingRecord, err error) {
	if err := id.ValidateName(volumeID); err != nil {
		return record, err
	}
	content, err := os.ReadFile(filepath.Join(s.StateDirectory, volumeID))
	if err == nil {
		err = json.Unmarshal(content, &record)
	}
	return record, err
}

func (s *nodeService) removeStagingRecord(volumeID string) error {
	if id.ValidateName(volumeID) != nil {
		return nil
	}
	return ignoreNotExist(os.Remove(filepath.Join(s.StateDirectory, volumeID)))
}

// releaseUnusedVolumes unstages the volumes that have no target, until ctx ends. A kubelet that restarts
// between NodeUnpublishVolume and NodeUnstageVolume never calls the latter, and no other node could attach the volume.
func (s *nodeService) releaseUnusedVolumes(ctx context.Context) {
	var releases sync.WaitGroup
	defer releases.Wait()
	for retry.Sleep(ctx, releaseInterval) == nil {
		volumeIDs, err := s.listUnusedVolumes()
		if ignoreNotExist(err) != nil {
			s.Logger.Warn("cannot list the staged volumes", "error", err)
		}
		for _, volumeID := range volumeIDs {
			unlock, err := s.tryLockKey(volumeID, true)
			if err != nil {
				continue
			}
			releases.Go(func() {
				defer unlock()
				if err := s.releaseIfUnused(ctx, volumeID); err != nil {
					s.Logger.Warn("cannot release an unused volume", "volume", volumeID, "error", err)
				}
			})
		}
	}
}

func (s *nodeService) listUnusedVolumes() (volumeIDs []string, err error) {
	entries, err := os.ReadDir(s.StateDirectory)
	if len(entries) == 0 {
		return nil, err
	}
	table, err := readMountTable()
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if record, err := s.loadStagingRecord(entry.Name()); err == nil && record.isUnused(table) {
			volumeIDs = append(volumeIDs, entry.Name())
		}
	}
	return volumeIDs, nil
}

func (r stagingRecord) isUnused(table mountTable) bool {
	staged, err := table.findMount(getStagedPath(r.StagingDirectory))
	return err == nil && (staged == nil || len(staged.otherPaths) == 0) && time.Now().After(r.ReleaseAfter)
}

// releaseIfUnused requires the lock of volumeID.
func (s *nodeService) releaseIfUnused(ctx context.Context, volumeID string) error {
	record, recordErr := s.loadStagingRecord(volumeID)
	table, tableErr := readMountTable()
	if err := errors.Join(recordErr, tableErr); err != nil || !record.isUnused(table) {
		return ignoreNotExist(err)
	}
	staged, err := table.findMount(getStagedPath(record.StagingDirectory))
	if staged != nil {
		err = writeRestageMarker(record.StagingDirectory)
	}
	if err != nil {
		return err
	}
	s.Logger.Info("releasing a staged volume that no workload uses", "volume", volumeID)
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	return s.unstageVolume(ctx, volumeID, record.StagingDirectory)
}
