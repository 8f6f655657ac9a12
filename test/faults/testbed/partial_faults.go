package testbed

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	freezeRequest = 0xc0045877 // FIFREEZE
	thawRequest   = 0xc0045878 // FITHAW
	// lastingFaultDuration exceeds the time after which a disk counts as stalled, and connections time out.
	lastingFaultDuration = 25 * time.Second
)

// Patterns of a voter's files, for FlipBits.
const (
	catalogDatabaseFiles = "catalog/*/member/snap/db"
	catalogLogFiles      = "catalog/*/member/wal/*.wal"
)

// partialFaults leave a node running, and its heartbeats arriving, while a part of it does not work.
var partialFaults = []fault{
	{name: "hung-disk", needsNamespaces: true, inject: (*Injector).hangDisk},
	{name: "failing-disk", needsNamespaces: true, damagesData: true, inject: func(i *Injector, targets []*Node) func() {
		for _, node := range targets {
			node.fileSystem.ShutDown(i.cluster.t)
		}
		return func() {
			i.cluster.KillNodes(targets...)
			for _, node := range targets {
				node.fileSystem.remountImage(i.cluster.t)
			}
			i.cluster.StartNodes(targets...)
		}
	}},
	{name: "flip-catalog-bits", damagesData: true, inject: (*Injector).flipCatalogBits},
	{name: "deleted-files", damagesData: true, inject: (*Injector).deleteFiles},
	{name: "lasting-partial-partition", needsNamespaces: true, inject: func(i *Injector, targets []*Node) func() {
		others := i.cluster.ListOtherNodes(targets[0])
		peers := i.selectNodes(others, len(others)-1)
		i.cluster.Logf("  %s is cut off from %v", targets[0], peers)
		heal := PartitionNodes(i.cluster.t, targets[:1], peers)
		time.Sleep(lastingFaultDuration)
		return heal
	}},
}

// UsePartialFaults replaces the kinds of fault.
func (i *Injector) UsePartialFaults() { i.kinds = partialFaults }

func (i *Injector) hangDisk(targets []*Node) (heal func()) {
	i.cluster.Logf("  writes hang on %s", targets[0])
	heal = targets[0].fileSystem.freezeWrites(i.cluster.t)
	time.Sleep(lastingFaultDuration)
	return heal
}

// freezeWrites makes every write wait until thaw, or until the test ends.
func (f FileSystem) freezeWrites(t testing.TB) (thaw func()) {
	root, err := os.Open(f.MountPoint)
	require.NoError(t, err)
	var inner, outer unix.Stat_t
	require.NoError(t, errors.Join(unix.Fstat(int(root.Fd()), &inner), unix.Stat(filepath.Dir(f.MountPoint), &outer)))
	require.NotEqual(t, outer.Dev, inner.Dev, "%s is not mounted", f.MountPoint)
	require.NoError(t, unix.IoctlSetInt(int(root.Fd()), freezeRequest, 0))
	thaw = sync.OnceFunc(func() {
		require.NoError(t, errors.Join(unix.IoctlSetInt(int(root.Fd()), thawRequest, 0), root.Close()))
	})
	t.Cleanup(thaw)
	return thaw
}

// flipCatalogBits damages the replicas of stopped voters, so that their next start reads the damage.
func (i *Injector) flipCatalogBits(targets []*Node) (heal func()) {
	i.cluster.KillNodes(targets...)
	pattern := []string{catalogDatabaseFiles, catalogLogFiles}[i.random.IntN(2)]
	positions := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	for _, node := range targets {
		i.cluster.Logf("  damaged %d of %s on %s", i.cluster.FlipBits(node, pattern, 1+positions.IntN(32), positions), pattern, node)
	}
	return func() { i.cluster.StartNodes(targets...) }
}

func (i *Injector) deleteFiles(targets []*Node) (heal func()) {
	pattern := []string{PackFiles, LogFiles, IndexFiles}[i.random.IntN(3)]
	for _, node := range targets {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
		require.NoError(i.cluster.t, err)
		for _, path := range paths {
			require.NoError(i.cluster.t, os.RemoveAll(path))
		}
		i.cluster.Logf("  deleted %d of %s on %s", len(paths), pattern, node)
	}
	return func() {}
}
