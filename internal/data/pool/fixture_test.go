package pool_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	testTimeout = time.Minute
	// blockedTimeout is how long a call that must not complete is observed.
	blockedTimeout = 700 * time.Millisecond
)

// storeHooks run before the servers' store calls. An error fails the call.
type storeHooks struct {
	beforeGet, beforePut func(id.Node) error
	// beforeSubmit runs on the goroutine that starts a get, unlike beforeGet.
	beforeSubmit func(id.Node)
	observePut   func([]block.Block)
	// isUnreadable makes a get omit a copy and fail, as a bad sector does.
	isUnreadable func(id.Node, block.Hash) bool
}

type fixture struct {
	*pooltest.Cluster
	t        *testing.T
	ctx      context.Context
	hooks    atomic.Pointer[storeHooks]
	getCount atomic.Int64
	hookRuns sync.WaitGroup
}

type hookedStore struct {
	pool.Store
	name    id.Node
	fixture *fixture
}

func (s hookedStore) StartGetMany(hashes []block.Hash, done func([]block.Encoded, error)) {
	s.fixture.getCount.Add(int64(len(hashes)))
	hooks := s.fixture.hooks.Load()
	if hooks.beforeSubmit != nil {
		hooks.beforeSubmit(s.name)
	}
	if hooks.isUnreadable != nil {
		s.Store.StartGetMany(hashes, func(copies []block.Encoded, err error) {
			for index := range copies {
				if hooks.isUnreadable(s.name, hashes[index]) {
					copies[index], err = nil, blockstore.ErrUnavailable
				}
			}
			done(copies, err)
		})
		return
	}
	if hooks.beforeGet == nil {
		s.Store.StartGetMany(hashes, done)
		return
	}
	s.fixture.hookRuns.Go(func() {
		switch err := hooks.beforeGet(s.name); {
		case err == nil:
			s.Store.StartGetMany(hashes, done)
		case errors.Is(err, blockstore.ErrNotFound):
			done(make([]block.Encoded, len(hashes)), nil)
		default:
			done(nil, err)
		}
	})
}

func (s hookedStore) Put(ctx context.Context, blocks []block.Block, generation id.Generation, options blockstore.PutOptions) error {
	if observe := s.fixture.hooks.Load().observePut; observe != nil {
		observe(blocks)
	}
	if hook := s.fixture.hooks.Load().beforePut; hook != nil && options.Reserve == blockstore.NoReserve {
		if err := hook(s.name); err != nil {
			return err
		}
	}
	return s.Store.Put(ctx, blocks, generation, options)
}

func newFixture(t *testing.T, options pooltest.ClusterOptions) *fixture {
	f := &fixture{t: t, ctx: newTimeoutContext(t, testTimeout)}
	f.hooks.Store(&storeHooks{})
	t.Cleanup(f.hookRuns.Wait)
	options.WrapStore = func(name id.Node, store pool.Store) pool.Store { return hookedStore{store, name, f} }
	f.Cluster = pooltest.NewCluster(t, options)
	return f
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// newSinglePartitionFixture also returns the three owners and two spares of all blocks.
func newSinglePartitionFixture(t *testing.T) (*fixture, []id.Node) {
	f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1})
	return f, f.GetNode("n0").ListHolders(block.Hash{})
}

func (f *fixture) putBlocks(from id.Node, seed uint64, count int) []block.Block {
	f.t.Helper()
	blocks := pooltest.GenerateBlocks(seed, count)
	_, err := f.GetNode(from).Client.Put(f.ctx, blocks, pool.PutOptions{})
	require.NoError(f.t, err)
	return blocks
}

func (f *fixture) requireReadable(from id.Node, blocks []block.Block) {
	f.t.Helper()
	require.NoError(f.t, pooltest.CheckReadable(f.ctx, f.GetNode(from).Client, pooltest.ListHashes(blocks)))
}
