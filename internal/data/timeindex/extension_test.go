package timeindex

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
)

// extendedRoot is the model at the previous call of checkExtension.
type extendedRoot struct {
	root  block.Hash
	floor id.Generation
	model *model
}

func (f *fixture) validateSince(base, root block.Hash) error {
	ignore := func(block.Hash) {}
	return f.store.NewWalker(f.blocks, ignore, ignore).ValidateSince(f.ctx, base, root, f.now)
}

// checkExtension requires that an accepted root has the earlier states, and that one whose earlier steps remain is accepted.
func (m *model) checkExtension(t *rapid.T) {
	previous := m.extended
	m.extended = extendedRoot{m.index.GetRoot(), m.floor, &model{fixture: &fixture{now: m.now}, blockCount: m.blockCount, steps: slices.Clone(m.steps), rewriteCount: m.rewriteCount}}
	m.now++ // Later steps follow the watermark.
	if previous.model == nil || previous.floor != m.floor {
		return
	}
	earlier, root := previous.model, m.index.GetRoot()
	require.NoError(t, m.validateSince(previous.root, root))
	instants := clock.Interval{Earliest: min(m.horizon, earlier.now), Latest: earlier.now}
	err := m.store.CheckExtension(m.ctx, m.blocks, previous.root, root, instants)
	if errors.Is(err, ErrNotExtension) {
		require.True(t, m.horizon > earlier.now || m.rewriteCount != previous.model.rewriteCount, "refused without a cause: %v", err)
		return
	}
	require.NoError(t, err)
	for instant := max(instants.Earliest, 999); instant <= instants.Latest; instant += 1 + (instants.Latest-instant)/8 {
		expected, _ := earlier.getState(instant)
		requireEqualImages(t, expected, m.readImage(m.getViewAt(instant), m.blockCount))
	}
}

// forgeRoot stores the result of edit for the current root, as a writer with a changed program could.
func (f *fixture) forgeRoot(edit func(*rootPage, editor)) block.Hash {
	forged := *f.index.state.Load().root
	e := f.store.newEditor(f.blocks, pool.GetOptions{}, pool.PutOptions{}, f.store.publishedBytes)
	edit(&forged, e)
	hash := e.writer.writePage(f.ctx, encodeRootPage(&forged))
	require.NoError(f.t, e.writer.flush(f.ctx))
	return hash
}

func TestForgedRootsAreNoExtensionsOrInvalid(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallGeometry, noCache)
	f.publishChange(Change{SizeBytes: 40 * block.Size, Entries: f.makeRandomWrites(300, 40)})
	base, watermark := f.index.GetRoot(), f.now
	instants := clock.Interval{Earliest: watermark - 100, Latest: watermark}
	f.now += 10
	splice := func(root *rootPage, e editor, start, end uint64, replacement ...record) {
		var err error
		root.timeline, err = e.replaceRecords(f.ctx, root.timeline, start, end, replacement)
		require.NoError(t, err)
	}
	appendRecord := func(root *rootPage, added record) {
		root.timeline.records = append(slices.Clip(root.timeline.records), added)
	}
	writeEventLeaf := func(e editor) timelineRef {
		return e.writeTimelinePage(f.ctx, timelineNode{records: []record{{kind: recordEvent, time: f.now, event: &Event{}}}})
	}
	var longReplay []record
	for index := range block.Index(2*maxReplayIntervals*smallGeometry.checkpointInterval + 2) {
		longReplay = append(longReplay, record{kind: recordZero, time: f.now - 1, extent: extent{span: span{index, index + 1}}})
	}
	for name, forgery := range map[string]struct {
		expected error
		edit     func(*rootPage, editor)
	}{
		"no change":         {nil, func(*rootPage, editor) {}},
		"permitted horizon": {nil, func(root *rootPage, _ editor) { root.earliestTime = instants.Earliest }},
		"later horizon":     {ErrNotExtension, func(root *rootPage, _ editor) { root.earliestTime = instants.Earliest + 1 }},
		"removed write":     {ErrNotExtension, func(root *rootPage, e editor) { splice(root, e, 250, 251) }},
		"backdated write": {ErrNotExtension, func(root *rootPage, _ editor) {
			appendRecord(root, record{kind: recordZero, time: watermark, extent: extent{span: span{0, 40}}})
		}},
		"other origin":     {ErrNotExtension, func(root *rootPage, _ editor) { root.origin = root.live }},
		"other live state": {ErrNotExtension, func(root *rootPage, _ editor) { root.live.levels = [levelCount]runRef{} }},
		// Each protected instant has its state, but a collection would delete the blocks.
		"state only in a checkpoint": {ErrNotExtension, func(root *rootPage, e editor) {
			_, start, err := e.findCheckpoint(f.ctx, root.timeline, instants.Earliest)
			require.NoError(t, err)
			splice(root, e, 0, start-1)
		}},
		"write after the watermark": {ErrCorruptPage, func(root *rootPage, _ editor) {
			appendRecord(root, record{kind: recordZero, time: f.now + 1, extent: extent{span: span{0, 1}}})
		}},
		"unordered records": {ErrCorruptPage, func(root *rootPage, _ editor) {
			root.timeline.records = []record{{kind: recordZero, time: 1, extent: extent{span: span{0, 1}}}}
		}},
		"overlong tail": {ErrCorruptPage, func(root *rootPage, _ editor) { root.tailCount = 1 << 30 }},
		"repeated subtree with other totals": {ErrCorruptPage, func(root *rootPage, e editor) {
			root.timeline = e.appendTimeline(f.ctx, root.timeline, []record{{kind: recordZero, time: f.now, extent: extent{span: span{0, 1}}}}, 0)
			repeated := root.timeline.children[0]
			repeated.firstTime, repeated.lastTime = f.now, f.now
			root.timeline.children = append(slices.Clip(root.timeline.children), repeated)
		}},
		// A walk does not skip the repetitions once they precede the horizon.
		"billions of repeated records": {ErrCorruptPage, func(root *rootPage, e editor) {
			root.timeline = e.appendTimeline(f.ctx, root.timeline, []record{{kind: recordZero, time: f.now, extent: extent{span: span{0, 1}}}}, 0)
			repeated := e.writeTimelinePage(f.ctx, timelineNode{records: []record{{kind: recordZero, time: f.now, extent: extent{span: span{0, 1}}}}})
			for range 10 {
				repeated = e.writeTimelinePage(f.ctx, timelineNode{children: slices.Repeat([]timelineRef{repeated}, 10)})
			}
			root.timeline.children = append(slices.Clip(root.timeline.children), repeated)
		}},
		// A chain of such pages has any depth, and overflows the stack of a walk.
		"subtree as high as its parent": {ErrCorruptPage, func(root *rootPage, e editor) {
			leaf := writeEventLeaf(e)
			inner := e.writeTimelinePage(f.ctx, timelineNode{children: []timelineRef{leaf, leaf}})
			root.events.children = []timelineRef{e.writeTimelinePage(f.ctx, timelineNode{children: []timelineRef{leaf, inner}})}
		}},
		// An append to each of the next two would write such a page.
		"rising heights": {ErrCorruptPage, func(root *rootPage, e editor) {
			leaf := writeEventLeaf(e)
			root.events.children = []timelineRef{leaf, e.writeTimelinePage(f.ctx, timelineNode{children: []timelineRef{leaf}})}
		}},
		"subtrees that lack their parent": {ErrCorruptPage, func(root *rootPage, e editor) {
			root.events.children = slices.Repeat([]timelineRef{writeEventLeaf(e)}, smallGeometry.timelineFanout)
		}},
		"long replay before a checkpoint": {ErrCorruptPage, func(root *rootPage, e editor) {
			root.timeline = e.appendTimeline(f.ctx, root.timeline, append(longReplay, record{kind: recordCheckpoint, time: f.now, checkpoint: &root.live}), 0)
		}},
		"long replay at the end": {ErrCorruptPage, func(root *rootPage, e editor) { root.timeline = e.appendTimeline(f.ctx, root.timeline, longReplay, 0) }},
		"long range": {ErrCorruptPage, func(root *rootPage, _ editor) {
			root.live.ranges = []recordRange{{root: base, end: maxRangeLength + 1}}
		}},
		"malformed leaf of a later checkpoint": {ErrCorruptPage, func(root *rootPage, e editor) {
			leaf := runRef{span: span{0, 1}, hash: e.writer.writePage(f.ctx, appendHeader(nil, pageKindRun)), extentCount: 1}
			appendRecord(root, record{kind: recordCheckpoint, time: f.now, checkpoint: &checkpoint{levels: [levelCount]runRef{leaf}}})
		}},
	} {
		root := f.forgeRoot(forgery.edit)
		err := f.validateSince(base, root)
		if err == nil {
			err = f.store.CheckExtension(f.ctx, f.blocks, base, root, instants)
		}
		require.ErrorIs(t, err, forgery.expected, name)
	}

	unvalidated, err := f.store.Open(f.ctx, f.blocks, f.forgeRoot(func(root *rootPage, e editor) {
		root.timeline = e.appendTimeline(f.ctx, root.timeline, append(longReplay, record{kind: recordCheckpoint, time: f.now, checkpoint: &root.live}), 0)
		root.tailCount = 0
	}))
	require.NoError(t, err)
	_, err = unvalidated.GetViewAt(f.ctx, f.now-1)
	require.ErrorContains(t, err, "needs a replay of")
}

// A switch-over drops the standby and gives its root to a writer, which must not take the live state for the origin.
func TestMergeKeepsTheHistoryUnderAForgedLiveState(t *testing.T) {
	t.Parallel()
	const blockCount = 12
	f := newFixture(t, smallGeometry, noCache)
	f.publishChange(Change{SizeBytes: blockCount * block.Size, Entries: f.makeSequentialWrites(blockCount)})
	base, first := f.index.GetRoot(), f.now-blockCount+1
	instants, expected := clock.Interval{Earliest: first, Latest: f.now}, f.readImage(f.getViewAt(first), blockCount)
	f.publishChange(Change{Entries: f.makeSequentialWrites(1)})
	forged := f.forgeRoot(func(root *rootPage, _ editor) { root.tailCount = root.replayCount })
	require.NoError(t, errors.Join(f.validateSince(base, forged), f.store.CheckExtension(f.ctx, f.blocks, base, forged, instants)))

	f.index = f.openIndex(forged)
	require.True(t, f.index.NeedsMerge())
	f.finishMerges()
	require.Equal(t, expected, f.readImage(f.getViewAt(first), blockCount))
}

func TestFollowingARootReadsFewPagesBetweenTrims(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultGeometry, noCache)
	f.publishChange(Change{Entries: f.makeRandomWrites(150_000, 50_000)})
	f.publishChange(Change{TrimBefore: f.now - 60_000}) // The state at this horizon needs a replay.
	base, watermark := f.index.GetRoot(), f.now
	f.publishChange(Change{Entries: f.makeRandomWrites(100, 50_000)})
	var pageCount atomic.Int64
	f.setHooks(func(context.Context) error {
		pageCount.Add(1)
		return nil
	})
	require.NoError(t, f.store.CheckExtension(f.ctx, f.blocks, base, f.index.GetRoot(), clock.Interval{Earliest: watermark - 20_000, Latest: watermark}))
	require.NoError(t, f.validateSince(base, f.index.GetRoot()))
	t.Logf("%d pages", pageCount.Load())
	require.Less(t, pageCount.Load(), int64(30))
}
