package volume_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// newBlockingHooks blocks the gets of hashes until outage ends, and sends the hash of each to blocked if it has room.
func newBlockingHooks(outage context.Context, hashes map[block.Hash]bool, blocked chan<- block.Hash) pooltest.Hooks {
	return pooltest.Hooks{BeforeGet: func(ctx context.Context, hash block.Hash, _ pool.GetOptions) error {
		if hashes[hash] {
			select {
			case blocked <- hash:
			default:
			}
			select {
			case <-ctx.Done():
			case <-outage.Done():
			}
		}
		return nil
	}}
}

func TestRestorePassesVolumesWithUnreachableIndexes(t *testing.T) {
	const blockedCount = 8
	f := newFixture(t, volumetest.Options{})
	disk := f.createStableDisk("intact")
	disk.writeData(0, []byte("old"))
	instant := f.readInstant()
	disk.writeData(0, []byte("later"))
	f.publishVolume("intact") // Otherwise the restore has the writer publish the tail, and needs no slot.
	roots := map[block.Hash]bool{}
	for index := range blockedCount {
		name := fmt.Sprint("v", index)
		f.createStableDisk(name).writeData(0, []byte(name))
		require.NotEmpty(t, f.getRecord(name).Segments, "only a volume with a log takes a tail slot")
		roots[f.getRecord(name).Root] = true
	}
	var deletions sync.WaitGroup
	defer deletions.Wait()
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	blocked := make(chan block.Hash, 100*blockedCount)
	f.Pool.SetHooks(newBlockingHooks(ctx, roots, blocked))
	for index := range blockedCount {
		deletions.Go(func() { _ = f.manager.Delete(ctx, volume.DeleteRequest{Name: fmt.Sprint("v", index), Force: true}) })
	}
	for reached := map[block.Hash]bool{}; len(reached) < blockedCount; {
		select {
		case hash := <-blocked:
			reached[hash] = true
		case <-ctx.Done():
			require.FailNow(t, "some deletions did not block")
		}
	}

	disk.writeData(0, []byte("new"))
	_, err := f.manager.Restore(ctx, volume.RestoreRequest{Name: "intact", To: instant, Force: true})
	require.NoError(t, err)
}

func TestBlockedReadOfViewIsAStallWhileOtherReadsEnd(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	content := bytes.Repeat([]byte("data"), block.Size/4)
	f.createStableDisk("v").writeData(0, content)
	view := f.openDisk(f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "v", At: f.readInstant(), Node: f.Nodes[4].Name}))
	outage, endOutage := context.WithCancel(f.ctx)
	defer endOutage()
	f.Pool.SetHooks(newBlockingHooks(outage, map[block.Hash]bool{sha256.Sum256(content): true}, nil))
	result := make(chan error, 1)
	go func() { result <- view.Read(f.ctx, 0, make([]byte, block.Size)) }()
	f.waitUntil("the view is stalled", func() bool {
		return view.Read(f.ctx, 8*block.Size, make([]byte, block.Size)) == nil && len(f.manager.DetectStalls()) > 0
	})
	require.Contains(t, f.manager.DetectStalls()[0], "a view of volume v is stalled: a read has waited")
	endOutage()
	require.NoError(t, <-result)
	require.Empty(t, f.manager.DetectStalls())
}

func TestRetentionLeavesAnOwnerThatBecomesPartlyConnected(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("v", block.Size)
	volumeCoordinator := f.Log.Members.GetSnapshot().SelectCoordinator(uint64(f.getRecord("v").ID))
	peers := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *volumetest.Node) bool { return node.Name == volumeCoordinator })
	f.attachVolume("v", slices.Index(f.Nodes, peers[1])).writeData(0, []byte("data"))
	for _, peer := range peers[1:] {
		f.Log.Network.Cut(volumeCoordinator, peer.Name)
	}
	time.AfterFunc(time.Second, func() {
		f.Log.Members.UpdateNode(volumeCoordinator, func(node *membership.Node) { node.IsPartlyConnected = true })
	})
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	require.NoError(t, peers[0].Manager.ApplyRetention(ctx))
	require.NotZero(t, f.getRecord("v").PublishedSequence)
}
