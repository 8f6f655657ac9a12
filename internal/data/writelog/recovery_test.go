package writelog_test

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
)

// threeCopies makes the first three members the only holders of a record, unless it is hedged.
var threeCopies = writelogtest.Config{NodeCount: 5, Policy: writelog.SendPolicy{SmallSendCount: 3}}

func TestDeposedWriterIsRefusedByMembersThatForgotTheSeal(t *testing.T) {
	faults := map[string]func(*fixture, id.Node){
		"restart": func(f *fixture, node id.Node) { f.RestartNode(node) },
		"drop": func(f *fixture, node id.Node) {
			f.waitUntil("the segment is dropped", func() bool { return f.GetNode(node).Store.GetUsage().SegmentCount == 0 })
		},
	}
	for name, forgetSeal := range faults {
		t.Run(name, func(t *testing.T) {
			runWithNodes(t, 5, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				writer.writeEach("a")
				f.GetNode("node0").CatalogStore.SetUnavailable(true)
				require.Equal(t, []string{"a"}, f.takeOver("node1"))
				f.publishThrough(1)
				for _, node := range f.Names[1:] {
					forgetSeal(f, node)
				}
				writer.startRequest("refused")
				time.AfterFunc(time.Minute, func() { f.GetNode("node0").CatalogStore.SetUnavailable(false) })
				require.ErrorIs(t, writer.confirmRead(testTimeout), writelog.ErrFenced)
				writer.waitUntilFenced()
				require.EqualValues(t, 1, writer.getDurable())
			})
		})
	}
}

func TestDisconnectedWriterResumesAfterRecoveryUnderItsEpoch(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("acknowledged")
		for _, node := range f.Names[1:] {
			f.Network.Cut(node, "node0")
		}
		writer.startRequest("stored")
		time.Sleep(100 * time.Millisecond)
		f.Network.Isolate("node0")
		sequence := writer.startRequest("local")
		require.Equal(t, []string{"acknowledged", "stored"}, f.readPayloads("node1", f.recoverLog("node1", f.getVolume())))
		f.publishThrough(2)
		time.Sleep(time.Minute)

		f.Network.Heal()
		writer.waitUntilDurable(sequence)
		require.NoError(t, writer.confirmRead(testTimeout))
		require.Equal(t, []string{"local"}, f.takeOver("node2"))
	})
}

func TestRecoveryAfterAllNodesRestartWithTwoDisksLost(t *testing.T) {
	runWithConfig(t, threeCopies, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		members := f.listMembers()
		writer.writeEach("a")
		oldDisk := f.GetNode(members[0]).CopyDisk()
		writer.writeEach("b")
		writer.Abort()
		var disks []*vfs.MemFS
		for _, node := range members {
			disks = append(disks, f.CrashNode(node))
		}
		disks[0], disks[1] = oldDisk, vfs.NewCrashableMem()
		for index, node := range members {
			f.StartNode(node, disks[index])
		}
		require.Equal(t, []string{"a", "b"}, f.takeOver("node0"))
	})
}

func TestRecoveryWaitsForTheOnlyMemberThatMayHoldARecord(t *testing.T) {
	runWithConfig(t, threeCopies, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		members := f.listMembers()
		oldDisks := []*vfs.MemFS{f.GetNode(members[0]).CopyDisk(), f.GetNode(members[1]).CopyDisk()}
		writer.writeEach("a")
		writer.Abort()
		for index, disk := range oldDisks {
			f.CrashNode(members[index])
			f.StartNode(members[index], disk)
		}
		f.Network.Isolate(members[2])
		client := f.GetNode(members[4]).Client
		waits := make(chan []writelog.Wait, 1)
		time.AfterFunc(time.Minute, func() {
			waits <- client.ListWaits()
			f.Network.Heal()
		})
		require.Equal(t, []string{"a"}, f.takeOver(members[4]))
		reported := <-waits
		require.Len(t, reported, 1)
		require.Equal(t, members[2:3], reported[0].Nodes)
		require.Empty(t, client.ListWaits())
	})
}

func TestRecoveryContinuesOnceAMemberIsDeclaredDestroyed(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		writer.Abort()
		f.CrashNode("node0")
		f.RestartNode("node1")
		f.RestartNode("node2")
		start := time.Now()
		time.AfterFunc(time.Minute, func() { f.Members.SetState("node0", membership.Destroyed) })
		require.Equal(t, []string{"a"}, f.takeOver("node3"))
		require.GreaterOrEqual(t, time.Since(start), time.Minute)
	})
}

func TestThreeLostDisksAreAnError(t *testing.T) {
	for name, isClosed := range map[string]bool{"open segment": false, "closed segment": true} {
		t.Run(name, func(t *testing.T) {
			runWithConfig(t, threeCopies, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				writer.writeEach("a")
				if isClosed {
					require.NoError(t, writer.Close(f.ctx))
				}
				writer.Abort()
				for _, node := range f.listMembers()[:3] {
					f.CrashNode(node)
					f.StartNode(node, vfs.NewCrashableMem())
				}
				client := f.GetNode("node1").Client
				volume, err := client.Recover(f.ctx, f.raiseEpoch())
				if isClosed {
					require.NoError(t, err)
					err = client.ReadRecords(f.ctx, volume, 1, func(writelog.Record) error { return nil })
				}
				require.ErrorIs(t, err, writelog.ErrDataLost)

				volume, err = client.Salvage(f.ctx, f.raiseEpoch(), func(volume *catalog.Volume) { volume.Hold = true })
				require.NoError(t, err)
				require.True(t, volume.Hold, "recordLoss edits the record")
				require.Empty(t, volume.Segments)
				f.openWriter("node1").writeEach("b")
				require.Equal(t, []string{"b"}, f.takeOver("node3"))
			})
		})
	}
}

func TestRecoveredTailIsCopiedToNodesOutsideTheSegment(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		f.Members.SetUp("node3", false)
		f.Members.SetUp("node4", false)
		writer := f.openWriter("node0")
		f.Network.Cut("node0", "node2")
		writer.startRequest("a")
		synctest.Wait()
		writer.Abort()
		f.CrashNode("node0")
		f.CrashNode("node2")
		f.Members.SetUp("node3", true)
		f.Members.SetUp("node4", true)
		require.Equal(t, []string{"a"}, f.takeOver("node1"))

		f.CrashNode("node1")
		f.CrashNode("node3")
		require.Equal(t, []string{"a"}, f.readPayloads("node4", f.getVolume()))
	})
}

func TestRecoveryDiscardsAnIncompleteRequest(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		for _, node := range f.Names[1:] {
			f.Network.Cut(node, "node0")
		}
		// The request has more batches than the pipeline admits without acknowledgements.
		payloads := make([]string, 20)
		for index := range payloads {
			payloads[index] = strings.Repeat("x", 200<<10)
		}
		writer.startRequest(payloads...)
		time.Sleep(100 * time.Millisecond)
		require.Greater(t, f.GetNode("node1").Store.GetUsage().LiveBytes, int64(200<<10))
		require.Equal(t, []string{"a"}, f.takeOver("node1"))
	})
}

func TestCompetingRecoveriesAgree(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		for _, node := range f.Names[2:] {
			f.Network.Cut("node0", node)
		}
		writer.startRequest("on two members")
		synctest.Wait()
		writer.Abort()
		// Only node1's recovery can see the second record.
		f.Network.Cut("node1", "node4")
		volume := f.raiseEpoch()
		var ends [2]id.Sequence
		var recoveries sync.WaitGroup
		for index, node := range []id.Node{"node1", "node4"} {
			recoveries.Go(func() {
				recovered, err := f.GetNode(node).Client.Recover(f.ctx, volume)
				assert.NoError(t, err)
				ends[index] = writelog.GetEnd(recovered)
			})
		}
		recoveries.Wait()
		require.Equal(t, ends[0], ends[1])
		require.Len(t, f.readPayloads("node3", f.getVolume()), int(ends[0]-1))
	})
}

func TestRecoveryFromAStaleRecord(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		stale := f.getVolume()
		writer.writeEach("a", "b")
		writer.NotePublished(f.publishThrough(1))
		synctest.Wait()
		writer.Abort()
		require.Equal(t, []string{"b"}, f.readPayloads("node1", f.recoverLog("node1", stale)), "freed records are not a gap")

		f.raiseEpoch()
		successor := f.openWriter("node2")
		_, err := f.GetNode("node1").Client.Recover(f.ctx, stale)
		require.ErrorIs(t, err, writelog.ErrFenced)
		successor.writeEach("c")
		require.Zero(t, successor.destageCount.Load(), "the successor's segment must not be sealed")
	})
}

func TestReadOfPublishedLogDoesNotWaitForMemberThatIsDown(t *testing.T) {
	for name, stopMember := range map[string]func(*fixture){
		"crashed":  func(f *fixture) { f.CrashNode("node0") },
		"isolated": func(f *fixture) { f.Network.Isolate("node0") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithNodes(t, 5, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				writer.writeEach("a")
				writer.Abort()
				stopMember(f)
				stale := f.recoverLog("node1", f.getVolume())
				f.publishThrough(1)
				for _, node := range f.Names[1:] {
					f.waitUntil("the segment is dropped", func() bool { return f.GetNode(node).Store.GetUsage().SegmentCount == 0 })
				}
				err := f.GetNode("node1").Client.ReadRecords(f.ctx, stale, 1, func(writelog.Record) error { return nil })
				require.ErrorIs(t, err, writelog.ErrPublished)
			})
		})
	}
}

func TestReadOfPurgedLogDoesNotWaitForMemberThatIsDown(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		writer.Abort()
		f.CrashNode("node0")
		stale := f.recoverLog("node1", f.getVolume())
		purged, err := f.Catalog.UpdateVolume(f.ctx, stale, func(volume *catalog.Volume) error {
			volume.Epoch, volume.Segments = volume.Epoch+1, nil
			return nil
		})
		require.NoError(t, err)
		f.GetNode("node1").Client.FreeRecords(stale, purged)
		for _, node := range f.Names[1:] {
			f.waitUntil("the segment is dropped", func() bool { return f.GetNode(node).Store.GetUsage().SegmentCount == 0 })
		}
		err = f.GetNode("node1").Client.ReadRecords(f.ctx, stale, 1, func(writelog.Record) error { return nil })
		require.ErrorIs(t, err, writelog.ErrPublished)
	})
}
