package timeindex

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// modelStep is an entry, a resize if sizeBytes is set, or a restore if image is set.
type modelStep struct {
	Entry
	sizeBytes uint64
	image     []block.Hash
}

// model runs an index beside a plain list of its history.
type model struct {
	*fixture
	blockCount  int
	steps       []modelStep
	events      []Event
	horizon     clock.Timestamp
	hasHeldData bool
	// baseRoot was the root at the GC floor baseFloor.
	baseRoot  block.Hash
	baseFloor id.Generation
	extended  extendedRoot
	// rewriteCount counts the expiries and clones.
	rewriteCount int
}

func TestIndexMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &model{
			fixture:    newFixture(t, smallGeometry, rapid.SampledFrom([]int{noCache, 16 << 10}).Draw(t, "cacheBytes")),
			blockCount: rapid.SampledFrom([]int{8, 60, 400}).Draw(t, "blockCount"),
		}
		m.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m.steps = []modelStep{{sizeBytes: uint64(m.blockCount) * block.Size}}
		m.publishChange(Change{SizeBytes: m.steps[0].sizeBytes})
		t.Repeat(map[string]func(*rapid.T){
			"write":          m.writeEntries,
			"write again":    m.writeEntries,
			"merge":          func(t *rapid.T) { require.NoError(t, m.index.Merge(m.ctx, blockstore.NoReserve, pool.GetOptions{})) },
			"finish merges":  func(*rapid.T) { m.finishMerges() },
			"reopen":         func(*rapid.T) { m.index = m.openIndex(m.index.GetRoot()) },
			"discard update": m.discardUpdate,
			"restore":        m.restoreInstant,
			"clone":          m.switchToClone,
			"trim":           m.raiseHorizon,
			"expire":         m.expireRange,
			"collect":        m.checkWalk,
			"walk since":     m.checkWalkSince,
			"extension":      m.checkExtension,
			"diff":           m.checkDiff,
			"history":        m.checkHistory,
			"remote lookup":  m.checkRemoteLookup,
			"":               m.checkViews,
		})
	})
}

func (m *model) getState(instant clock.Timestamp) (image []block.Hash, sizeBytes uint64) {
	image = make([]block.Hash, m.blockCount)
	for _, step := range m.steps {
		switch {
		case step.Time > instant:
		case step.sizeBytes != 0:
			sizeBytes = step.sizeBytes
		case step.image != nil:
			copy(image, step.image)
		default:
			applyEntries(image, step.Entry)
		}
	}
	return image, sizeBytes
}

func (m *model) selectInstant() clock.Timestamp {
	first := max(m.horizon, 999)
	return first + clock.Timestamp(m.random.Int64N(int64(m.now-first)+1))
}

func (m *model) makeEntries(t *rapid.T) []Entry {
	entries := make([]Entry, rapid.SampledFrom([]int{1, 3, 10, 40, 200}).Draw(t, "count"))
	isSequential, zeroPercent := rapid.Bool().Draw(t, "isSequential"), rapid.SampledFrom([]int{0, 3, 30}).Draw(t, "zeroPercent")
	next := m.random.IntN(m.blockCount)
	for i := range entries {
		if next = (next + 1) % m.blockCount; !isSequential {
			next = m.random.IntN(m.blockCount)
		}
		m.now += clock.Timestamp(m.random.IntN(3))
		entries[i] = Entry{Time: m.now, Block: block.Index(next), Hash: makeHash(m.random.Uint64N(500)), StoredSize: m.random.Uint32N(4097)}
		if m.random.IntN(100) < zeroPercent {
			limit := min(m.blockCount-next, []int{2, 5, 20, 400}[m.random.IntN(4)])
			entries[i] = Entry{Time: m.now, Block: block.Index(next), Count: uint64(1 + m.random.IntN(limit))}
		}
	}
	return entries
}

func (m *model) writeEntries(t *rapid.T) {
	change := Change{Entries: m.makeEntries(t)}
	for _, entry := range change.Entries {
		m.steps = append(m.steps, modelStep{Entry: entry})
		m.hasHeldData = m.hasHeldData || !entry.Hash.IsZero()
	}
	if m.random.IntN(3) == 0 {
		change.Time, change.SizeBytes = change.Entries[len(change.Entries)/2].Time, m.index.GetView().SizeBytes()+block.Size
		m.steps = append(m.steps, modelStep{Entry: Entry{Time: change.Time}, sizeBytes: change.SizeBytes})
	}
	for range m.random.IntN(4) {
		change.Events = append(change.Events, Event{Time: m.now, Kind: EventAttach, Detail: strconv.Itoa(m.random.IntN(1000))})
	}
	m.events = append(m.events, change.Events...)
	if m.random.IntN(8) == 0 {
		m.horizon = m.selectInstant()
		change.TrimBefore = m.horizon
	}
	m.publishChange(change)
}

func (m *model) discardUpdate(t *rapid.T) {
	update, err := m.index.Prepare(m.ctx, Change{Entries: m.makeEntries(t), TrimBefore: m.selectInstant()})
	require.NoError(t, err)
	m.index.Discard(update)
}

func (m *model) restoreInstant(*rapid.T) {
	instant := m.selectInstant()
	image, _ := m.getState(instant)
	m.now++
	m.steps = append(m.steps, modelStep{Entry: Entry{Time: m.now}, image: image})
	m.publishWithAnyReserve(Change{RestoreTo: m.getViewAt(instant), Time: m.now})
}

// publishWithAnyReserve publishes about half of the changes as on a full pool.
func (m *model) publishWithAnyReserve(change Change) {
	if m.now%2 == 0 {
		change.PutOptions.Reserve = blockstore.IndexReserve
	}
	change.AllowsRanges = m.random.IntN(4) > 0
	m.publishChange(change)
}

func (m *model) switchToClone(t *rapid.T) {
	m.rewriteCount++
	instant, sourceRoot, expected := m.selectInstant(), m.index.GetRoot(), m.getRetainedData()
	view := m.getViewAt(instant)
	image, sizeBytes := m.getState(instant)
	m.steps, m.events, m.horizon = []modelStep{{sizeBytes: sizeBytes}, {image: image}}, nil, m.now
	m.index = m.openIndex(block.Hash{})
	m.publishWithAnyReserve(Change{RestoreTo: view, Time: m.now})
	require.Equal(t, expected, m.collectGarbage(sourceRoot))
}

func (m *model) raiseHorizon(t *rapid.T) {
	horizon := m.selectInstant()
	if rapid.Bool().Draw(t, "isRecent") {
		horizon = max(m.horizon, m.now-clock.Timestamp(m.random.IntN(4)))
	}
	retainedCount := len(m.getRetainedData())
	if m.horizon = horizon; len(m.getRetainedData()) < retainedCount {
		require.True(t, m.index.NeedsTrim(horizon))
	}
	m.publishWithAnyReserve(Change{TrimBefore: horizon})
	require.False(t, m.index.NeedsTrim(horizon))
	_, err := m.index.GetViewAt(m.ctx, horizon-1)
	require.ErrorIs(t, err, ErrBeforeHorizon)
}

// expireRange replaces the steps of a range with their result. The range may start before the horizon, and end after the last step.
func (m *model) expireRange(t *rapid.T) {
	m.rewriteCount++
	from := m.selectInstant() - 2
	to := from + 1 + clock.Timestamp(m.random.IntN(rapid.SampledFrom([]int{3, 30, 600}).Draw(t, "maxLength")))
	image, sizeBytes := m.getState(to)
	var earlier, later []modelStep
	var lastTime clock.Timestamp
	for _, step := range m.steps {
		if lastTime = max(lastTime, step.Time); step.Time <= max(from, m.horizon) {
			earlier = append(earlier, step)
		} else if step.Time > to {
			later = append(later, step)
		}
	}
	if len(earlier)+len(later) < len(m.steps) {
		timestamp := Entry{Time: min(to, lastTime)}
		m.steps = slices.Concat(earlier, []modelStep{{Entry: timestamp, sizeBytes: sizeBytes}, {Entry: timestamp, image: image}}, later)
	}
	m.publishWithAnyReserve(Change{Expire: clock.OpenInterval{From: from, To: to}})
	for _, bound := range []clock.Timestamp{max(from, m.horizon), max(to, m.horizon)} {
		expected, _ := m.getState(bound)
		requireEqualImages(t, expected, m.readImage(m.getViewAt(bound), m.blockCount))
	}
	children := m.index.state.Load().root.timeline.children
	require.True(t, slices.IsSortedFunc(children, func(a, b timelineRef) int { return int(b.height) - int(a.height) }))
}

func collectHashes(hashes []block.Hash) hashSet {
	set := hashSet{}
	for _, hash := range hashes {
		set[hash] = true
	}
	delete(set, block.Hash{})
	return set
}

func (m *model) getRetainedData() hashSet {
	hashes, _ := m.getState(m.horizon)
	for _, step := range m.steps {
		if step.Time > m.horizon {
			hashes = append(append(hashes, step.Hash), step.image...)
		}
	}
	return collectHashes(hashes)
}

func (m *model) checkWalk(t *rapid.T) {
	require.Equal(t, m.getRetainedData(), m.collectGarbage())

	// The pages of WalkLive alone must serve the newest state.
	image, _ := m.getState(m.now)
	replica, data := newFixture(t, smallGeometry, noCache), hashSet{}
	require.NoError(t, m.store.NewWalker(m.blocks, func(hash block.Hash) {
		encoded, err := m.blocks.GetEncoded(m.ctx, hash, pool.GetOptions{})
		require.NoError(t, err)
		_, err = replica.blocks.Put(m.ctx, []block.Block{{Hash: hash, Encoded: encoded}}, pool.PutOptions{})
		require.NoError(t, err)
	}, data.addHash).WalkLive(m.ctx, m.index.GetRoot()))
	require.Equal(t, collectHashes(image), data)
	requireEqualImages(t, image, replica.readImage(replica.openIndex(m.index.GetRoot()).GetView(), m.blockCount))
}

func requireEqualImages(t require.TestingT, expected, actual []block.Hash) {
	require.Len(t, actual, len(expected))
	for i := range expected {
		if expected[i] != actual[i] {
			require.Equal(t, expected[i].String(), actual[i].String(), "block %d", i)
		}
	}
}

// listSpans returns the maximal spans within bounds whose blocks satisfy isIncluded.
func listSpans(bounds span, isIncluded func(block.Index) bool) (spans []span) {
	for i := bounds.first; i < bounds.end; i++ {
		switch {
		case !isIncluded(i):
		case len(spans) > 0 && spans[len(spans)-1].end == i:
			spans[len(spans)-1].end++
		default:
			spans = append(spans, span{i, i + 1})
		}
	}
	return spans
}

func (m *model) checkDiff(t *rapid.T) {
	instantA, instantB := m.selectInstant(), m.selectInstant()
	imageA, _ := m.getState(instantA)
	imageB, _ := m.getState(instantB)
	expected := listSpans(span{0, block.Index(m.blockCount)}, func(i block.Index) bool { return imageA[i] != imageB[i] })
	if m.blockCount <= 60 { // Larger views may be sampled.
		var addedCount uint64
		for _, added := range listSpans(span{0, block.Index(m.blockCount)}, func(i block.Index) bool { return imageA[i] != imageB[i] && !imageA[i].IsZero() }) {
			addedCount += added.getLength()
		}
		estimate, err := m.getViewAt(instantA).EstimateBlockCount(m.ctx, m.getViewAt(instantB))
		require.NoError(t, err)
		require.Equal(t, addedCount, estimate)
	}
	limit := rapid.SampledFrom([]int{m.blockCount, 2}).Draw(t, "limit")
	var actual []span
	require.NoError(t, Diff(m.ctx, m.getViewAt(instantA), m.getViewAt(instantB), func(first block.Index, count uint64) bool {
		actual = append(actual, span{first, first + block.Index(count)})
		return len(actual) < limit
	}))
	require.Equal(t, expected[:min(len(expected), limit)], actual)
}

func (m *model) checkHistory(t *rapid.T) {
	from, width := m.selectInstant()-20, time.Duration(1+m.random.IntN(100))
	to := from + clock.Timestamp(1+m.random.IntN(500))
	history, err := m.index.ReadHistory(m.ctx, from, to, width)
	require.NoError(t, err)
	isExcluded := func(instant clock.Timestamp) bool { return instant < max(from, m.horizon) || instant >= to }
	var expected []Bucket
	for start := from; start < to; start = start.Add(width) {
		expected = append(expected, Bucket{Start: start})
	}
	for _, step := range m.steps {
		if isExcluded(step.Time) || step.Time == m.horizon {
			continue
		}
		bucket := &expected[step.Time.Sub(from)/width]
		if bucket.ZeroedBytes += step.Count * block.Size; !step.Hash.IsZero() {
			bucket.WriteCount++
			bucket.WrittenBytes += block.Size
			bucket.StoredBytes += uint64(step.StoredSize)
			if step.StoredSize >= block.Size {
				bucket.IncompressibleBytes += block.Size
			}
		}
	}
	for i := range history.Buckets {
		history.Buckets[i].OverwrittenShare = 0 // It is an estimate, with a test of its own.
	}
	require.Equal(t, expected, history.Buckets)
	events := slices.DeleteFunc(slices.Clone(m.events), func(event Event) bool { return isExcluded(event.Time) })
	require.Equal(t, append([]Event(nil), events...), history.Events)
}

func (m *model) checkViews(t *rapid.T) {
	require.Equal(t, m.hasHeldData, m.index.HasHeldData())
	for _, instant := range []clock.Timestamp{m.horizon, m.selectInstant(), m.now} {
		view := m.getViewAt(instant)
		image, sizeBytes := m.getState(instant)
		require.Equal(t, sizeBytes, view.SizeBytes())
		requireEqualImages(t, image, m.readImage(view, m.blockCount))

		first := m.random.IntN(m.blockCount)
		hashes := make([]block.Hash, min(1+m.random.IntN(3), m.blockCount-first))
		require.NoError(t, view.Lookup(m.ctx, block.Index(first), hashes))
		requireEqualImages(t, image[first:first+len(hashes)], hashes)

		bounds := span{block.Index(first), block.Index(first + m.random.IntN(m.blockCount-first+1))}
		actual, position := map[bool][]span{}, bounds.first
		require.NoError(t, view.ListExtents(m.ctx, bounds.first, bounds.getLength(), func(first block.Index, count uint64, allocated bool) bool {
			require.Equal(t, position, first)
			position += block.Index(count)
			actual[allocated] = append(actual[allocated], span{first, position})
			return true
		}))
		for _, allocated := range []bool{false, true} {
			require.Equal(t, listSpans(bounds, func(i block.Index) bool { return image[i].IsZero() != allocated }), actual[allocated])
		}
	}
}
