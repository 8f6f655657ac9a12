package csi

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// trimPollInterval is the delay of the first check after a mount, and the interval of those for freed space.
	trimPollInterval = 5 * time.Second
	// trimAuditInterval is that of the comparison of a volume's live bytes with the used bytes of its file system.
	trimAuditInterval = 6 * time.Hour
	// A trim starts for minTrimBytes, or for 1/trimUsageDivisor of the used bytes if that is more.
	minTrimBytes     = 16 << 20
	trimUsageDivisor = 100
	// trimRestFactor is the shortest pause after a trim, as a multiple of its duration.
	trimRestFactor = 3
)

// trimTask is a value of nodeService.trimTasks.
type trimTask struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// resumeTrimming starts the tasks of the volumes that an earlier process has staged. It must precede all calls.
func (s *nodeService) resumeTrimming() {
	entries, err := os.ReadDir(s.StateDirectory)
	table, tableErr := readMountTable()
	if err := errors.Join(ignoreNotExist(err), tableErr); err != nil {
		s.Logger.Warn("cannot list the staged volumes to trim", "error", err)
	}
	for _, entry := range entries {
		if record, err := s.loadStagingRecord(entry.Name()); err == nil && record.IsTrimmed {
			if staged, _ := table.findMount(getStagedPath(record.StagingDirectory)); staged != nil {
				s.startTrimming(entry.Name(), getStagedPath(record.StagingDirectory), staged.filesystem)
			}
		}
	}
}

// startTrimming returns the free space of the file system at stagedPath to the pool, until stopTrimming.
func (s *nodeService) startTrimming(volumeID, stagedPath string, filesystem Filesystem) {
	s.stopTrimming(stagedPath)
	ctx, cancel := context.WithCancel(s.lifetime)
	task := trimTask{cancel: cancel, done: make(chan struct{})}
	s.trimTasks.Store(stagedPath, task)
	go func() {
		defer close(task.done)
		state := trimState{volumeID: volumeID, path: stagedPath, filesystem: filesystem}
		state.peakBytes, _ = readUsedBytes(stagedPath) // The next call reports a lasting failure.
		for pause := trimPollInterval; retry.Sleep(ctx, pause) == nil; {
			start := time.Now()
			err := s.trimIfDue(ctx, &state)
			pause = max(trimPollInterval, trimRestFactor*time.Since(start))
			if err != nil && ctx.Err() == nil {
				s.Logger.Warn("cannot trim a file system", "volume", volumeID, "error", err)
				pause = max(pause, time.Minute)
			}
		}
	}()
}

// stopTrimming returns once no task keeps the mount at path busy.
func (s *nodeService) stopTrimming(path string) {
	if task, exists := s.trimTasks.LoadAndDelete(path); exists {
		task.(trimTask).cancel()
		<-task.(trimTask).done
	}
}

// trimState is what a trimTask knows about its file system.
type trimState struct {
	volumeID, path string
	filesystem     Filesystem
	// peakBytes is the highest usage since the last trim.
	peakBytes uint64
	auditTime time.Time
}

// trimIfDue trims if the usage of an XFS has fallen, or if an audit finds more data in the volume than in its file system.
// That is so after an unmount or a crash, at which ext4 drops its queued discards, and after XFS has replaced files.
func (s *nodeService) trimIfDue(ctx context.Context, state *trimState) error {
	isAuditDue := time.Since(state.auditTime) > trimAuditInterval
	if !isAuditDue && state.filesystem != xfs {
		return nil
	}
	if isMounted, err := mountinfo.Mounted(state.path); !isMounted { // Another program may have unmounted it.
		return err
	}
	usedBytes, err := readUsedBytes(state.path)
	if err != nil {
		return err
	}
	limitBytes := usedBytes + max(minTrimBytes, usedBytes/trimUsageDivisor)
	state.peakBytes = max(state.peakBytes, usedBytes)
	isDue := state.peakBytes > limitBytes
	if isAuditDue && !isDue {
		volume, err := s.getVolume(ctx, state.volumeID)
		if err != nil {
			return err
		}
		isDue = volume.LiveBytes > limitBytes
	}
	if isDue {
		if err := trimFilesystem(ctx, state.path, s.trimLimiter); err != nil {
			return err
		}
		state.peakBytes = usedBytes
	}
	if isDue || isAuditDue {
		state.auditTime = time.Now()
	}
	return nil
}

func readUsedBytes(mountPath string) (uint64, error) {
	var usage unix.Statfs_t
	err := unix.Statfs(mountPath, &usage)
	return (usage.Blocks - usage.Bfree) * uint64(usage.Frsize), err
}
