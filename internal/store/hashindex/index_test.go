package hashindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

var errInjected = errors.New("injected failure")

func skipYield() error { return nil }

func makeEntry(seed int) Entry {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	entry := Entry{
		Stamp: id.Generation(random.Uint64()), Pack: random.Uint32(), Offset: random.Uint32(),
		StoredSize: 1 + random.Uint32N(1<<24-1), ContentSize: random.Uint32N(1 << 24),
	}
	for offset := 0; offset < block.HashSize; offset += 8 {
		binary.LittleEndian.PutUint64(entry.Hash[offset:], random.Uint64())
	}
	return entry
}

// makeSkewedHash gives half of the hashes one of three prefixes, so that a prefix spans pages.
func makeSkewedHash(seed int) block.Hash {
	hash := makeEntry(seed).Hash
	if prefixes := []uint64{0, 1 << 63, math.MaxUint64}; seed%6 < len(prefixes) {
		binary.BigEndian.PutUint64(hash[:], prefixes[seed%6])
	}
	return hash
}

func openIndex(t require.TestingT, fs vfs.FS, segmentEntryCount uint32) (*Index, []byte) {
	index, metadata, err := Open(Config{FS: fs, Directory: "/index", SegmentEntryCount: segmentEntryCount})
	require.NoError(t, err)
	return index, metadata
}

func insertEntries(index *Index, firstSeed, count int) error {
	for seed := range count {
		index.Apply([]Change{{Entry: makeEntry(firstSeed + seed)}})
	}
	index.Freeze(nil)
	return index.Flush(skipYield)
}

func readCursor(cursor *Cursor) (entries []Entry, err error) {
	defer cursor.Close()
	for {
		entry, err := cursor.ReadNext()
		if err != nil || !entry.Exists() {
			return entries, err
		}
		entries = append(entries, entry)
	}
}

type model map[block.Hash]Entry

func (m model) listEntries(bounds Range) []Entry {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(m)), func(e Entry) bool { return !bounds.contains(getPrefix(&e.Hash)) })
	slices.SortFunc(entries, func(a, b Entry) int { return a.Hash.Compare(b.Hash) })
	return entries
}

// stateMachine compares an Index with a map. The metadata of a Freeze is its position in frozenStates.
type stateMachine struct {
	fs           *vfs.MemFS
	index        *Index
	universe     []block.Hash
	state        model
	frozenStates []model
	flushedState int
	// operationsUntilFailure makes all file operations fail when it is zero. It is negative outside injectFailure.
	operationsUntilFailure atomic.Int64

	// cursor was opened before the last action, and must still return cursorEntries.
	cursor        *Cursor
	cursorEntries []Entry
}

func (m *stateMachine) openIndex(t *rapid.T) {
	m.operationsUntilFailure.Store(-1)
	var metadata []byte
	m.index, metadata = openIndex(t, errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if m.operationsUntilFailure.Load() == 0 {
			return errInjected
		}
		m.operationsUntilFailure.Add(-1)
		return nil
	})), 100)
	recovered, _ := binary.Uvarint(metadata)
	require.GreaterOrEqual(t, int(recovered), m.flushedState)
	m.frozenStates, m.flushedState = m.frozenStates[:recovered+1], int(recovered)
	m.state = maps.Clone(m.frozenStates[recovered])
}

func (m *stateMachine) closeIndex() {
	if m.cursor != nil {
		m.cursor.Close()
		m.cursor = nil
	}
	m.index.Close()
}

func (m *stateMachine) injectFailure(t *rapid.T, operation func(yield func() error) error) (succeeded bool) {
	if rapid.Bool().Draw(t, "fails") {
		m.operationsUntilFailure.Store(rapid.Int64Range(0, 120).Draw(t, "operations"))
	}
	err := operation(skipYield)
	if m.operationsUntilFailure.Store(-1); err != nil {
		require.ErrorIs(t, err, errInjected)
	}
	return err == nil
}

func (m *stateMachine) Apply(t *rapid.T) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	deletePercent := rapid.SampledFrom([]int{0, 5, 90}).Draw(t, "deletePercent")
	replacePercent := rapid.SampledFrom([]int{3, 100}).Draw(t, "replacePercent")
	var changes []Change
	for range rapid.SampledFrom([]int{1, 30, 300}).Draw(t, "count") {
		entry := makeEntry(random.Int())
		entry.Hash = m.universe[random.IntN(len(m.universe))]
		_, exists := m.state[entry.Hash]
		switch {
		case exists && random.IntN(100) < deletePercent:
			entry = Entry{Hash: entry.Hash}
			delete(m.state, entry.Hash)
		case !exists || random.IntN(100) < replacePercent:
			m.state[entry.Hash] = entry
		default:
			continue
		}
		changes = append(changes, Change{entry, exists})
	}
	m.index.Apply(changes)
}

func (m *stateMachine) Freeze(*rapid.T) {
	m.index.Freeze(binary.AppendUvarint(nil, uint64(len(m.frozenStates))))
	m.frozenStates = append(m.frozenStates, maps.Clone(m.state))
}

func (m *stateMachine) Flush(t *rapid.T) {
	if m.injectFailure(t, m.index.Flush) {
		m.flushedState = len(m.frozenStates) - 1
	}
}

func (m *stateMachine) AddRuns(t *rapid.T) {
	for range rapid.IntRange(1, 4).Draw(t, "runs") {
		m.Apply(t)
		m.Freeze(t)
		m.Flush(t)
	}
}

func (m *stateMachine) Merge(t *rapid.T) { m.injectFailure(t, m.index.Merge) }

func (m *stateMachine) Crash(t *rapid.T) {
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: 50 * rapid.IntRange(0, 2).Draw(t, "unsynced"),
		RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
	})
	m.closeIndex()
	m.openIndex(t)
}

func (m *stateMachine) Check(t *rapid.T) {
	entries, err := m.index.GetMany(m.universe)
	require.NoError(t, err)
	for i, entry := range entries {
		if expected := m.state[m.universe[i]]; entry != expected && (entry.Exists() || expected.Exists()) {
			require.Equal(t, expected, entry)
		}
	}
	if cursor := m.cursor; cursor != nil {
		m.cursor = nil
		entries, err = readCursor(cursor)
		require.NoError(t, err)
		require.True(t, slices.Equal(m.cursorEntries, entries))
	}
	bound := rapid.Custom(func(t *rapid.T) uint64 {
		return getPrefix(&m.universe[rapid.IntRange(0, 59).Draw(t, "hash")]) + rapid.Uint64Range(0, 1).Draw(t, "distance")
	})
	bounds := Range{First: bound.Draw(t, "first"), Last: bound.Draw(t, "last")}
	m.cursorEntries = m.state.listEntries(bounds)
	m.cursor, err = m.index.OpenCursor(bounds)
	require.NoError(t, err)
}

func TestOperationsFailuresAndCrashesMatchModel(t *testing.T) {
	universe := make([]block.Hash, 720)
	for i := range universe {
		universe[i] = makeSkewedHash(i)
	}
	rapid.Check(t, func(t *rapid.T) {
		m := &stateMachine{fs: vfs.NewCrashableMem(), universe: universe, frozenStates: []model{{}}}
		m.openIndex(t)
		t.Repeat(rapid.StateMachineActions(m))
		m.closeIndex()
	})
}

func TestLookupReadsOnePageAndAbsentHashNone(t *testing.T) {
	const flushCount, flushSize, entryCount = 11, 3000, 11 * 3000
	var readCount atomic.Int64
	index, _ := openIndex(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})), 0)
	defer index.Close()
	for i := range flushCount {
		require.NoError(t, errors.Join(insertEntries(index, i*flushSize, flushSize), index.Merge(skipYield)))
	}
	require.Equal(t, 5, index.GetStatistics().RunCount)
	for firstSeed, expectedReadCount := range map[int]int{0: entryCount, entryCount: 0} {
		readCount.Store(0)
		for seed := range entryCount {
			entry, err := index.Get(makeEntry(firstSeed + seed).Hash)
			require.NoError(t, err)
			require.Equal(t, firstSeed == 0, entry.Exists())
		}
		require.InDelta(t, expectedReadCount, readCount.Load(), 0.003*entryCount)
	}
}

func TestDeletesKeepMemoryWithinTwoBytesPerEntry(t *testing.T) {
	const entryCount, deleteCount = 48_000, 2000
	fs := vfs.NewMem()
	index, _ := openIndex(t, fs, 0)
	defer index.Close()
	require.NoError(t, insertEntries(index, 0, entryCount))
	require.Greater(t, index.GetStatistics().MemoryBytes, uint64(minMappedBytes))
	for liveCount := entryCount; liveCount > 0; {
		for range deleteCount {
			liveCount--
			index.Apply([]Change{{Entry: Entry{Hash: makeEntry(liveCount).Hash}, Replaces: true}})
		}
		index.Freeze(nil)
		require.NoError(t, errors.Join(index.Flush(skipYield), index.Merge(skipYield)))
		require.LessOrEqual(t, index.GetStatistics().MemoryBytes, uint64(2*liveCount))
	}
	names, err := fs.List("/index")
	require.NoError(t, err)
	require.Equal(t, []string{manifestName}, names)
}

func TestPartialMergeKeepsTombstones(t *testing.T) {
	index, _ := openIndex(t, vfs.NewMem(), 0)
	defer index.Close()
	require.NoError(t, insertEntries(index, 0, 1000))
	index.Apply([]Change{{Entry: Entry{Hash: makeEntry(0).Hash}, Replaces: true}})
	for i := range 4 {
		require.NoError(t, insertEntries(index, 1000+10*i, 10))
	}
	require.NoError(t, index.Merge(skipYield))
	require.Equal(t, 2, index.GetStatistics().RunCount)
	entry, err := index.Get(makeEntry(0).Hash)
	require.NoError(t, err)
	require.False(t, entry.Exists())
}

func TestLargeMergeIsIncremental(t *testing.T) {
	const runSize, segmentEntryCount, flushSize = 6000, 300, 5
	index, _ := openIndex(t, vfs.NewMem(), segmentEntryCount)
	defer index.Close()
	entryCount := 0
	for ; entryCount < 4*runSize; entryCount += runSize {
		require.NoError(t, insertEntries(index, entryCount, runSize))
	}
	initial, yieldCount := index.GetStatistics(), 0
	require.NoError(t, index.Merge(func() error {
		require.Less(t, index.GetStatistics().FileBytes, initial.FileBytes*11/10)
		require.Less(t, index.GetStatistics().RunCount, 16)
		if yieldCount++; yieldCount%6 != 0 {
			return nil
		}
		entryCount += flushSize
		return insertEntries(index, entryCount-flushSize, flushSize)
	}))
	require.Greater(t, entryCount, 4*runSize+32*flushSize)
	require.NoError(t, checkEntries(index, entryCount))
}

// checkEntries returns an error unless lookups and a scan find the entries of the first count seeds.
func checkEntries(index *Index, count int) error {
	cursor, err := index.OpenCursor(AllPrefixes)
	if err != nil {
		return err
	}
	if entries, err := readCursor(cursor); err != nil {
		return err
	} else if len(entries) < count {
		return fmt.Errorf("scan returned %d entries, expected at least %d", len(entries), count)
	}
	for seed := range count {
		expected := makeEntry(seed)
		if entry, err := index.Get(expected.Hash); err != nil {
			return err
		} else if entry != expected {
			return fmt.Errorf("lookup returned %v, expected %v", entry, expected)
		}
	}
	return nil
}

func TestConcurrentLookupsFlushesAndMerges(t *testing.T) {
	const flushSize = 60
	index, _ := openIndex(t, vfs.NewMem(), 200)
	defer index.Close()
	for count := 0; count < 60*flushSize; count += 2 * flushSize {
		var tasks errgroup.Group
		for worker := range 2 {
			tasks.Go(func() error { return insertEntries(index, count+worker*flushSize, flushSize) })
			tasks.Go(func() error { return index.Merge(skipYield) })
			tasks.Go(func() error { return checkEntries(index, count) })
		}
		require.NoError(t, tasks.Wait())
	}
}

func TestDamagedFileIsReportedAsCorrupt(t *testing.T) {
	const entryCount = 200
	config := Config{FS: vfs.NewMem(), Directory: "/index"}
	index, _ := openIndex(t, config.FS, 0)
	require.NoError(t, insertEntries(index, 0, entryCount))
	index.Close()
	names, err := config.FS.List(config.Directory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := config.FS.Open(config.getPath(name))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		variants := [][]byte{nil, content[:len(content)-1]}
		for offset := 0; offset < len(content); offset += 1 + len(content)/500 {
			variants = append(variants, slices.Concat(content[:offset], []byte{content[offset] ^ 4}, content[offset+1:]))
		}
		if strings.HasSuffix(name, segmentSuffix) {
			variants = append(variants, slices.Concat(content[:pageSize], content[:pageSize], content[2*pageSize:]))
		}
		for i, variant := range variants {
			require.NoError(t, fileio.ReplaceFile(config.FS, config.getPath(name), slices.Clone(variant)))
			if index, _, err = Open(config); err == nil {
				err = checkEntries(index, entryCount)
				index.Close()
			}
			require.ErrorIs(t, err, ErrCorrupt, "%s, variant %d", name, i)
		}
		require.NoError(t, fileio.ReplaceFile(config.FS, config.getPath(name), content))
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	_, _, err := parseManifest(frameManifest(formatVersion+1, nil))
	require.ErrorIs(t, err, ErrUnknownVersion)
}

func TestRunCountStaysBoundedWhenFlushesOutpaceMerges(t *testing.T) {
	const flushSize, entryCount = 100, 60_000
	index, _ := openIndex(t, vfs.NewMem(), 2*flushSize)
	defer index.Close()
	for count := 0; count < entryCount; count += flushSize {
		require.NoError(t, insertEntries(index, count, flushSize))
		_, err := index.mergeSegment(skipYield)
		require.NoError(t, errors.Join(err, index.MergeExcessRuns(skipYield)))
		require.Less(t, index.GetStatistics().RunCount, 70)
	}
	require.NoError(t, checkEntries(index, entryCount))
}
