package writelog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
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
