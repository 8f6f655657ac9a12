package writelog_test

import (
	"bytes"
	"io"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// corruptPayload overwrites the first byte of payload in every log file on disk that contains it.
func corruptPayload(t *testing.T, disk *vfs.MemFS, payload string) {
	names, err := disk.List("/log")
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.OpenReadWrite(path.Join("/log", name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(content, []byte(payload)); offset >= 0 {
			_, err = file.WriteAt([]byte{^payload[0]}, int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}

func TestSegmentThatHasLostItsLastRecordIsSweptWithoutATrim(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		const payload = "the only record"
		writer, member := f.openWriter("node0"), f.GetNode("node0")
		writer.writeEach(payload)
		time.Sleep(time.Second)
		corruptPayload(t, member.Disk, payload)
		require.NoError(t, member.Store.Scrub(t.Context()))
		time.Sleep(2 * time.Second)
		require.True(t, member.Store.HasDamagedSegment(), "the record is unpublished")

		f.publishThrough(writer.getDurable())
		time.Sleep(2 * time.Second)
		require.False(t, member.Store.HasDamagedSegment())
		require.False(t, member.Store.HasDamagedFile())
	})
}
