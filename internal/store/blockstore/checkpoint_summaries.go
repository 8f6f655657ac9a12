package blockstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

const (
	// A checkpoint has the summaries, up to 2.7 MiB, once the store has the blocks of minSummarizedCheckpoints checkpoints.
	// A smaller index is scanned in a fraction of a second.
	minSummarizedCheckpoints = 4
	// savedRecentCount covers the puts that other holders had not received yet when all of them lost power.
	savedRecentCount = 1 << 15
)

// appendSummaries appends the summaries and the newest changes to the metadata of a checkpoint. It requires stateMutex and packs.mutex.
func (x *blockIndex) appendSummaries(output []byte) []byte {
	var blockCount uint64
	for _, p := range x.packs.byID {
		if _, isTruncated := x.packs.truncatedSizes[p.id]; isTruncated {
			return output // The pack may return with the entries that the summaries omit.
		}
		blockCount += p.state.live.BlockCount
	}
	if blockCount < uint64(minSummarizedCheckpoints*x.config.CheckpointChangeCount) {
		return output
	}
	changedGroupCount := 0
	for _, recent := range &x.recent {
		changedGroupCount += min(len(recent), 1)
	}
	for index, group := range &x.summaries.groups {
		if group == nil || group == x.summaries.loadingGroup {
			continue
		}
		output = append(output, byte(index))
		for _, bucket := range &group.buckets {
			if output = binary.AppendUvarint(output, bucket.Count); bucket.Count > 0 {
				output = binary.AppendUvarint(output, bucket.ContentBytes)
				output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, bucket.HashDigest), bucket.StampDigest)
			}
		}
		recent := x.recent[index]
		recent = recent[max(len(recent)-savedRecentCount/max(changedGroupCount, 1), 0):]
		output = binary.AppendUvarint(output, uint64(len(recent)))
		for _, change := range recent {
			output = binary.AppendUvarint(append(output, change.Hash[:]...), uint64(change.Stamp))
			output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(change.StoredSize)), uint64(change.ContentSize))
		}
	}
	return output
}

// loadSummaries precedes the replay, which then updates them like any other change.
func (x *blockIndex) loadSummaries(data []byte) error {
	for reader := bytes.NewReader(data); reader.Len() > 0; {
		if err := x.loadSavedGroup(reader); err != nil {
			return fmt.Errorf("%w: summaries of the checkpoint: %w", hashindex.ErrCorrupt, err)
		}
	}
	return nil
}

func (x *blockIndex) loadSavedGroup(reader *bytes.Reader) error {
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
	for i := range uint64(bucketsPerGroup) {
		if bucket := (Summary{Count: readNumber()}); bucket.Count > 0 {
			bucket.ContentBytes = readNumber()
			readBytes(digests[:])
			bucket.HashDigest, bucket.StampDigest = binary.LittleEndian.Uint64(digests[:]), binary.LittleEndian.Uint64(digests[8:])
			group.addDelta(i, bucket)
		}
	}
	recent := make([]Entry, min(readNumber(), savedRecentCount))
	for i := range recent {
		readBytes(recent[i].Hash[:])
		recent[i].Stamp, recent[i].StoredSize, recent[i].ContentSize = id.Generation(readNumber()), uint32(readNumber()), uint32(readNumber())
	}
	x.summaries.groups[index], x.recent[index] = group, recent
	return err
}
