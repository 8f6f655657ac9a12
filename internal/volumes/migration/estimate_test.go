package migration

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestSpaceEstimateCountsBlocksWithoutARetainedWrite(t *testing.T) {
	const name, sizeBytes, retention = "large", 16 * block.Size, time.Minute
	for _, shape := range []string{"aged", "expired", "snapshotted", "restored"} {
		t.Run(shape, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
				requireSuccess := func(_ any, err error) { require.NoError(m.t, err) }
				writeContent := func(content []byte) {
					attachment, err := a.Volumes.Attach(m.ctx, volume.AttachRequest{Name: name})
					require.NoError(m.t, err)
					backend, result := a.exporter.GetBackend(attachment.ID), make(chan error, 1)
					backend.StartWrite(nil, 0, content, func(err error) { result <- err })
					backend.Dispatch()
					require.NoError(m.t, <-result)
					m.recordInstant()
				}
				requireSuccess(a.Volumes.Create(m.ctx, volume.CreateRequest{Name: name, SizeBytes: sizeBytes, Retention: retention}))
				m.recordInstant()
				content := make([]byte, sizeBytes)
				requireSuccess(rand.Read(content))
				writeContent(content)
				switch shape {
				case "expired":
					expiry := catalog.VolumeExpiry{Times: clock.OpenInterval{From: m.instants[2], To: m.instants[3]}}
					requireSuccess(a.Volumes.Expire(m.ctx, volume.ExpireRequest{Name: name, Expiry: expiry}))
				case "snapshotted", "restored":
					requireSuccess(a.Volumes.CreateSnapshot(m.ctx, name, "old", volume.Instant{}))
					writeContent(make([]byte, sizeBytes))
				}
				if shape != "expired" {
					time.Sleep(2 * retention)
					require.NoError(m.t, a.Volumes.ApplyRetention(m.ctx))
				}
				if shape == "restored" {
					requireSuccess(a.Volumes.Restore(m.ctx, volume.RestoreRequest{Name: name, To: volume.Instant{Snapshot: "old"}, Force: true}))
					require.NoError(m.t, a.Volumes.DeleteSnapshot(m.ctx, name, "old"))
				}
				writeContent(append(make([]byte, block.Size-1), 1))

				found, err := a.Commands.findCandidate(m.ctx, nil, name, "b")
				require.NoError(m.t, err)
				require.InDelta(m.t, sizeBytes+block.Size, found.move.StoredBytes, block.Size)
			})
		})
	}
}
