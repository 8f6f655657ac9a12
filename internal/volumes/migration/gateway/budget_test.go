package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
)

func TestUnusedBudgetDelaysNothing(t *testing.T) {
	var b budget
	b.setDivision(divideBudget(1e9, 2))
	for priority := range priorityCount {
		require.LessOrEqual(t, b.getDelay(priority, time.Now()), time.Duration(0))
	}
}

func TestStampsOfPresentBlocksAreLimited(t *testing.T) {
	var b budget
	b.setDivision(divideBudget(1e6, 2))
	now := time.Now()
	require.Zero(t, b.chargeStamps(minStampBytesPerSecond/block.Size, 0, now))
	require.Zero(t, b.chargeStamps(stampRateFactor, 1, now))
	require.Equal(t, time.Second, b.chargeStamps(1, 0, now))
}

// TestBudgetFillsLinkWithoutExceedingIt simulates ten seconds of one shard, so it does not depend on the machine's speed.
func TestBudgetFillsLinkWithoutExceedingIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const duration = 10 * time.Second
		bitsPerSecond := rapid.Uint64Range(20e6, 40e9).Draw(t, "bitsPerSecond")
		roundTrip := time.Duration(rapid.IntRange(1, 100).Draw(t, "roundTrip")) * time.Millisecond
		blockBytes := rapid.IntRange(block.Size/4, block.Size+1).Draw(t, "blockBytes")
		var b budget
		link := divideBudget(bitsPerSecond, rapid.IntRange(5, 400).Draw(t, "nodeCount"))
		b.setDivision(link)
		var pending []charge
		receivedBytes, start := 0, time.Unix(1, 0)
		for now := start; now.Sub(start) < duration; now = now.Add(time.Millisecond) {
			for ; len(pending) > 0 && now.Sub(pending[0].sentAt) >= roundTrip; pending = pending[1:] {
				b.settleRequest(pending[0], pending[0].blockCount*blockBytes, now)
				receivedBytes += pending[0].blockCount * blockBytes
			}
			for !b.isWindowFull() && b.getDelay(PriorityLive, now) <= 0 {
				pending = append(pending, b.chargeRequest(PriorityLive, b.getBatchLimit(PriorityLive), now))
			}
			if b.getDelay(PriorityDemand, now) > 0 {
				t.Fatalf("a demand read would wait at %s", now.Sub(start))
			}
		}
		share := float64(8*receivedBytes*link.shardCount) / duration.Seconds() / float64(bitsPerSecond)
		require.InDelta(t, 0.93, share, 0.035)
	})
}
