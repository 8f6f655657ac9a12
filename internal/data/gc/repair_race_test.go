package gc

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/repair"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// handoffDuration is the simulated time within which a spare starts, or repeats, its offer.
const handoffDuration = 350 * time.Millisecond

// pausedHandoff diverts the puts of one block from an owner to a spare, and delays the spare's reply to that owner's get.
type pausedHandoff struct {
	hash      block.Hash
	owner     id.Node
	resumed   <-chan struct{}
	wasPaused atomic.Bool
}

type handoffStore struct {
	pool.Store
	name    id.Node
	current *atomic.Pointer[pausedHandoff]
}

func (s handoffStore) Put(ctx context.Context, blocks []block.Block, stamp id.Generation, options blockstore.PutOptions) error {
	handoff := s.current.Load()
	if s.name == handoff.owner && slices.Contains(pooltest.ListHashes(blocks), handoff.hash) {
		return blockstore.ErrFull
	}
	return s.Store.Put(ctx, blocks, stamp, options)
}

func (s handoffStore) StartGetMany(hashes []block.Hash, done func([]block.Encoded, error)) {
	go s.Store.StartGetMany(hashes, func(copies []block.Encoded, err error) {
		if handoff := s.current.Load(); slices.Contains(hashes, handoff.hash) {
			handoff.wasPaused.Store(true)
			<-handoff.resumed
		}
		done(copies, err)
	})
}

// raceRepairService is raceHandoff with the puts of a pool.Client and the handoff of a repair.Service.
func raceRepairService(t *testing.T) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		f, current := newRepairingFixture(t)
		violation = interleaveWithCycles(f, func(f *fixture) party { return newHandoffParty(f, current) })
	})
	return violation
}

// newRepairingFixture has one partition, and a repair.Service on each node.
func newRepairingFixture(t *testing.T) (*fixture, *atomic.Pointer[pausedHandoff]) {
	current := new(atomic.Pointer[pausedHandoff])
	current.Store(new(pausedHandoff))
	var newest *repair.Service
	return newFixtureWithOptions(t, pooltest.ClusterOptions{
		PartitionCount: 1,
		WrapStore:      func(name id.Node, store pool.Store) pool.Store { return handoffStore{store, name, current} },
		OnStart: func(node *pooltest.Node) {
			newest = repair.NewService(repair.Config{
				Boot: node.Boot, Endpoint: node.Endpoint, Catalog: node.Catalog, Members: node.Members, Tables: node.Tables,
				Store: node.Store, Server: node.Server, Client: node.Client,
			})
			node.RunComponent(newest.Run)
		},
	}, func(config *Config) { config.WaitForCopies = newest.WaitForCopies }), current
}

func newHandoffParty(f *fixture, current *atomic.Pointer[pausedHandoff]) party {
	blocks, volume := f.generateBlocks(1), f.createVolume()
	pause, resume := context.WithCancel(f.ctx)
	handoff := &pausedHandoff{hash: blocks[0].Hash, owner: f.GetNode("n0").ListHolders(blocks[0].Hash)[0], resumed: pause.Done()}
	current.Store(handoff)
	startHandoff := func(ctx context.Context) error {
		f.putBlocks(blocks)
		return retry.Sleep(ctx, handoffDuration)
	}
	publishDuplicate := func(context.Context) error {
		require.True(f.t, handoff.wasPaused.Load())
		f.putBlocks(blocks)
		f.publishChange(volume, makeWrite(10, blocks))
		return nil
	}
	finishHandoff := func(ctx context.Context) error {
		resume()
		return retry.Sleep(ctx, handoffDuration)
	}
	return party{steps: []step{startHandoff, publishDuplicate, finishHandoff}, check: func() error { return f.checkCopies(blocks) }}
}
