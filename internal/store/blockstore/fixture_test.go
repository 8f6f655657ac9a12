package blockstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 2 * time.Millisecond
)

// testingT is implemented by *testing.T, *testing.B and *rapid.T.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// makeBlock returns an incompressible block, a compressible one or a large page, depending on seed.
func makeBlock(seed int) block.Block {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	content := make([]byte, block.Size)
	if seed%50 == 49 {
		content = make([]byte, block.MaxPageSize)
	}
	_, _ = rand.NewChaCha8(key).Read(content[:len(content)>>(seed%3)])
	return block.New(content)
}

func makeBlocks(firstSeed, count int) []block.Block {
	blocks := make([]block.Block, count)
	for i := range blocks {
		blocks[i] = makeBlock(firstSeed + i)
	}
	return blocks
}

func makeConfig(fs vfs.FS, extraDirectories ...string) Config {
	return Config{FS: fs, Directories: append([]string{"/disk0"}, extraDirectories...), PackBytes: 128 << 10}
}

func openStore(t testingT, config Config) *Store {
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// putBlocks puts in small batches, so that the blocks spread over packs.
func putBlocks(t testingT, store *Store, blocks []block.Block, stamp id.Generation) {
	for batch := range slices.Chunk(blocks, 8) {
		require.NoError(t, store.Put(context.Background(), batch, stamp, PutOptions{}))
	}
}

func dropBlocks(t testingT, store *Store, blocks []block.Block, stamp id.Generation) Totals {
	dropped, err := store.DropIfStampAtMost(makeEntries(blocks, stamp))
	require.NoError(t, err)
	return dropped
}

func makeEntries(blocks []block.Block, stamp id.Generation) (entries []Entry) {
	for _, b := range blocks {
		entries = append(entries, Entry{Hash: b.Hash, Stamp: stamp})
	}
	return entries
}

func markNothing(Entry) (bool, error) { return false, nil }

func getBlock(store *Store, hash block.Hash) (encoded block.Encoded, err error) {
	err = visitBlocks(store, []block.Hash{hash}, func(stored block.Encoded) { encoded = slices.Clone(stored) })
	if err == nil && encoded == nil {
		err = ErrNotFound
	}
	return encoded, err
}

// checkBlocks returns an error unless every block is readable and stamped at least minimumStamp.
func checkBlocks(store *Store, blocks []block.Block, minimumStamp id.Generation) error {
	for _, b := range blocks {
		encoded, err := getBlock(store, b.Hash)
		if err != nil {
			return fmt.Errorf("get %s: %w", b.Hash, err)
		}
		if !bytes.Equal(encoded, b.Encoded) {
			return fmt.Errorf("get %s returned wrong bytes", b.Hash)
		}
		if entry, err := store.GetEntry(b.Hash); err != nil {
			return err
		} else if entry.Stamp < minimumStamp {
			return fmt.Errorf("block %s has stamp %d, expected at least %d", b.Hash, entry.Stamp, minimumStamp)
		}
	}
	return nil
}

// listMissing requires that each block is either correct or reported as not found.
func listMissing(t testingT, store *Store, blocks []block.Block, minimumStamp id.Generation) (missing []block.Block) {
	for _, b := range blocks {
		err := checkBlocks(store, []block.Block{b}, minimumStamp)
		for delay := pollInterval; errors.Is(err, ErrUnavailable) && delay < unreadableTimeout; delay *= 2 {
			time.Sleep(delay)
			err = checkBlocks(store, []block.Block{b}, minimumStamp)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrNotFound)
			missing = append(missing, b)
		}
	}
	return missing
}

// requireConsistentCounters compares the usage counters and the summaries with a scan.
func requireConsistentCounters(t testingT, store *Store) {
	var totals Totals
	var expected Summary
	require.NoError(t, store.Scan(AllHashes, func(entry Entry) error {
		totals.AddEntry(entry)
		expected.Add(SummarizeEntry(entry))
		return nil
	}))
	require.Equal(t, totals, store.GetUsage().Totals)
	actual, err := store.Summarize(AllHashes)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func listFiles(t testingT, fs vfs.FS, directory, suffix string) (paths []string) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(directory, name))
		}
	}
	return paths
}

func readFile(t testingT, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func writeFile(t testingT, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

// flipBit corrupts a file in place, so that open descriptors see the change.
func flipBit(t testingT, fs vfs.FS, path string, offset int) {
	flipped := readFile(t, fs, path)[offset] ^ 0x10
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{flipped}, int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// corruptRecord flips a bit at offset bytes from the start of the block's record.
func corruptRecord(t testingT, store *Store, hash block.Hash, offset int) {
	entry, err := store.engine.index.findEntry(hash)
	require.NoError(t, err)
	flipBit(t, store.config.FS, store.engine.packs.getPack(entry.location.pack).getPath(), int(entry.location.offset)+offset)
}

func getPackFileBytes(t testingT, fs vfs.FS, directory string) (total uint64) {
	for _, path := range listFiles(t, fs, directory, ".pack") {
		total += uint64(len(readFile(t, fs, path)))
	}
	return total
}

// faultInjector fails the operations for which its current function returns an error.
type faultInjector struct {
	function atomic.Pointer[func(errorfs.Op) error]
}

func (i *faultInjector) setFunction(function func(errorfs.Op) error) { i.function.Store(&function) }

func (i *faultInjector) wrapFS(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if function := i.function.Load(); function != nil && *function != nil {
			return (*function)(operation)
		}
		return nil
	}))
}

// rebuildIndex reports the index as corrupt, and waits for the engine that has rebuilt it from the packs.
func rebuildIndex(t testingT, store *Store) {
	failed, err := store.acquireEngine()
	require.NoError(t, err)
	failed.fail(hashindex.ErrCorrupt)
	failed.release()
	require.ErrorIs(t, context.Cause(failed.lifetime), hashindex.ErrCorrupt)
	require.Eventually(t, func() bool {
		store.mutex.RLock()
		defer store.mutex.RUnlock()
		return store.engine != nil && store.engine != failed
	}, testTimeout, pollInterval)
}

func (r HashRange) containsHash(hash block.Hash) bool {
	return r.First <= GetPrefix(hash) && GetPrefix(hash) <= r.Last
}

// rewriteAllGarbage is Compact for every pack with garbage, however little.
func rewriteAllGarbage(ctx context.Context, store *Store) error {
	return store.runBackgroundTask(ctx, func(e *engine, task *backgroundTask) error {
		if err := e.compactor.compactPacks(task, selectMatching(func(u packUsage) bool { return u.garbageBytes > 0 }), alwaysContinue); err != nil {
			return err
		}
		return e.checkpoints.mergeIndex(task)
	})
}

func readCounter(counter prometheus.Counter) float64 {
	var metric dto.Metric
	_ = counter.Write(&metric) // It fails only for an exemplar.
	return metric.GetCounter().GetValue()
}
