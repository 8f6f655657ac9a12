package writelog_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

func (f *fixture) readRange(reader *writelog.Reader, volume catalog.Volume, from, end id.Sequence) (payloads []string) {
	f.t.Helper()
	require.NoError(f.t, reader.ReadRange(f.ctx, volume, from, end, func(record writelog.Record) error {
		payloads = append(payloads, string(record.Payload))
		return nil
	}))
	return payloads
}

func TestRangeIsReadAcrossASwitchPointThatIsNotRecorded(t *testing.T) {
	runWithNodes(t, 7, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.waitUntilDurable(writer.startRequest("a", "b"))
		first := f.getVolume().Segments[0]
		f.CrashNode(first.Members[1].Node)
		f.Members.SetUp(first.Members[1].Node, false)
		f.waitUntil("the segment is replaced", func() bool { return writer.destageCount.Load() > 0 })
		writer.waitUntilDurable(writer.startRequest("c", "d"))

		reader, volume := f.GetNode("node0").Client.NewReader(transport.LaneRead), f.getVolume()
		require.Equal(t, []string{"b", "c"}, f.readRange(reader, volume, 2, 4))
		volume.Segments[0], volume.Segments[1].First = first, 1
		require.Equal(t, []string{"b", "c"}, f.readRange(reader, volume, 2, 4))
	})
}

func TestReaderPrefersTheLocalCopy(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		f.openWriter("node0").writeEach("a", "b")
		holder, volume, start := f.listMembers()[2], f.getVolume(), time.Now()
		f.Network.Isolate(holder)
		require.Equal(t, []string{"b"}, f.readRange(f.GetNode(holder).Client.NewReader(transport.LaneRead), volume, 2, 3))
		require.Zero(t, time.Since(start))
	})
}

// countingFS adds the bytes of each ReadAt to readBytes.
type countingFS struct {
	vfs.FS
	readBytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	readBytes *atomic.Int64
}

func (f countingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return countingFile{file, f.readBytes}, err
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func TestRecordIsReadWithoutItsBatch(t *testing.T) {
	var readBytes atomic.Int64
	config := writelogtest.Config{NodeCount: 5, WrapDisk: func(_ id.Node, disk vfs.FS) vfs.FS { return countingFS{disk, &readBytes} }}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		payloads := []string{""}
		for index := range 99 {
			payloads = append(payloads, string(encodePayload(id.Sequence(index), 1, 4100-index%3*2000)))
		}
		writer := f.openWriter("node0")
		writer.waitUntilDurable(writer.startRequest(payloads...))
		reader, volume := f.GetNode("node0").Client.NewReader(transport.LaneRead), f.getVolume()
		for from := range len(payloads) {
			readBytes.Store(0)
			require.Equal(t, payloads[from:from+1], f.readRange(reader, volume, id.Sequence(from+1), id.Sequence(from+2)))
			require.LessOrEqual(t, readBytes.Load(), int64(3*4096))
			end := min(len(payloads), from+40)
			require.Equal(t, payloads[from:end], f.readRange(reader, volume, id.Sequence(from+1), id.Sequence(end+1)))
		}
	})
}
