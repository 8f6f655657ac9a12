package pool_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/blockstore"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/pool/pooltest"
)

const (
	testTimeout = time.Minute
	// blockedTimeout is how long a call that must not complete is observed.
	blockedTimeout = 700 * time.Millisecond
)

// storeHooks run before the servers' store calls. An error fails the call.
type storeHooks struct {
	beforeGet, beforePut func(id.Node) error
	// beforeTryGet reports whether the store gets the call.
	beforeTryGet func(id.Node) bool
}

type fixture struct {
	*pooltest.Cluster
	t        *testing.T
	ctx      context.Context
	hooks    atomic.Pointer[storeHooks]
	getCount atomic.Int64
}

type hookedStore struct {
	pool.Store
	name    id.Node
	fixture *fixture
}

func (s hookedStore) GetMany(hashes []block.Hash, visit func(block.Encoded)) error {
	s.fixture.getCount.Add(int64(len(hashes)))
	if hook := s.fixture.hooks.Load().beforeGet; hook != nil {
		if err := hook(s.name); errors.Is(err, blockstore.ErrNotFound) {
			hashes = make([]block.Hash, len(hashes)) // No block has the zero hash.
		} else if err != nil {
			return err
		}
	}
	return s.Store.GetMany(hashes, visit)
}

// TryGet declines by default, because beforeGet may block.
func (s hookedStore) TryGet(hash block.Hash, done func(block.Encoded)) {
	if hook := s.fixture.hooks.Load().beforeTryGet; hook != nil && hook(s.name) {
		s.Store.TryGet(hash, done)
		return
	}
	done(nil)
}

func (s hookedStore) Put(ctx context.Context, blocks []block.Block, generation id.Generation, options blockstore.PutOptions) error {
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
