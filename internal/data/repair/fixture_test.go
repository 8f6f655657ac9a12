package repair

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const testTimeout = 2 * time.Minute

type fixture struct {
	*pooltest.Cluster
	t        testing.TB
	ctx      context.Context
	services sync.Map // From id.Node to the *Service of its newest run.
	// scrubInterval applies to the nodes that start later.
	scrubInterval time.Duration
	// beforeService may modify each node that starts later.
	beforeService func(*pooltest.Node)
	// source is the pool of the cluster that all imports come from.
	source                       *pooltest.Memory
	isLinkDown, isPublishFailing atomic.Bool
	sourceTimeoutCount           atomic.Int64
	// pullDelay is the time that each pull from source takes.
	pullDelay atomic.Int64
	// unpublished is the volume record that publishDirectWrites restores the root of.
	unpublished atomic.Pointer[catalog.Volume]
}

func newFixture(t testing.TB, options pooltest.ClusterOptions) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 5*testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, source: pooltest.NewMemory(), beforeService: options.OnStart}
	options.OnStart = func(node *pooltest.Node) {
		if f.beforeService != nil {
			f.beforeService(node)
		}
		service := NewService(Config{
			Boot: node.Boot, Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Tables: node.Tables,
			Store: node.Store, Server: node.Server, Client: node.Client, Index: timeindex.NewStore(timeindex.Config{}),
			ScrubInterval: f.scrubInterval, OpenReader: func([]id.Move) pool.Reader { return f.openSource() }, ListAbsentAtSources: f.listAbsentAtSource,
			BaselineBlockCount: 1, PublishDirectWrites: f.publishDirectWrites, Scheduler: scheduling.NewScheduler(nil),
		})
		f.services.Store(node.Name, service)
		node.ObserveLosses(service.ReportLoss)
		node.ListLosses = service.ListCertainLosses
		node.RunComponent(service.Run)
	}
	f.Cluster = pooltest.NewCluster(t, options)
	f.waitUntilConverged()
	return f
}

// newSinglePartitionFixture also returns the three owners and two spares of all blocks.
func newSinglePartitionFixture(t *testing.T) (*fixture, []id.Node) {
	f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1})
	return f, f.GetNode("n0").ListHolders(block.Hash{})
}

func (f *fixture) openSource() pool.Reader {
	time.Sleep(time.Duration(f.pullDelay.Load()))
	return f.source
}

func (f *fixture) listAbsentAtSource(ctx context.Context, _ []id.Move, hashes []block.Hash) ([]block.Hash, error) {
	if f.isLinkDown.Load() {
		f.sourceTimeoutCount.Add(1)
		return nil, context.DeadlineExceeded
	}
	return slices.DeleteFunc(hashes, func(hash block.Hash) bool {
		_, err := f.source.Get(ctx, hash, pool.GetOptions{})
		return err == nil
	}), nil
}

func (f *fixture) publishDirectWrites(ctx context.Context) (err error) {
	if f.isPublishFailing.Load() {
		return pool.ErrNotFound
	}
	if volume := f.unpublished.Load(); volume != nil {
		err = f.setRoot(ctx, *volume, volume.Root)
	}
	return err
}

func (f *fixture) setRoot(ctx context.Context, volume catalog.Volume, root block.Hash) error {
	_, err := f.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
		current.Root = root
		return nil
	})
	return err
}

func (f *fixture) getService(name id.Node) *Service {
	service, _ := f.services.Load(name)
	return service.(*Service)
}

func (f *fixture) getStatus() ClusterStatus {
	return f.getService(f.ListNodes()[0].Name).GetClusterStatus(f.ctx)
}

// waitUntilConverged waits until the cluster is healthy and has no work or former holder left.
func (f *fixture) waitUntilConverged() {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		status, table := f.getStatus(), f.ListNodes()[0].Tables.GetTable()
		require.True(t, status.Healthy, "%v %v", status.Problems, status.Warnings)
		require.Equal(t, table.Version, status.TableVersion)
		require.Zero(t, table.CountFormerHolders())
		for _, node := range f.ListNodes() {
			member, _ := f.Members.GetSnapshot().GetNode(node.Name)
			_, isListed := table.FindNode(node.Name)
			require.Equal(t, member.State == membership.Active, isListed)
			require.Empty(t, f.getService(node.Name).backlog.getProgress().Pending)
		}
	}, testTimeout, 10*time.Millisecond)
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.getStatus().Healthy }, testTimeout, time.Millisecond)
}

// killNode crashes a node and reports it as down.
func (f *fixture) killNode(name id.Node) *vfs.MemFS {
	disk := f.CrashNode(name)
	f.Members.SetUp(name, false)
	return disk
}

func (f *fixture) putBlocks(seed uint64, count int) []block.Block {
	f.t.Helper()
	blocks := pooltest.GenerateBlocks(seed, count)
	_, err := f.ListNodes()[0].Client.Put(f.ctx, blocks, pool.PutOptions{})
	require.NoError(f.t, err)
	return blocks
}

// storeBlocks bypasses the pool, so no node learns of the blocks.
func (f *fixture) storeBlocks(name id.Node, blocks []block.Block, stamp id.Generation) {
	f.t.Helper()
	require.NoError(f.t, f.GetNode(name).Store.Put(f.ctx, blocks, stamp, blockstore.PutOptions{}))
}

// deleteCopy removes a copy without a loss report.
func (f *fixture) deleteCopy(name id.Node, hash block.Hash) {
	f.t.Helper()
	_, err := f.GetNode(name).Store.DropIfStampAtMost([]blockstore.Entry{{Hash: hash}})
	require.NoError(f.t, err)
}

// corruptCopy gives a copy wrong content under a valid record checksum.
func (f *fixture) corruptCopy(name id.Node, hash block.Hash) {
	f.deleteCopy(name, hash)
	f.storeBlocks(name, []block.Block{{Hash: hash, Encoded: block.New([]byte("wrong")).Encoded}}, 0)
}

func (f *fixture) listOwners(hash block.Hash) []id.Node {
	return slices.Sorted(slices.Values(f.ListNodes()[0].ListHolders(hash)[:placement.OwnerCount]))
}

func (f *fixture) requireOnlyOnOwners(blocks []block.Block, minimumStamp id.Generation) {
	f.t.Helper()
	for _, stored := range blocks {
		owners := f.listOwners(stored.Hash)
		require.Equal(f.t, owners, slices.Sorted(slices.Values(f.ListCopies(stored.Hash))))
		for _, owner := range owners {
			require.NoError(f.t, f.GetNode(owner).Store.Verify(stored.Hash))
			entry, err := f.GetNode(owner).Store.GetEntry(stored.Hash)
			require.NoError(f.t, err)
			require.GreaterOrEqual(f.t, entry.Stamp, minimumStamp)
		}
	}
}

func (f *fixture) requireThreeCopies(blocks []block.Block) {
	f.t.Helper()
	for _, stored := range blocks {
		require.GreaterOrEqual(f.t, len(f.ListCopies(stored.Hash)), placement.OwnerCount)
	}
}

func (f *fixture) countOwned(name id.Node, blocks []block.Block) (count uint64) {
	for _, stored := range blocks {
		if slices.Contains(f.listOwners(stored.Hash), name) {
			count++
		}
	}
	return count
}

func generateShortBlocks(first, count int) []block.Block {
	blocks := make([]block.Block, count)
	for index := range blocks {
		blocks[index] = block.New(strconv.AppendInt(nil, int64(first+index), 10))
	}
	return blocks
}
