package logstore

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// A retired file is sparse if less than 1/sparseRatio of it is live. Each relocated byte is read and written beside
	// the commits, and most would soon be published. So only a store above half of its target size applies urgentSparseRatio.
	sparseRatio       = 16
	urgentSparseRatio = 4
	// maxRelocatingSpareFiles is the number of spare files above which no relocation is needed yet.
	maxRelocatingSpareFiles = 2 * minSpareFiles
	// maxSparseFiles is the number of sparse files that are left to empty by themselves.
	maxSparseFiles = 8
	// relocationChunkSize bounds what a relocation adds to one commit group.
	relocationChunkSize = 128 << 10
)

// runRelocator copies the live batches of sparse files to the active file, so that a
// volume that is not destaged does not retain the files of all others.
func (m *maintainer) runRelocator() {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		select {
		case <-m.wakeRelocator:
		case <-m.closing:
			return
		}
		victim := m.selectSparseFile()
		if victim == nil {
			continue
		}
		if err := m.relocateFile(context.Background(), victim, nil); err == nil {
			notify.Send(m.wakeRelocator)
		} else if !errors.Is(err, ErrClosed) {
			failureLog.Do(func() { m.config.Logger.Warn("cannot relocate log file", "file", victim.path, "error", err) })
		}
	}
}

// selectSparseFile returns the oldest sparse file, if there are too many. It leaves damaged files to runFileReplacer.
func (m *maintainer) selectSparseFile() *logFile {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.countSpareFilesLocked().getTotal() > maxRelocatingSpareFiles {
		return nil
	}
	ratio := int64(sparseRatio)
	if m.isShortOfSpaceLocked() || m.fileBytes > m.targetBytes/2 {
		ratio = urgentSparseRatio
	}
	var sparse []*logFile
	for _, file := range m.files {
		if file.state == fileRetired && file.liveBytes > 0 && file.liveBytes < int64(file.size)/ratio && !file.isDamaged {
			sparse = append(sparse, file)
		}
	}
	if len(sparse) == 0 || len(sparse) <= maxSparseFiles && !m.isShortOfSpaceLocked() {
		return nil
	}
	return sparse[0]
}

// relocateFile is paced by flow, which is nil if commits need the space.
func (m *maintainer) relocateFile(ctx context.Context, victim *logFile, flow *scheduling.Flow) error {
	m.mutex.Lock()
	segments := slices.Collect(maps.Values(m.index.segments))
	if victim.state != fileRetired {
		m.mutex.Unlock()
		return nil
	}
	victim.readerCount++ // Otherwise victim could be recycled and become the destination.
	m.mutex.Unlock()
	defer m.releaseRanges([]bodyRange{{location: location{file: victim}}})

	for _, source := range segments {
		for from := id.Sequence(0); ; {
			batches, err := m.readSelection(source.id, nil, func(g *segment) []location { return g.selectInFile(victim, from) })
			if err != nil {
				return err
			}
			if len(batches) == 0 {
				break
			}
			if err := m.committer.commitBatches(context.Background(), source, batches, math.MaxInt64); err != nil {
				return err
			}
			byteCount := 0
			for _, batch := range batches {
				from, byteCount = batch.GetEnd(), byteCount+len(batch.Body)
			}
			m.metrics.relocatedBytes.Add(float64(byteCount))
			if err := flow.Acquire(ctx, byteCount); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectInFile returns about relocationChunkSize bytes of the segment's batches in file, starting at sequence from.
func (g *segment) selectInFile(file *logFile, from id.Sequence) []location {
	var selected []location
	var size int32
	for _, stored := range g.locations[g.findLocation(from):] {
		if stored.file != file {
			continue
		}
		selected = append(selected, stored)
		if size += stored.size; size >= relocationChunkSize {
			break
		}
	}
	return selected
}
