package blockstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

const (
	// A checkpoint has the summaries, up to 2.5 MiB, once the store has the blocks of minSummarizedCheckpoints checkpoints.
	// A smaller index is scanned in a fraction of a second.
	minSummarizedCheckpoints = 4
	// savedRecentCount covers the puts that other holders had not received yet when all of them lost power.
	savedRecentCount = 1 << 15
)

// appendSummaries appends the summaries and the newest changes to the metadata of a checkpoint. It requires stateMutex and packsMutex.
func (e *engine) appendSummaries(output []byte) []byte {
	var blockCount uint64
	for _, p := range e.packs {
		if _, isTruncated := e.truncatedSizes[p.id]; isTruncated {
			return output // The pack may return with the entries that the summaries omit.
		}
		blockCount += p.state.live.BlockCount
	}
	if !e.isReplayed || blockCount < uint64(minSummarizedCheckpoints*e.config.CheckpointChangeCount) {
		return output
	}
	changedGroupCount := 0
	for _, recent := range &e.recent.groups {
		changedGroupCount += min(len(recent), 1)
	}
	for index, group := range &e.summaries.groups {
		if group == nil || group == e.summaries.loadingGroup {
			continue
		}
		output = append(output, byte(index))
		for _, bucket := range group {
			if output = binary.AppendUvarint(output, bucket.Count); bucket.Count > 0 {
				output = binary.AppendUvarint(output, bucket.ContentBytes)
				output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, bucket.HashDigest), bucket.StampDigest)
			}
		}
		recent := e.recent.groups[index]
		recent = recent[max(len(recent)-savedRecentCount/max(changedGroupCount, 1), 0):]
		output = binary.AppendUvarint(output, uint64(len(recent)))
		for _, hash := range recent {
			output = append(output, hash[:]...)
		}
	}
	return output
}

// loadSummaries precedes the replay, which then updates them like any other change.
func (e *engine) loadSummaries(data []byte) error {
	for reader := bytes.NewReader(data); reader.Len() > 0; {
		if err := e.loadSavedGroup(reader); err != nil {
			return fmt.Errorf("%w: summaries of the checkpoint: %w", hashindex.ErrCorrupt, err)
		}
	}
	return nil
}

func (e *engine) loadSavedGroup(reader *bytes.Reader) error {
	index, err := reader.ReadByte()
	readNumber := func() (value uint64) {
		if err == nil {
			value, err = binary.ReadUvarint(reader)
		}
		return value
	}
	readBytes := func(target []byte) {
		if err == nil {
			_, err = io.ReadFull(reader, target)
		}
	}
	group := new(summaryGroup)
	var digests [16]byte
	for i := range group {
		if group[i].Count = readNumber(); group[i].Count > 0 {
			group[i].ContentBytes = readNumber()
			readBytes(digests[:])
			group[i].HashDigest, group[i].StampDigest = binary.LittleEndian.Uint64(digests[:]), binary.LittleEndian.Uint64(digests[8:])
		}
	}
	recent := make([]block.Hash, min(readNumber(), savedRecentCount))
	for i := range recent {
		readBytes(recent[i][:])
	}
	e.summaries.groups[index], e.recent.groups[index] = group, recent
	return err
}
