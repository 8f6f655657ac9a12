package move_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/test/e2e/harness"
)

var handOverPoints = []defect.Point{
	defect.PointMoveLeaving, defect.PointMoveFenced, defect.PointMoveSealed, defect.PointMoveOffered,
	defect.PointMoveImported, defect.PointMoveDecided, defect.PointMoveHydrated, defect.PointMoveReleasing,
}

// injectFault disturbs the node that is held at a point, and releases the point. The move must be able to finish before heal.
type injectFault func(t *testing.T, f *fixture, node harness.Node, release func()) (heal func())

func killNode(t *testing.T, f *fixture, node harness.Node, release func()) func() {
	f.a.KillNodes(t, node.Name)
	release()
	return func() { f.a.StartAllNodes(t) }
}

// pauseNode makes the node continue its step after another node has finished the move.
func pauseNode(t *testing.T, f *fixture, node harness.Node, release func()) func() {
	f.a.SignalNodes(t, syscall.SIGSTOP, node.Name)
	release()
	return func() { f.a.StartAllNodes(t) }
}

func resetLink(t *testing.T, f *fixture, _ harness.Node, release func()) func() {
	link := f.getLink(t)
	require.NoError(t, syscall.Kill(link.PID, syscall.SIGKILL))
	release()
	time.Sleep(300 * time.Millisecond)
	f.a.StartNode(t, link.Name)
	return func() {}
}

func TestKillAtEachStep(t *testing.T)      { injectAtEachStep(t, killNode) }
func TestPauseAtEachStep(t *testing.T)     { injectAtEachStep(t, pauseNode) }
func TestLinkResetAtEachStep(t *testing.T) { injectAtEachStep(t, resetLink) }

func injectAtEachStep(t *testing.T, inject injectFault) {
	f := startFixture(t, "--clusters", "a,b", "--wan-rtt", "4ms")
	for _, point := range handOverPoints {
		if !t.Run(string(point), func(t *testing.T) { moveWithFault(t, f, string(point), point, inject) }) {
			return
		}
	}
	for _, cluster := range []*harness.Cluster{f.a, f.b} {
		cluster.WaitUntilHealthy(t)
		cluster.Run(t, "cluster", "gc")
		cluster.Run(t, "cluster", "scrub")
	}
	require.Less(t, f.a.GetStatus(t).UniqueBytes, uint64(mebibyte))
}

func moveWithFault(t *testing.T, f *fixture, name string, point defect.Point, inject injectFault) {
	source := f.a.CreateAndAttachVolume(t, name, 2*harness.WorkloadSize)
	oldWriter, workload := source.Dial(t), harness.StartWorkload(t, source, 1)
	workload.WaitForWrites(t, 100)
	instant := time.Now()

	release := f.holdPoint(t, point)
	waitForCommand, _ := startCommand(t, f.a, "volume", "move", name, "--to", "b", "--warm", "0s")
	node := f.waitForPoint(t, point)
	f.a.RequireFailure(t, 1, "volume", "attach", name, "--force")
	heal := inject(t, f, node, release)
	require.NoError(t, waitForCommand())

	survivor := "b-0"
	if node.Name == survivor {
		survivor = "b-1"
	}
	attachment, added := f.b.AttachVolume(t, name, "--node", survivor), harness.GenerateBytes(mebibyte)
	attachment.WriteBytes(t, harness.WorkloadSize, added)
	waitUntilHydrated(t, f.b, name)
	heal()

	require.Error(t, oldWriter.Write(harness.NewContext(t), harness.WorkloadSize, make([]byte, block.Size)))
	require.Error(t, oldWriter.Read(harness.NewContext(t), harness.WorkloadSize, make([]byte, block.Size)))
	require.Error(t, workload.Stop(t))
	waitUntilNoMoveIsOpen(t, f.a, f.b)
	f.a.RequireFailure(t, 1, "volume", "attach", name, "--force")
	workload.RequirePrefix(t, attachment, time.Now())
	attachment.RequireContent(t, harness.WorkloadSize, added)
	f.b.Run(t, "volume", "restore", name, "--to", harness.FormatTime(instant), "--force")
	workload.RequirePrefix(t, f.b.AttachVolume(t, name), instant)
	f.b.Run(t, "volume", "detach", name)
}

func TestLinkOutage(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b", "--wan-rtt", "10ms")

	t.Run("local blocks and writes continue while missing blocks wait", func(t *testing.T) {
		const size, writtenSize = 96 * mebibyte, 80 * mebibyte // Both flush the index's tail into a run.
		_, content := createFilledVolume(t, f.a, "served", size)
		releaseHydration := f.holdPoint(t, defect.PointMoveHydrating)
		f.a.Run(t, "volume", "move", "served", "--to", "b")
		attachment := f.b.AttachVolume(t, "served")
		attachment.RequireContent(t, 0, content[:mebibyte])
		heal := f.cutLink(t)
		releaseHydration()

		missing, result, client := make([]byte, block.Size), make(chan error, 1), attachment.Dial(t)
		go func() { result <- client.Read(t.Context(), 8*mebibyte, missing) }()
		copy(content[size-writtenSize:], harness.GenerateBytes(writtenSize))
		attachment.WriteBytes(t, size-writtenSize, content[size-writtenSize:])
		f.b.Run(t, "snapshot", "create", "served", "published")
		attachment.RequireContent(t, size-writtenSize, content[size-writtenSize:])
		attachment.RequireContent(t, 0, content[:mebibyte])
		require.NotEmpty(t, listMoves(t, f.a)[0].Problem)
		require.Empty(t, result)

		heal()
		require.NoError(t, <-result)
		require.Equal(t, content[8*mebibyte:][:block.Size], missing)
		waitUntilNoMoveIsOpen(t, f.a, f.b)
		attachment.RequireContent(t, 0, content)
	})

	t.Run("partial writes to missing blocks do not stop the destage", func(t *testing.T) {
		const size, overwrittenSize, partialCount = 40 * mebibyte, 32 * mebibyte, 100
		_, content := createFilledVolume(t, f.a, "patched", size)
		releaseHydration := f.holdPoint(t, defect.PointMoveHydrating)
		f.a.Run(t, "volume", "move", "patched", "--to", "b")
		client := f.b.AttachVolume(t, "patched", "--node", "b-0").Dial(t)
		heal := f.cutLink(t)
		releaseHydration()
		writeBytes := func(offset, length int) {
			copy(content[offset:], harness.GenerateBytes(length))
			require.NoError(t, client.Write(harness.NewContext(t), block.Offset(offset), content[offset:][:length]))
		}
		writePartialBlocks := func(start int) {
			for index := range partialCount {
				writeBytes(index*16*block.Size+start, 512)
			}
		}
		for round := range int(datapath.DefaultLimits.VolumeBytes)/overwrittenSize + 1 {
			writePartialBlocks(300 * round)
			for offset := size - overwrittenSize; offset < size; offset += mebibyte / 4 { // These are too short to be direct writes.
				writeBytes(offset, mebibyte/4)
			}
		}
		instant, earlier := harness.FormatTime(time.Now()), slices.Clone(content)
		writeBytes(16*block.Size, block.Size)
		writePartialBlocks(3000)
		attachment := f.b.AttachVolume(t, "patched", "--node", "b-1", "--force")
		f.b.Run(t, "snapshot", "create", "patched", "published")

		heal()
		attachment.RequireContent(t, 0, content)
		f.b.Run(t, "volume", "move", "patched", "--to", "a")
		waitUntilNoMoveIsOpen(t, f.a, f.b)
		var mapping struct{ Hash string }
		f.a.RunJSON(t, &mapping, "volume", "map", "patched", "--offset", "0", "--at", instant)
		f.a.Run(t, "cluster", "gc")
		f.a.Run(t, "cluster", "scrub")
		require.Equal(t, string(earlier[:block.Size]), f.a.Run(t, "block", "get", mapping.Hash))
		attachClone(t, f.a, "patched", "patched-earlier", instant).RequireContent(t, 0, earlier)
		attachClone(t, f.a, "patched", "patched-snapshot", "published").RequireContent(t, 0, content)
	})

	t.Run("abort waits for the refusal and a delayed import fails", func(t *testing.T) {
		_, content := createFilledVolume(t, f.a, "kept", mebibyte)
		f.a.Run(t, "snapshot", "create", "kept", "first")
		releaseImport := f.holdPoint(t, defect.PointMoveOffered)
		waitForMove, _ := startCommand(t, f.a, "volume", "move", "kept", "--to", "b")
		importer := f.waitForPoint(t, defect.PointMoveOffered)
		f.a.SignalNodes(t, syscall.SIGSTOP, importer.Name)
		heal := f.cutLink(t)
		f.a.RequireFailure(t, 1, "volume", "move", "kept", "--abort", "--timeout", "2s")
		require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", "kept", "--force"), "moving to another cluster")
		heal()
		f.a.Run(t, "volume", "move", "kept", "--abort")
		require.ErrorContains(t, waitForMove(), "remains in cluster")
		releaseImport()
		f.a.StartAllNodes(t)

		waitUntilNoMoveIsOpen(t, f.a, f.b)
		f.a.Run(t, "cluster", "gc")
		f.a.AttachVolume(t, "kept").RequireContent(t, 0, content)
		f.b.RequireFailure(t, 1, "volume", "show", "kept")
		f.a.Run(t, "volume", "move", "kept", "--to", "b", "--wait")
		attachClone(t, f.b, "kept", "from-snapshot", "first").RequireContent(t, 0, content)
	})

	t.Run("abort after an unreported import fails", func(t *testing.T) {
		_, content := createFilledVolume(t, f.a, "imported", mebibyte)
		f.holdPoint(t, defect.PointMoveHydrating)
		f.holdPoint(t, defect.PointMoveImported)
		_, interrupt := startCommand(t, f.a, "volume", "move", "imported", "--to", "b")
		f.waitForPoint(t, defect.PointMoveImported)
		interrupt()
		require.Contains(t, f.a.RequireFailure(t, 1, "volume", "move", "imported", "--abort"), "already owns")
		f.a.RequireFailure(t, 1, "volume", "attach", "imported", "--force")
		f.b.AttachVolume(t, "imported").RequireContent(t, 0, content)
	})

	t.Run("the destination finishes a move whose source is stuck", func(t *testing.T) {
		_, content := createFilledVolume(t, f.a, "pulled", mebibyte)
		f.holdPoint(t, defect.PointMoveSealed)
		f.a.Run(t, "volume", "move", "pulled", "--to", "b")
		f.b.AttachVolume(t, "pulled").RequireContent(t, 0, content)
	})

	t.Run("a name that is taken after the fence returns the volume", func(t *testing.T) {
		_, content := createFilledVolume(t, f.a, "contested", mebibyte)
		f.a.Run(t, "snapshot", "create", "contested", "first")
		release := f.holdPoint(t, defect.PointMoveFenced)
		waitForMove, _ := startCommand(t, f.a, "volume", "move", "contested", "--to", "b")
		f.waitForPoint(t, defect.PointMoveFenced)
		f.b.CreateVolume(t, "contested", mebibyte)
		release()
		require.ErrorContains(t, waitForMove(), `cluster "b" has a volume "contested"`)
		f.a.AttachVolume(t, "contested").RequireContent(t, 0, content)
		waitUntilNoMoveIsOpen(t, f.a, f.b)
		require.True(t, slices.ContainsFunc(listMoves(t, f.b, "--all"), func(move moveStatus) bool { return move.Volume == "contested" && move.State == "aborted" }))
		f.b.Run(t, "cluster", "gc")
	})
}
