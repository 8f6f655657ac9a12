package logstore

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	testDirectory            = "/log"
	testVolume    id.Volume  = 7
	testSegment   id.Segment = 11
	otherSegment  id.Segment = 12
	firstBoot     id.Boot    = 1
)

type testStore struct {
	*Store
	t testing.TB
}

func openWithConfig(t testing.TB, config Config, segments ...id.Segment) testStore {
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	for _, segmentID := range segments {
		require.NoError(t, store.OpenSegment(t.Context(), testVolume, segmentID))
	}
	return testStore{store, t}
}

func openStore(t testing.TB, disk vfs.FS, boot id.Boot, segments ...id.Segment) testStore {
	return openWithConfig(t, Config{FS: disk, Directory: testDirectory, Boot: boot, MaxFileSize: MinFileSize}, segments...)
}

// newBatch returns one record whose body is a function of the arguments.
func newBatch(sequence id.Sequence, size int) Batch {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(sequence))
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(body)
	return Batch{First: sequence, Count: 1, Body: body}
}

func (s testStore) startAppend(segmentID id.Segment, batch Batch, acknowledged id.Sequence, done func(error)) error {
	mustStartCommit, err := s.Append(segmentID, batch, acknowledged, done)
	if mustStartCommit && len(batch.Body) > MaxSmallBodySize {
		s.StartBulkCommit()
	} else if mustStartCommit {
		s.StartCommit()
	}
	return err
}

func (s testStore) appendBatch(segmentID id.Segment, batch Batch) error {
	result := make(chan error, 1)
	if err := s.startAppend(segmentID, batch, 0, func(err error) { result <- err }); err != nil {
		return err
	}
	return <-result
}

func (s testStore) appendRange(segmentID id.Segment, first, end id.Sequence, size int) {
	for sequence := first; sequence < end; sequence++ {
		require.NoError(s.t, s.appendBatch(segmentID, newBatch(sequence, size)))
	}
}

// sealAndVerify seals a segment of firstBoot and checks the content of all its batches.
func (s testStore) sealAndVerify(segmentID id.Segment) SealState {
	state, err := s.Seal(s.t.Context(), segmentID, firstBoot)
	require.NoError(s.t, err)
	for _, run := range state.Runs {
		for next := run.First; next < run.End; {
			batches, err := s.ReadBatches(segmentID, next, math.MaxUint64, 2<<20)
			require.NoError(s.t, err)
			require.NotEmpty(s.t, batches)
			for _, batch := range batches {
				require.Equal(s.t, newBatch(next, len(batch.Body)).Body, batch.Body)
				next = batch.GetEnd()
			}
		}
	}
	return state
}

// flipBit inverts one bit at distance bytes from the first occurrence of pattern in each log file.
func flipBit(t *testing.T, disk vfs.FS, pattern []byte, distance int) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	flipCount := 0
	for _, name := range names {
		if !strings.HasSuffix(name, fileSuffix) {
			continue
		}
		file, err := disk.OpenReadWrite(disk.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			_, err = file.WriteAt([]byte{content[offset+distance] ^ 1}, int64(offset+distance))
			require.NoError(t, err)
			flipCount++
		}
		require.NoError(t, file.Close())
	}
	require.Positive(t, flipCount)
}
