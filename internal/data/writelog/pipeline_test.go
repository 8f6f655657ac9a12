package writelog_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
)

var (
	commitPayload = strings.Repeat("c", 4096)
	bulkPayload   = strings.Repeat("b", writelog.MaxRecordSize)
)

// openWriters creates count further volumes, with their writers on node0.
func (f *fixture) openWriters(count int) (writers []*testWriter) {
	for index := range count {
		volume, err := f.Catalog.CreateVolume(f.ctx, catalog.Volume{Name: fmt.Sprint("other", index), SizeBytes: 1 << 30})
		require.NoError(f.t, err)
		other := *f
		other.volumeID = volume.ID
		writers = append(writers, other.openWriter("node0"))
	}
	return writers
}

// setRoundTrip delays the replies of all other nodes to node0.
func (f *fixture) setRoundTrip(delay time.Duration) {
	for _, node := range f.Names[1:] {
		f.Network.SetDelay(node, "node0", delay)
	}
}

// countCopies returns the bytes in all logs, in units of payload.
func (f *fixture) countCopies(payload string) (copyCount float64) {
	synctest.Wait()
	for _, node := range f.Names {
		copyCount += float64(f.GetNode(node).Store.GetUsage().LiveBytes) / float64(len(payload))
	}
	return copyCount
}

// runCommits starts one commit per interval, on writers in turn, and returns the longest latency.
func runCommits(writers []*testWriter, count int, interval time.Duration) (maxLatency time.Duration) {
	type commit struct {
		writer    *testWriter
		sequence  id.Sequence
		startTime time.Time
	}
	var pending []commit
	for index := 0; index < count || len(pending) > 0; index++ {
		if writer := writers[index%len(writers)]; index < count {
			pending = append(pending, commit{writer, writer.startRequest(commitPayload), time.Now()})
		}
		time.Sleep(interval)
		synctest.Wait()
		maxLatency = max(maxLatency, time.Since(pending[0].startTime))
		require.Less(writers[0].fixture.t, maxLatency, testTimeout)
		for len(pending) > 0 && pending[0].writer.getDurable() >= pending[0].sequence {
			pending = pending[1:]
		}
	}
	return maxLatency
}

func TestLoadedNodeCommitsInSharedRounds(t *testing.T) {
	runWithNodes(t, 8, func(t *testing.T, f *fixture) {
		const roundTrip, commitCount = 8 * time.Millisecond, 1000
		writers := f.openWriters(2)
		f.setRoundTrip(roundTrip)
		require.LessOrEqual(t, runCommits(writers, commitCount, 100*time.Microsecond), 2*roundTrip)
		require.InEpsilon(t, 3*commitCount, f.countCopies(commitPayload), 0.05)
		segment := writers[0].GetVolume().Segments[0]
		require.Equal(t, segment.Members, writers[1].GetVolume().Segments[0].Members)
		batches, err := f.GetNode("node0").Store.ReadBatches(segment.ID, 1, commitCount, 1<<30)
		require.NoError(t, err)
		require.EqualValues(t, commitCount/2+1, batches[len(batches)-1].GetEnd())
		require.Less(t, len(batches), commitCount/10)
	})
}

func TestCommitsWaitForNoRoundOnALongRoundTrip(t *testing.T) {
	runWithoutRestarts(t, 5, func(t *testing.T, f *fixture) {
		const roundTrip, interval = 6 * time.Millisecond, time.Millisecond
		writers := f.openWriters(4)
		f.setRoundTrip(roundTrip)
		require.Equal(t, roundTrip, runCommits(writers, 200, interval))
	})
}

func TestBurstStartsOnlyThreeRounds(t *testing.T) {
	runWithoutRestarts(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		f.setRoundTrip(6 * time.Millisecond)
		before := f.countCopies(commitPayload)
		for range 20 {
			writer.startRequest(commitPayload)
		}
		require.InDelta(t, 3*3+2, f.countCopies(commitPayload)-before, 2)
	})
}

func TestDeepQueueSendsLargeBatchesAndLeavesTheRoundsToOtherVolumes(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		const roundTrip, interval, writeCount = 4 * time.Millisecond, 50 * time.Microsecond, 2000
		writers := f.openWriters(2)
		f.setRoundTrip(roundTrip)
		var commit id.Sequence
		var commitTime time.Time
		for index := range writeCount {
			writers[0].startRequest(commitPayload)
			if index >= writeCount/2 && writers[1].getDurable() == commit && index%7 == 0 {
				commit, commitTime = writers[1].startRequest(commitPayload), time.Now()
			}
			time.Sleep(interval)
			synctest.Wait()
			if writers[1].getDurable() < commit {
				require.Less(t, time.Since(commitTime), roundTrip)
			}
		}
		batches, err := f.GetNode("node0").Store.ReadBatches(writers[0].GetVolume().Segments[0].ID, writeCount/2, writeCount, 1<<30)
		require.NoError(t, err)
		require.Less(t, len(batches), writeCount/2/25)
	})
}

// The two successors are too close to the median to count as slow.
func TestDeepQueueMovesToTheFastestMembers(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		const roundTrip, depth, writeCount = 8 * time.Millisecond, 128, 1500
		writer := f.openWriter("node0")
		f.setRoundTrip(roundTrip)
		successors := f.listMembers()[1:3]
		for _, node := range successors {
			f.Network.SetDelay(node, "node0", 2*roundTrip-time.Millisecond)
		}
		var successorBytes [2]int64 // After a warm-up, and after as many writes again.
		for phase := range successorBytes {
			for range writeCount {
				for sequence := writer.startRequest(commitPayload); sequence-writer.getDurable() >= depth; {
					time.Sleep(time.Millisecond)
				}
			}
			synctest.Wait()
			for _, node := range successors {
				successorBytes[phase] += f.GetNode(node).Store.GetUsage().LiveBytes
			}
		}
		require.Less(t, int(successorBytes[1]-successorBytes[0]), writeCount*len(commitPayload)/4)
	})
}

func TestDeepQueueThatEmptiesStaysOnTheFastestMembers(t *testing.T) {
	runWithoutRestarts(t, 5, func(t *testing.T, f *fixture) {
		const roundTrip, depth, burstCount = 8 * time.Millisecond, 128, 20
		writer := f.openWriter("node0")
		f.setRoundTrip(roundTrip)
		successors := f.listMembers()[1:3]
		for _, node := range successors {
			f.Network.SetDelay(node, "node0", 2*roundTrip-time.Millisecond)
		}
		runBursts := func() (successorBytes int64) {
			for range burstCount {
				for range depth - 1 {
					writer.startRequest(commitPayload)
				}
				writer.waitUntilDurable(writer.startRequest(commitPayload))
			}
			for _, node := range successors {
				successorBytes += f.GetNode(node).Store.GetUsage().LiveBytes
			}
			return successorBytes
		}
		warmUpBytes := runBursts()
		require.Less(t, int(runBursts()-warmUpBytes), burstCount*len(commitPayload))
	})
}

// The start of each step looks like a pause of two members, and may use the hedge budget.
func TestUniformSlownessAddsNeitherCopiesNorSegments(t *testing.T) {
	runWithoutRestarts(t, 8, func(t *testing.T, f *fixture) {
		const stepLength = 500
		writers := f.openWriters(3)
		for _, roundTrip := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond} {
			f.setRoundTrip(roundTrip)
			runCommits(writers, stepLength, 2*time.Millisecond)
			before := f.countCopies(commitPayload)
			runCommits(writers, stepLength, 2*time.Millisecond)
			require.Less(t, (f.countCopies(commitPayload)-before)/stepLength, 3.2, "round trip of %s", roundTrip)
		}
		for _, writer := range writers {
			require.Zero(t, writer.destageCount.Load())
		}
	})
}

func TestStallOfAllMembersReplacesNoSegment(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		f.Network.Isolate("node0")
		time.AfterFunc(3*time.Second, f.Network.Heal)
		writer.writeEach("a")
		time.Sleep(time.Second)
		require.Len(t, f.getVolume().Segments, 1)
		require.Zero(t, writer.destageCount.Load())
	})
}

func TestTwoMembersThatStopAtPeakCostOneHedge(t *testing.T) {
	for name, stopNode := range map[string]func(*fixture, id.Node){
		"paused": func(f *fixture, node id.Node) { f.Network.Isolate(node) },
		"killed": func(f *fixture, node id.Node) { f.CrashNode(node) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutRestarts(t, 5, func(t *testing.T, f *fixture) {
				writers := f.openWriters(10)
				f.setRoundTrip(2 * time.Millisecond)
				runCommits(writers, 200, 500*time.Microsecond)
				for _, node := range writers[0].fixture.listMembers()[1:3] {
					stopNode(f, node)
				}
				writers[0].startRequest(bulkPayload, bulkPayload)
				require.Less(t, runCommits(writers, 3000, 500*time.Microsecond), 11*time.Millisecond)
			})
		})
	}
}

func TestPausedMemberAndPausedFirstSpareCostOneHedge(t *testing.T) {
	runWithoutRestarts(t, 5, func(t *testing.T, f *fixture) {
		writers := f.openWriters(10)
		f.setRoundTrip(2 * time.Millisecond)
		runCommits(writers, 200, 500*time.Microsecond)
		for _, node := range writers[0].fixture.listMembers()[2:4] {
			f.Network.Isolate(node)
		}
		writers[0].startRequest(bulkPayload, bulkPayload)
		require.Less(t, runCommits(writers, 3000, 500*time.Microsecond), 11*time.Millisecond)
	})
}

func TestBlockedVolumeDoesNotStopTheOthers(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		blocked, others := f.openWriter("node0"), f.openWriters(1)
		runCommits(others, 200, 100*time.Microsecond)
		f.GetNode("node0").CatalogStore.SetUnavailable(true)
		f.takeOver("node1")
		for range 8 {
			blocked.startRequest(commitPayload)
			blocked.startRequest(bulkPayload)
		}
		others[0].startRequest(bulkPayload)
		require.Less(t, runCommits(others, 200, 100*time.Microsecond), 25*time.Millisecond)
		require.Zero(t, blocked.getDurable())
	})
}

func TestBulkWritersTakeTurnsInASmallWindowBesideCommits(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		const roundTrip = time.Millisecond
		writers := f.openWriters(4)
		f.setRoundTrip(roundTrip)
		writers[0].writeEach(commitPayload)
		for _, writer := range writers[1:] {
			for range 4 {
				writer.startRequest(bulkPayload)
			}
		}
		require.InDelta(t, 3, f.countCopies(bulkPayload), 0.2)
		time.Sleep(7*roundTrip + roundTrip/2)
		for _, writer := range writers[1:] {
			require.InDelta(t, 2.5, uint64(writer.getDurable()), 0.5)
		}
	})
}

func TestSerialClientGetsAFourthCopyOnlyAtLightLoadWithJitter(t *testing.T) {
	const commitCount = 300
	for _, test := range []struct {
		jitter, interval time.Duration
		expectedCopies   float64
	}{{0, 10 * time.Millisecond, 3}, {2 * time.Millisecond, 10 * time.Millisecond, 4}, {2 * time.Millisecond, 0, 3}} {
		runWithoutRestarts(t, 5, func(t *testing.T, f *fixture) {
			writers, random := f.openWriters(1), rand.New(rand.NewPCG(1, 1))
			runWithJitter := func(count int, interval time.Duration) {
				for range count {
					for _, node := range f.Names[1:] {
						f.Network.SetDelay(node, "node0", time.Millisecond+time.Duration(random.Int64N(2)*int64(test.jitter)))
					}
					runCommits(writers, 1, time.Millisecond)
					time.Sleep(interval)
				}
			}
			runWithJitter(100, 100*time.Millisecond)
			runWithJitter(200, test.interval)
			before := f.countCopies(commitPayload)
			runWithJitter(commitCount, test.interval)
			require.InDelta(t, test.expectedCopies, (f.countCopies(commitPayload)-before)/commitCount, 0.25, "%+v", test)
		})
	}
}

func TestBulkBatchesBeforeCommitsDoNotStarveAnotherVolume(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		const roundTrip, depth = 4 * time.Millisecond, 48
		writers, smallPayload := f.openWriters(7), strings.Repeat("s", 16<<10)
		f.setRoundTrip(roundTrip)
		large, lastSequences, largeTime := writers[6], make([]id.Sequence, len(writers)), time.Now()
		for range 400 {
			for index, writer := range writers[:6] {
				for lastSequences[index] < writer.getDurable()+depth {
					lastSequences[index] = writer.Append([]byte(smallPayload))
				}
				writer.Dispatch()
			}
			if large.getDurable() == lastSequences[6] {
				lastSequences[6], largeTime = large.startRequest(bulkPayload[:128<<10]), time.Now()
			}
			time.Sleep(roundTrip / 40)
			require.Less(t, time.Since(largeTime), 4*roundTrip)
		}
	})
}
