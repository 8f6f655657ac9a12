package migration

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume"
)

var sequenceCount = flag.Int("sequences", 8, "number of random sequences of moves and restores")

// randomRun applies random operations to three clusters. Each write has a snapshot, and only the owner's restore loses any.
type randomRun struct {
	*scenarioRun
	random *rand.Rand
	// safeNumber is the last write that a restore of the owner keeps, and isLost has those that one has lost.
	safeNumber int
	isLost     map[int]bool
}

func TestRandomMovesAndRestoresLeaveOneOwnerWithEverySafeWrite(t *testing.T) {
	for seed := range uint64(*sequenceCount) { //nolint:gosec // The flag is not negative.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithThreeClusters(t, func(scenario *scenarioRun) {
				r := &randomRun{scenarioRun: scenario, random: rand.New(rand.NewPCG(seed, *scenarioSeed)), safeNumber: 1, isLost: map[int]bool{}}
				r.ctx = r.t.Context()
				operations := []func(){r.writeAndMove, r.writeAndMove, r.writeAndMove, r.restoreSomeClusters, r.interruptMoveByRestore, r.backUpOneCluster, r.collectGarbage, r.toggleHydration}
				for range 16 {
					operations[r.random.IntN(len(operations))]()
				}
				r.enableHydration("abc")
				r.waitUntilSettled()
				r.requireNoLeftovers()
				target := r.getOnlyCopy()
				require.Equal(r.t, []string{r.owner.name, volumeName}, []string{target.cluster.name, target.record.Name})
				for expected := 1; expected <= r.getLastWriteNumber(); expected++ {
					if !r.isLost[expected] {
						actual, err := r.readWriteNumber(target, volume.Instant{Snapshot: fmt.Sprint(expected)})
						require.NoError(r.t, err, "snapshot %d", expected)
						require.Equal(r.t, expected, actual)
					}
				}
			})
		})
	}
}

func (r *randomRun) selectDestination() *testCluster {
	return r.clusters[(int(r.owner.name[0]-'a')+1+r.random.IntN(2))%len(r.clusters)]
}

func (r *randomRun) writeAndMove() {
	destination := r.selectDestination()
	r.t.Logf("write and move from %s to %s", r.owner.name, destination.name)
	r.writeAndSnapshot(r.owner)
	require.NoError(r.t, moveVolume(r.ctx, r.owner.Service, destination.name))
	r.owner, r.safeNumber = destination, r.getLastWriteNumber()
}

func (r *randomRun) backUpOneCluster() {
	c := r.clusters[r.random.IntN(len(r.clusters))]
	r.t.Logf("back up %s", c.name)
	if r.backups[c] = c.createBackup(); c == r.owner {
		r.safeNumber = r.getLastWriteNumber()
	}
}

func (r *randomRun) toggleHydration() {
	c := r.clusters[r.random.IntN(len(r.clusters))]
	r.t.Logf("toggle the hydration of %s", c.name)
	c.isHydrationDisabled = !c.isHydrationDisabled
	r.restoreGroups("")
}

// restoreSomeClusters also finds the owner, which an interrupted move leaves undetermined.
func (r *randomRun) restoreSomeClusters() {
	names := []string{"a", "b", "c", "ab", "ac", "bc", "abc"}[r.random.IntN(7)]
	r.t.Logf("restore %s", names)
	r.restoreGroups(names)
	owners, renamed := r.listCopies()
	require.Equal(r.t, []int{1, 0}, []int{len(owners), len(renamed)})
	if owners[0].cluster != r.owner {
		r.owner, r.safeNumber = owners[0].cluster, r.getLastWriteNumber()
	}
	for number := r.safeNumber + 1; number <= r.getLastWriteNumber() && strings.Contains(names, r.owner.name); number++ {
		r.isLost[number] = true
	}
}

// interruptMoveByRestore suspends a move at a transition from its seal to its import.
func (r *randomRun) interruptMoveByRestore() {
	phase, destination, source := backupPhases[3+r.random.IntN(3)], r.selectDestination(), r.owner.Service
	r.t.Logf("write and start a move from %s to %s, until it is %s", r.owner.name, destination.name, phase.name)
	r.writeAndSnapshot(r.owner)
	r.gate.closeAt(phase.next)
	ctx, interruptCommand := context.WithCancel(r.ctx)
	go func() { _ = moveVolume(ctx, source, destination.name) }() // The test observes the move itself.
	r.waitUntil("the move reaches the phase", r.gate.hasSuspendedMoves)
	interruptCommand()
	time.Sleep(time.Millisecond)
	r.restoreSomeClusters()
}
