package volume_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const longTailBytes = 8 << 20

// longTail is a volume whose writes exceed the memory of all tails three times, and cannot be destaged until puts resume.
type longTail struct {
	*fixture
	writer  disk
	content []byte
	memory  *scheduling.MemoryBudget
	puts    *breakpoint
	// flow is that of the latest put of content.
	flow atomic.Pointer[scheduling.Flow]
	// halfway is the instant at which half of content was written.
	halfway volume.Instant
}

func newLongTail(t *testing.T) *longTail {
	l := &longTail{content: generateData(1, longTailBytes), memory: scheduling.NewMemoryBudget(scheduling.MinMemoryBytes, nil), puts: newBreakpoint()}
	l.memory.Tails = scheduling.NewMemoryPool(longTailBytes/3, longTailBytes/3)
	limits := smallLimits
	limits.VolumeBytes, limits.BatchBytes, limits.CacheBytes, limits.DirectQueueBytes = limits.NodeBytes, 64<<10, limits.NodeBytes, 0
	l.fixture = newFixture(t, volumetest.Options{Limits: limits, Memory: l.memory})
	l.writer = l.createStableDisk("data")
	require.NoError(t, l.resizeVolume("data", longTailBytes))
	isContent := map[block.Hash]bool{}
	for content := range slices.Chunk(l.content, block.Size) {
		isContent[block.ComputeHash(content)] = true
	}
	l.Pool.SetHooks(pooltest.Hooks{BeforePut: func(ctx context.Context, blocks []block.Block, options pool.PutOptions) error {
		if !isContent[blocks[0].Hash] {
			return nil
		}
		l.flow.Store(options.Flow)
		return l.puts.waitForResume(ctx)
	}})
	const writeBytes = 8 * block.Size
	for offset := 0; offset < longTailBytes; offset += writeBytes {
		if offset == longTailBytes/2 {
			l.halfway = l.readInstant()
		}
		l.writer.writeData(block.Offset(offset), l.content[offset:][:writeBytes])
	}
	return l
}

// requireHistory resumes the puts, and checks the present and a past state.
func (l *longTail) requireHistory() {
	require.Zero(l.t, l.getRecord("data").PublishedSequence)
	close(l.puts.resumed)
	requireSameBytes(l.t, l.content, l.readAt("data", volume.Instant{}))
	requireSameBytes(l.t, append(generateData(1, longTailBytes/2), make([]byte, longTailBytes/2)...), l.readAt("data", l.halfway))
}

func TestTailOutgrowsMemoryWithoutUrgentDestage(t *testing.T) {
	l := newLongTail(t)
	l.writer.requireData(0, l.content)
	require.LessOrEqual(t, l.memory.Tails.GetUsedBytes(), l.memory.Tails.GetHeavyCapacity())
	require.Equal(t, scheduling.ClassDestage, l.flow.Load().GetClass())
	published := make(chan error, 1)
	go func() { published <- l.manager.PublishWrites(l.ctx, l.getRecord("data").ID) }()
	l.waitUntil("the destage is urgent", func() bool { return l.flow.Load().GetClass() == scheduling.ClassUrgent })
	l.requireHistory()
	require.NoError(t, l.waitForResult(published))
	l.detachVolume("data")
	require.Zero(t, l.memory.Tails.GetUsedBytes())
}

func TestNextWriterServesBeforeALongTailIsPublished(t *testing.T) {
	t.Parallel()
	for name, endWriter := range map[string]func(*longTail){
		"forced attach": func(*longTail) {},
		"detach":        func(l *longTail) { l.detachVolume("data") },
		"two crashes": func(l *longTail) {
			l.CrashNode(0)
			l.CrashNode(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLongTail(t)
			endWriter(l)
			successor := l.attachVolume("data", 1)
			copy(l.content[block.Size-2:], "patch")
			successor.writeData(block.Size-2, []byte("patch"))
			successor.requireData(0, l.content)
			l.requireHistory()
		})
	}
}

func TestScanOfAnInheritedTailMakesItsDestageUrgent(t *testing.T) {
	l := newLongTail(t)
	previousFlow := l.flow.Load()
	successor := l.attachVolume("data", 1)
	l.waitUntil("the next writer destages", func() bool { return l.flow.Load() != previousFlow })
	successor.requireData(0, l.content[:block.Size])
	require.Equal(t, scheduling.ClassDestage, l.flow.Load().GetClass())
	for offset := 0; offset < longTailBytes; offset += 16 * block.Size {
		successor.requireData(block.Offset(offset), l.content[offset:][:block.Size])
	}
	require.Equal(t, scheduling.ClassUrgent, l.flow.Load().GetClass())
	l.requireHistory()
}

func TestLongTailWithLostMembersIsUnhealthyUntilItIsPublished(t *testing.T) {
	l := newLongTail(t)
	countProblems := func() int {
		health, err := l.manager.GetHealth(l.ctx)
		require.NoError(t, err)
		return len(health.Problems)
	}
	l.CrashNode(1)
	l.CrashNode(2)
	l.StartNode(1)
	l.waitUntil("the segment is closed", func() bool { return l.getRecord("data").Segments[0].Closed })
	l.writer.requireData(0, l.content)
	require.Equal(t, 1, countProblems())
	close(l.puts.resumed)
	l.waitUntil("the log is healthy", func() bool { return countProblems() == 0 })
	l.writer.requireData(0, l.content)
}

func TestWriterReadsEvictedWritesThatAnotherNodeHasPublished(t *testing.T) {
	l := newLongTail(t)
	l.IsolateNode(0)
	l.requireHistory()
	l.Heal()
	l.writer.requireData(0, l.content)
}

func TestWriterStopsOnceAnEvictedWriteHasNoCopy(t *testing.T) {
	l := newLongTail(t)
	for _, segment := range l.getRecord("data").Segments {
		for _, node := range l.Nodes {
			node.Store.DropSegment(logstore.SegmentInfo{ID: segment.ID, IsUsed: true})
		}
	}
	require.ErrorIs(t, l.writer.Read(l.ctx, longTailBytes/2, make([]byte, 1)), volume.ErrDataLost)
	require.ErrorIs(t, l.writer.tryWrite(0, generateBlock(1)), volume.ErrDataLost)
}

func TestDrainShortensATailWhileWritesContinue(t *testing.T) {
	l := newLongTail(t)
	ctx, stopWrites := context.WithCancel(l.ctx)
	var writing, draining sync.WaitGroup
	writing.Go(func() {
		for seed := 2; ctx.Err() == nil && <-l.writer.startWrite(0, generateBlock(seed)) == nil; seed++ {
			copy(l.content, generateBlock(seed))
		}
	})
	volumeID := l.getRecord("data").ID
	var isShort bool
	draining.Go(func() {
		// Only a call that may have timed out, as the blocked puts can cause, is repeated.
		for mayHaveTimedOut := true; mayHaveTimedOut; {
			startTime := time.Now()
			l.manager.DrainForMove(l.ctx, volumeID)
			isShort = l.hasBlock(l.content[longTailBytes-2*smallLimits.ShortTailBytes:][:block.Size])
			mayHaveTimedOut = time.Since(startTime) >= volume.WriterProgressTimeout
		}
	})
	l.waitUntil("the destage is urgent", func() bool { return l.flow.Load().GetClass() == scheduling.ClassUrgent })
	close(l.puts.resumed)
	draining.Wait()
	stopWrites()
	writing.Wait()
	require.True(t, isShort, "the drain has returned with a long tail")
	l.writer.requireData(0, l.content)
}

func TestRestoreKeepsTheLongTailThatItReplaces(t *testing.T) {
	l := newLongTail(t)
	restored := make(chan error, 1)
	request := volume.RestoreRequest{Name: "data", To: volume.Instant{Time: l.getRecord("data").PublishedTime}, Force: true}
	var result volume.RestoreResult
	go func() {
		var err error
		result, err = l.manager.Restore(l.ctx, request)
		restored <- err
	}()
	l.waitUntil("the writer is fenced", func() bool { return l.GetBackend(l.writer.attachment) == nil })
	close(l.puts.resumed)
	require.NoError(t, l.waitForResult(restored))
	l.attachVolume("data", 1).requireData(0, make([]byte, longTailBytes))
	requireSameBytes(t, l.content, l.readAt("data", volume.Instant{Time: result.UndoTime}))
}

func (f *fixture) findCoordinatorIndex(name string) int {
	volumeCoordinator := f.Log.Members.GetSnapshot().SelectCoordinator(uint64(f.getRecord(name).ID))
	return slices.IndexFunc(f.Nodes, func(node *volumetest.Node) bool { return node.Name == volumeCoordinator })
}

func TestMaintenanceProceedsWithoutAnOwnerThatAnswersButIsDown(t *testing.T) {
	l := newLongTail(t)
	writerFlow := l.flow.Load()
	l.detachVolume("data")
	l.waitUntil("the owner destages", func() bool { return l.flow.Load() != writerFlow })
	l.Pool.SetHooks(pooltest.Hooks{}) // Its put stays blocked.
	l.Log.Members.SetUp(l.Nodes[l.findCoordinatorIndex("data")].Name, false)
	l.waitUntil("the tail is published", func() bool { return len(l.getRecord("data").Segments) == 0 })
	requireSameBytes(t, l.content, l.readAt("data", volume.Instant{}))
}

func TestFenceProceedsWithoutAnOwnerThatIsCutOffFromTheCatalog(t *testing.T) {
	l := newLongTail(t)
	coordinatorIndex := l.findCoordinatorIndex("data")
	l.Nodes[coordinatorIndex].CatalogStore.SetUnavailable(true)
	deleted := make(chan error, 1)
	go func() {
		deleted <- l.Nodes[(coordinatorIndex+1)%len(l.Nodes)].Manager.Delete(l.ctx, volume.DeleteRequest{Name: "data", Force: true})
	}()
	l.waitUntil("the writer is fenced", func() bool { return l.GetBackend(l.writer.attachment) == nil })
	close(l.puts.resumed)
	require.NoError(t, l.waitForResult(deleted))
	require.Empty(t, l.getRecord("data").Segments)
}

func TestSlowVolumeIsDestagedBeforeItIsPaced(t *testing.T) {
	limits := smallLimits
	limits.BatchBytes, limits.DirectQueueBytes = limits.NodeBytes, 0
	f := newFixture(t, volumetest.Options{Limits: limits})
	f.createStableDisk("data").writeData(0, generateData(1, int(limits.VolumeBytes/4)))
	f.waitUntil("a quarter of the share is published", func() bool { return f.getRecord("data").PublishedSequence > 0 })
}

// corruptLogCopy reports whether the node's log has pattern.
func (f *fixture) corruptLogCopy(node *volumetest.Node, pattern []byte) (isCorrupted bool) {
	names, err := node.Disk.List("/log")
	require.NoError(f.t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		file, err := node.Disk.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(f.t, err)
		content, err := io.ReadAll(file)
		require.NoError(f.t, err)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			_, err = file.WriteAt([]byte{^pattern[0]}, int64(offset))
			isCorrupted = true
		}
		require.NoError(f.t, errors.Join(err, file.Close()))
	}
	return isCorrupted
}

func TestEvictedWriteSurvivesTwoCorruptCopies(t *testing.T) {
	l := newLongTail(t)
	corruptCount := 0
	for index := 0; corruptCount < 2; index++ {
		isCorrupted := l.corruptLogCopy(l.Nodes[index], l.content[longTailBytes/2:][:64])
		if isCorrupted {
			corruptCount++
		}
	}
	l.attachVolume("data", 0).requireData(0, l.content)
	l.requireHistory()
}
