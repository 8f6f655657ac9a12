package volume_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
	"github.com/varve-storage/varve/internal/volumes/anomaly"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func generatePlaintext(length int) []byte { return bytes.Repeat([]byte("text"), length/4) }

func generateCiphertext(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func newVirtualTimeFixture(t *testing.T, options volumetest.Options) *fixture {
	f := newSerialFixture(t, options)
	for _, node := range f.Nodes[1:] { // Virtual time then passes each timestamp before its acknowledgement.
		f.Log.Network.SetDelay(f.Nodes[0].Name, node.Name, 20*time.Microsecond)
	}
	return f
}

func (f *fixture) findOnlyIncident(name string) anomaly.Incident {
	f.publishVolume(name)
	record := f.getRecord(name)
	var analysis anomaly.Analysis
	require.NoError(f.t, f.Nodes[0].Manager.UseTimeline(f.ctx, record, func(ctx context.Context, timeline *timeindex.Timeline) (err error) {
		analysis, err = anomaly.AnalyzeTimeline(ctx, timeline, record.EarliestTime, timeline.GetLastTime()+1)
		return err
	}))
	require.Len(f.t, analysis.Incidents, 1)
	return analysis.Incidents[0]
}

func TestRestoreTimePrecedesEncryptionBySectors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sectorSize = 512
		f := newVirtualTimeFixture(t, volumetest.Options{Limits: datapath.DefaultLimits})
		plaintext, ciphertext := generatePlaintext(2<<20), generateCiphertext(2<<20)
		f.createVolume("data", uint64(len(plaintext)))
		d := f.attachVolume("data", 0)
		d.writeData(0, plaintext)
		for offset := 0; offset < block.Size; offset += sectorSize {
			time.Sleep(5 * time.Millisecond)
			d.writeData(block.Offset(offset), ciphertext[offset:][:sectorSize])
		}
		d.writeData(block.Size, ciphertext[block.Size:])
		requireSameBytes(t, plaintext, f.readAt("data", volume.Instant{Time: f.findOnlyIncident("data").RestoreTime}))
	})
}

func TestInterleavedWritesDoNotChangeTheKindOfAFinding(t *testing.T) {
	t.Parallel()
	const textBytes, roundCount, appendBytes = 4 << 20, 700, 7 * block.Size
	for expected, start := range map[anomaly.Kind]int{anomaly.KindPossibleEncryption: 0, anomaly.KindIncompressibleData: 56 << 20} {
		synctest.Test(t, func(t *testing.T) {
			f := newVirtualTimeFixture(t, volumetest.Options{Limits: datapath.DefaultLimits})
			f.createVolume("data", 64<<20)
			d, ciphertext := f.attachVolume("data", 0), generateCiphertext(roundCount*block.Size)
			d.writeData(0, generatePlaintext(textBytes))
			f.publishVolume("data")
			for round := range 2 * roundCount {
				time.Sleep(time.Millisecond)
				d.writeData(textBytes-3*block.Size, generatePlaintext(3*block.Size))
				d.writeData(block.Offset(textBytes+round*appendBytes), generatePlaintext(appendBytes))
				if offset := (round - roundCount) * block.Size; offset >= 0 {
					d.writeData(block.Offset(start+offset), ciphertext[offset:][:block.Size])
				}
			}
			require.Equal(t, expected, f.findOnlyIncident("data").Kind)
		})
	}
}

func TestCongestedNodePublishesWithinAMinute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		limits, scheduler := datapath.DefaultLimits, scheduling.NewScheduler(nil)
		limits.DirectQueueBytes = 0
		f := newVirtualTimeFixture(t, volumetest.Options{Limits: limits, Scheduler: scheduler})
		f.createVolume("data", 2<<20)
		d := f.attachVolume("data", 0)
		schedulingtest.StartBurst(t.Context(), scheduler)
		d.writeData(0, generateCiphertext(2<<20))
		time.Sleep(time.Minute)
		require.True(t, scheduler.IsCongested())
		require.NotZero(t, f.getRecord("data").PublishedSequence)
	})
}
