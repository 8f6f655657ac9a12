package repair

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

var seedCount = flag.Int("seeds", 2, "number of seeds of TestRandomFaultsUnderLoad")

// workload puts new and repeated blocks under rising generations, and reads acknowledged ones.
type workload struct {
	*fixture
	isStopped atomic.Bool
	mutex     sync.Mutex
	blocks    []block.Block
	stamps    map[block.Hash]id.Generation
}

func (w *workload) run(random *rand.Rand) error {
	client := w.GetNode("n0").Client
	for !w.isStopped.Load() {
		if _, err := w.Catalog.RaiseGeneration(w.ctx); err != nil {
			return err
		}
		added := generateShortBlocks(len(w.blocks), 6)
		batch := append(slices.Clone(added), generateShortBlocks(random.IntN(len(w.blocks)+1), 2)...)
		generation, err := client.Put(w.ctx, batch, pool.PutOptions{})
		if err != nil {
			return err
		}
		w.mutex.Lock()
		w.blocks = append(w.blocks, added...)
		for _, stored := range batch {
			w.stamps[stored.Hash] = generation
		}
		w.mutex.Unlock()
		first := random.IntN(len(w.blocks))
		if err := pooltest.CheckReadable(w.ctx, client, pooltest.ListHashes(w.blocks[first:min(first+30, len(w.blocks))])); err != nil {
			return err
		}
		time.Sleep(30 * time.Millisecond)
	}
	return nil
}

// requireThreeStampedCopies inspects the stores while all other goroutines are blocked.
func (w *workload) requireThreeStampedCopies() {
	synctest.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	nodes := w.ListNodes()
	for hash, stamp := range w.stamps {
		var holders []id.Node
		for _, node := range nodes {
			if entry, err := node.Store.GetEntry(hash); err == nil && entry.Stamp >= stamp {
				holders = append(holders, node.Name)
			}
		}
		require.GreaterOrEqual(w.t, len(holders), 3, "block %s has stamp %d only on %v", hash, stamp, holders)
	}
}

// injectFault returns the function that ends the fault.
func (f *fixture) injectFault(random *rand.Rand, name id.Node, olderDisk *vfs.MemFS) (endFault func()) {
	kind := []string{"crash", "empty disk", "older disk", "isolation", "drain", "destruction"}[random.IntN(6)]
	isDetected := random.IntN(3) > 0
	f.t.Logf("%s of %s, detected: %t", kind, name, isDetected)
	if isDetected && kind != "drain" {
		defer f.Members.SetUp(name, false)
	}
	switch kind {
	case "isolation":
		f.Network.Isolate(name)
		f.GetNode(name).CatalogStore.SetUnavailable(true)
		return func() {
			f.GetNode(name).CatalogStore.SetUnavailable(false)
			f.Members.SetUp(name, true)
		}
	case "drain":
		f.Members.SetState(name, membership.Draining)
		return func() { f.Members.SetState(name, membership.Active) }
	case "destruction":
		f.killNode(name)
		f.Members.SetState(name, membership.Destroyed)
		return func() { f.StartNode(name+"r", nil) }
	}
	disk := map[string]*vfs.MemFS{"crash": f.CrashNode(name), "older disk": olderDisk}[kind]
	return func() { f.StartNode(name, disk) }
}

func (f *fixture) healWithRandomDelays(random *rand.Rand) {
	f.Network.Heal()
	for _, from := range f.ListNodes() {
		for _, to := range f.ListNodes() {
			f.Network.SetDelay(from.Name, to.Name, time.Duration(random.IntN(8000))*time.Microsecond)
		}
	}
}

// Two nodes fail at a time, and the next two as soon as the status is healthy.
func TestRandomFaultsUnderLoad(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomFaults(t, seed) })
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) {
	f := newFixture(t, pooltest.ClusterOptions{NodeCount: []int{5, 8}[seed%2], DownTimeout: 400 * time.Millisecond})
	load, random := &workload{fixture: f, stamps: map[block.Hash]id.Generation{}}, rand.New(rand.NewPCG(seed, 0))
	var client errgroup.Group
	client.Go(func() error { return load.run(rand.New(rand.NewPCG(seed, 1))) })
	stopLoad := func() {
		load.isStopped.Store(true)
		require.NoError(t, client.Wait())
	}
	defer stopLoad()
	for range 5 {
		candidates := f.ListNodes()[1:]
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		var endFaults []func()
		for _, node := range candidates[:2] {
			olderDisk := node.Disk.CrashClone(vfs.CrashCloneCfg{})
			time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
			endFaults = append(endFaults, f.injectFault(random, node.Name, olderDisk))
		}
		for _, endFault := range endFaults {
			time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
			endFault()
		}
		f.healWithRandomDelays(random)
		f.waitUntilHealthy()
		load.requireThreeStampedCopies()
	}
	stopLoad()
	time.Sleep(time.Second) // Hedged copies may still be in the network.
	f.waitUntilConverged()
	f.requireOnlyOnOwners(load.blocks, 0)
	load.requireThreeStampedCopies()
}
