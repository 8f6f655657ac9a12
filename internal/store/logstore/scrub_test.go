package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

func TestScrubKeepsCorruptionOfPublishedRecordsFromLosingLaterOnes(t *testing.T) {
	const bodySize, published = 1000, 5
	for name, corrupt := range map[string]id.Sequence{"published": 3, "unpublished": 7, "last group": 10} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewMem()
				store := openStore(t, disk, firstBoot, testSegment)
				for sequence := id.Sequence(1); sequence <= 10; sequence++ {
					require.NoError(t, store.appendBatch(testSegment, newBatch(sequence, bodySize)))
				}
				store.Trim(testSegment, published)
				flipBit(t, disk, newBatch(corrupt, 100).Body, 0)

				require.NoError(t, store.Scrub(t.Context()))
				require.Equal(t, corrupt > published, store.HasDamagedSegment())
				store.appendRange(testSegment, 11, 13, bodySize)
				store.Trim(testSegment, 10)
				require.False(t, store.HasDamagedSegment())
				synctest.Wait()
				require.NoError(t, store.Close())

				restarted := openStore(t, disk, firstBoot+1)
				restarted.Trim(testSegment, 10)
				require.Equal(t, SealState{Runs: []Run{{First: 11, End: 13, RequestEnd: 13}}, Integrity: IntegrityUnknown}, restarted.sealAndVerify(testSegment))
			})
		})
	}
}
