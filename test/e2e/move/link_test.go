package move_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// overheadShare bounds index pages, framing and handshakes as a part of the data.
const overheadShare = 0.1

func TestLinkTraffic(t *testing.T) {
	const size = 32 * mebibyte
	f := startFixture(t, "--clusters", "a,b", "--wan-rate", "100Mbit", "--wan-rtt", "10ms")

	t.Run("each block crosses once for concurrent readers and clones", func(t *testing.T) {
		_, content := createFilledVolume(t, f.a, "first", size)
		f.a.Run(t, "volume", "clone", "first", "second")
		f.a.Run(t, "volume", "clone", "first", "third")
		initial := f.countLinkBytes(t, "b")
		var moved []harness.Volume
		f.a.RunJSON(t, &moved, "volume", "move", "second", "first", "--to", "b", "--warm", "0s")
		require.Len(t, moved, 2)
		var readers errgroup.Group
		for index, volume := range moved {
			client := f.b.AttachVolume(t, volume.Name, "--node", fmt.Sprintf("b-%d", index)).Dial(t)
			for range 8 {
				readers.Go(func() error {
					actual := make([]byte, 64<<10)
					for offset := size - len(actual); offset > size*3/4; offset -= len(actual) {
						if err := client.Read(t.Context(), block.Offset(offset), actual); err != nil || !slices.Equal(actual, content[offset:][:len(actual)]) {
							return fmt.Errorf("read at offset %d failed or differs: %w", offset, err)
						}
					}
					return nil
				})
			}
		}
		require.NoError(t, readers.Wait())
		waitUntilNoMoveIsOpen(t, f.b)
		require.InEpsilon(t, size, f.countLinkBytes(t, "b")-initial, overheadShare)

		f.b.Run(t, "cluster", "gc")
		initial = f.countLinkBytes(t, "b")
		f.a.Run(t, "volume", "move", "third", "--to", "b", "--wait")
		require.Less(t, float64(f.countLinkBytes(t, "b")-initial), overheadShare*size)
		f.b.AttachVolume(t, "third").RequireContent(t, 0, content)
	})

	t.Run("the warm-up copies the blocks that an earlier writer read", func(t *testing.T) {
		attachment, content := createFilledVolume(t, f.a, "warm", size)
		readHotSet := func(attachment harness.Attachment) {
			client, actual := attachment.Dial(t), make([]byte, 2*block.Size)
			for index := range 300 {
				offset := index * 37 % 300 * 25 * block.Size
				require.NoError(t, client.Read(t.Context(), block.Offset(offset), actual))
				require.Equal(t, content[offset:][:len(actual)], actual)
			}
		}
		readHotSet(attachment)
		f.a.Run(t, "volume", "detach", "warm")
		f.a.Run(t, "cluster", "gc")
		f.a.AttachVolume(t, "warm")
		f.holdPoint(t, defect.PointMoveHydrating)
		initial := f.countLinkBytes(t, "b")
		f.a.Run(t, "volume", "move", "warm", "--to", "b", "--warm", "2m")
		attachment = f.b.AttachVolume(t, "warm")
		require.Less(t, f.countLinkBytes(t, "b")-initial, size/4)
		f.cutLink(t)
		readHotSet(attachment)
	})

	t.Run("hydration reports progress and survives its node", func(t *testing.T) {
		waitUntilNoMoveIsOpen(t, f.a, f.b)
		_, content := createFilledVolume(t, f.a, "resumed", 2*size)
		initial := f.countLinkBytes(t, "b")
		release := f.holdPoint(t, defect.PointMoveHydrating)
		f.a.Run(t, "volume", "move", "resumed", "--to", "b")
		hydrator := f.waitForPoint(t, defect.PointMoveHydrating)
		release()
		harness.WaitUntil(t, "the hydration has an estimate", func() bool {
			move := listMoves(t, f.a)[0]
			return move.CompletedFraction > 0 && move.RemainingTime != ""
		})
		f.a.KillNodes(t, hydrator.Name, "a-0")
		waitUntilHydrated(t, f.b, "resumed")
		require.InEpsilon(t, 2*size, f.countLinkBytes(t, "b")-initial, 2*overheadShare)
		f.b.AttachVolume(t, "resumed").RequireContent(t, 0, content)
	})
}
