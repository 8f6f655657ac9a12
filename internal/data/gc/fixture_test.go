package gc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const (
	testTimeout  = time.Minute
	pollInterval = 2 * time.Millisecond
)

// fixture is a pool cluster with a collector on each node. Node n0 runs the stepped cycles and the publishers.
type fixture struct {
	*pooltest.Cluster
	t          *testing.T
	ctx        context.Context
	collectors sync.Map
	lastSeed   uint64
}

func newFixture(t *testing.T, configure ...func(*Config)) *fixture {
	return newFixtureWithOptions(t, pooltest.ClusterOptions{}, configure...)
}

func newFixtureWithOptions(t *testing.T, options pooltest.ClusterOptions, configure ...func(*Config)) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 4*testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx}
	startOthers := options.OnStart
	options.OnStart = func(node *pooltest.Node) {
		if startOthers != nil {
			startOthers(node)
		}
		config := Config{
			Self: node.Name, Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Tables: node.Tables,
			Store: node.Store, Index: timeindex.NewStore(timeindex.Config{}), Pool: node.Client, Writer: node.Client,
			FS: node.Disk, SpoolDirectory: "/marks", Interval: -1,
		}
		for _, modify := range configure {
			modify(&config)
		}
		collector, err := NewCollector(config)
		require.NoError(t, err)
		f.collectors.Store(node.Name, collector)
		node.RunComponent(collector.Run)
	}
	f.Cluster = pooltest.NewCluster(t, options)
	return f
}

func (f *fixture) getCollector(name id.Node) *Collector {
	collector, _ := f.collectors.Load(name)
	return collector.(*Collector)
}

func (f *fixture) getClient() *pool.Client { return f.ListNodes()[0].Client }

func (f *fixture) newCycle() *cycle { return &cycle{config: f.getCollector("n0").config} }

func (f *fixture) runCycle() Report {
	report, err := f.newCycle().run(f.ctx)
	require.NoError(f.t, err)
	return report
}

func (f *fixture) runSteps(steps ...step) {
	for _, runStep := range steps {
		require.NoError(f.t, runStep(f.ctx))
	}
}

func (f *fixture) generateBlocks(count int) []block.Block {
	f.lastSeed++
	return pooltest.GenerateBlocks(f.lastSeed, count)
}

func (f *fixture) putBlocks(blocks []block.Block) id.Generation {
	require.NoError(f.t, f.getClient().RefreshGeneration(f.ctx))
	generation, err := f.getClient().Put(f.ctx, blocks, pool.PutOptions{})
	require.NoError(f.t, err)
	return generation
}

func (f *fixture) countCopies(blocks []block.Block) (count int) {
	for _, b := range blocks {
		count += len(f.ListCopies(b.Hash))
	}
	return count
}

// openIndex uses an empty page cache, so that a deleted page is noticed.
func (f *fixture) openIndex(rootHash block.Hash) (*timeindex.Index, error) {
	return timeindex.NewStore(timeindex.Config{}).Open(f.ctx, f.getClient(), rootHash)
}

func (f *fixture) openView(rootHash block.Hash, instant clock.Timestamp) (*timeindex.View, error) {
	index, err := f.openIndex(rootHash)
	if err != nil {
		return nil, err
	}
	return index.GetViewAt(f.ctx, instant)
}

func (f *fixture) prepareChange(rootHash block.Hash, change timeindex.Change) (*timeindex.Update, error) {
	require.NoError(f.t, f.getClient().RefreshGeneration(f.ctx))
	index, err := f.openIndex(rootHash)
	if err != nil {
		return nil, err
	}
	return index.Prepare(f.ctx, change)
}

// makeWrite returns the change that writes blocks from block index 0 on.
func makeWrite(instant clock.Timestamp, blocks []block.Block) timeindex.Change {
	change := timeindex.Change{SizeBytes: 1 << 30}
	for i, b := range blocks {
		change.Entries = append(change.Entries, timeindex.Entry{
			Sequence: id.Sequence(instant), Time: instant, Block: block.Index(i), Hash: b.Hash, StoredSize: uint32(len(b.Encoded)),
		})
	}
	return change
}

func (f *fixture) publishUpdate(volume *catalog.Volume, update *timeindex.Update, options ...catalog.Option) error {
	updated, err := f.Catalog.UpdateVolume(f.ctx, *volume, func(current *catalog.Volume) error {
		current.Root = update.Root
		return nil
	}, append(options, catalog.RequireFloorAtMost(update.MinGeneration))...)
	if err == nil {
		*volume = updated
	}
	return err
}

func (f *fixture) publishChange(volume *catalog.Volume, change timeindex.Change) {
	update, err := f.prepareChange(volume.Root, change)
	require.NoError(f.t, err)
	require.NoError(f.t, f.publishUpdate(volume, update))
}

// createVolume writes images[0] at instant 10, images[1] at instant 20, and so on.
func (f *fixture) createVolume(images ...[]block.Block) *catalog.Volume {
	volumeID := id.NewRandom[id.Volume]()
	volume, err := f.Catalog.CreateVolume(f.ctx, catalog.Volume{ID: volumeID, Name: "volume-" + volumeID.String()})
	require.NoError(f.t, err)
	for i, image := range images {
		f.putBlocks(image)
		f.publishChange(&volume, makeWrite(clock.Timestamp(10*(i+1)), image))
	}
	return &volume
}

func (f *fixture) removeVolumes() {
	volumes, err := f.Catalog.ListVolumes(f.ctx)
	require.NoError(f.t, err)
	for _, volume := range volumes {
		require.NoError(f.t, f.Catalog.RemoveVolume(f.ctx, volume))
	}
}

// checkImage returns an error unless the root reads as expected at instant.
func (f *fixture) checkImage(rootHash block.Hash, instant clock.Timestamp, expected []block.Block) error {
	view, err := f.openView(rootHash, instant)
	if err != nil {
		return err
	}
	hashes := make([]block.Hash, len(expected))
	if err := view.Lookup(f.ctx, 0, hashes); err != nil || !slices.Equal(hashes, pooltest.ListHashes(expected)) {
		return cmp.Or(err, fmt.Errorf("root %s has other hashes at instant %d", rootHash, instant))
	}
	return pooltest.CheckReadable(f.ctx, f.getClient(), hashes)
}

// checkCopies returns an error that matches pool.ErrNotFound if a block has fewer than three copies.
func (f *fixture) checkCopies(blocks []block.Block) error {
	for _, b := range blocks {
		if copies := f.ListCopies(b.Hash); len(copies) < 3 {
			return fmt.Errorf("%w: block %s is only on %v", pool.ErrNotFound, b.Hash, copies)
		}
	}
	return nil
}

// interceptedReader calls beforeGet before each read of index pages.
type interceptedReader struct {
	pool.Reader
	beforeGet func(context.Context) error
}

func (r interceptedReader) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(int, []byte)) error {
	if err := r.beforeGet(ctx); err != nil {
		return err
	}
	return r.Reader.GetMany(ctx, hashes, options, deliver)
}

// restartNode crashes a node, and returns when all nodes reach its next run.
func (f *fixture) restartNode(name id.Node) {
	f.StartNode(name, f.CrashNode(name))
	f.waitUntilReachable(name)
}

func (f *fixture) waitUntilReachable(name id.Node) {
	for _, node := range f.ListNodes() {
		require.NoError(f.t, retry.UntilSuccess(f.ctx, func() error {
			_, err := node.Client.ReadCopies(f.ctx, name, []block.Hash{{1}})
			return err
		}))
	}
}

func (f *fixture) waitForTables(isExpected func(*placement.Table) bool) {
	for _, node := range f.ListNodes() {
		require.Eventually(f.t, func() bool {
			table := node.Tables.GetTable()
			return table != nil && isExpected(table)
		}, testTimeout, pollInterval)
	}
}
