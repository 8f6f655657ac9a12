package migration

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

var (
	scenarioCount = flag.Int("scenarios", 80, "number of restore scenarios to run; 0 runs all")
	scenarioSeed  = flag.Uint64("scenario-seed", 1, "seed that selects the restore scenarios")
)

// backupPhase is the point of a move from cluster a to b at which all clusters take a backup.
type backupPhase struct {
	name string
	// next is the transition that has not happened yet. It is zero after the move.
	next       transition
	isImported bool
}

var backupPhases = []backupPhase{
	{"before", transition{registry.Outgoing, registry.Warming, false}, false},
	{"proposed", transition{registry.Incoming, registry.Warming, false}, false},
	{"warming", transition{registry.Outgoing, registry.Leaving, false}, false},
	{"fenced", transition{registry.Outgoing, registry.Leaving, true}, false},
	{"sealed", transition{registry.Incoming, registry.Hydrating, true}, false},
	{"imported", transition{registry.Outgoing, registry.Hydrating, true}, true},
	{"hydrating", transition{registry.Incoming, registry.Releasing, true}, true},
	{"hydrated", transition{registry.Outgoing, registry.Releasing, true}, true},
	{"released", transition{registry.Outgoing, registry.Completed, true}, true},
	{"after", transition{}, true},
}

// sequel is what happens between the backups and the restores.
type sequel struct {
	name string
	// route lists the clusters that the volume moves to after b.
	route string
	// suspendsHydration keeps all blocks in their first cluster until the restores.
	suspendsHydration bool
	// finish runs in the cluster that owns the volume at the end of route.
	finish func(*scenarioRun)
}

var sequels = []sequel{
	{name: "nothing"}, {name: "aborted"}, {name: "finished"}, {name: "hydrating", suspendsHydration: true},
	{name: "back", route: "a"}, {name: "back-hydrating", route: "a", suspendsHydration: true}, {name: "back-and-away", route: "ab"},
	{name: "on", route: "c"}, {name: "on-hydrating", route: "c", suspendsHydration: true}, {name: "on-and-back", route: "cba"},
	{name: "deleted", finish: func(r *scenarioRun) {
		require.NoError(r.t, r.owner.Volumes.Delete(r.ctx, volume.DeleteRequest{Name: volumeName, Force: true}))
	}},
	{name: "purged", finish: func(r *scenarioRun) { r.purgeVolume(r.owner) }},
	{name: "on-purged", route: "c", finish: func(r *scenarioRun) { r.purgeVolume(r.owner) }},
	{name: "name-reused", finish: func(r *scenarioRun) { r.createVolume(r.getCluster('a')) }},
	{name: "purged-name-reused-back", finish: func(r *scenarioRun) {
		r.purgeVolume(r.owner)
		r.successor = r.createVolume(r.owner)
		r.successor.writeAndSnapshot(r.owner)
		require.NoError(r.t, moveVolume(r.ctx, r.owner.Service, "a"))
		r.waitUntilSettled()
	}},
}

// scenario is one cell of the table. Clusters a and c are paired only with b.
type scenario struct {
	phase  backupPhase
	sequel sequel
	// restores lists the groups of clusters that are restored together, one group after the other.
	restores []string
	// losingCluster, if set, loses its handover records at its restore.
	losingCluster   string
	collectsGarbage bool
}

func (s scenario) String() string {
	return fmt.Sprintf("%s/%s/restore=%s/loses=%s/gc=%t", s.phase.name, s.sequel.name, strings.Join(s.restores, ","), s.losingCluster, s.collectsGarbage)
}

func listScenarios() (scenarios []scenario) {
	for phaseIndex, phase := range backupPhases {
		for _, sequel := range sequels {
			followsHydration := phaseIndex > 0 && backupPhases[phaseIndex-1].isImported
			if sequel.suspendsHydration && followsHydration || sequel.name == "aborted" && (phase.isImported || phaseIndex == 0) {
				continue
			}
			for _, variant := range []scenario{
				{restores: []string{"a"}}, {restores: []string{"b"}}, {restores: []string{"ab"}}, {restores: []string{"abc"}},
				{restores: []string{"a", "b"}}, {restores: []string{"b", "a"}}, {restores: []string{"c", "a", "b"}},
				{restores: []string{"a"}, losingCluster: "a"}, {restores: []string{"b"}, losingCluster: "b"},
				{restores: []string{"ab"}, losingCluster: "a"}, {restores: []string{"ab"}, losingCluster: "b"},
			} {
				variant.phase, variant.sequel = phase, sequel
				for _, variant.collectsGarbage = range []bool{false, true} {
					scenarios = append(scenarios, variant)
				}
			}
		}
	}
	return scenarios
}

func TestCatalogRestoreLeavesOneOwnerAndNoOpenMove(t *testing.T) {
	scenarios := listScenarios()
	rand.New(rand.NewPCG(*scenarioSeed, 0)).Shuffle(len(scenarios), func(i, j int) { scenarios[i], scenarios[j] = scenarios[j], scenarios[i] })
	if *scenarioCount > 0 {
		scenarios = scenarios[:min(*scenarioCount, len(scenarios))]
	}
	runScenarios(t, scenarios)
}

func TestThirdClusterHydratesAfterBothEndsLoseTheFirstMove(t *testing.T) {
	runScenarios(t, slices.DeleteFunc(listScenarios(), func(s scenario) bool {
		return s.sequel.name != "on-hydrating" || s.restores[0] != "ab" || s.phase.isImported || !s.collectsGarbage
	}))
}

func runScenarios(t *testing.T, scenarios []scenario) {
	for _, selected := range scenarios {
		t.Run(selected.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := startScenario(t, selected)
				r.runUntilLoss()
				r.restoreCatalogs()
				r.waitUntilSettled()
				r.requireOneOwner()
				r.requireNoLeftovers()
				r.requireOneOwner()
			})
		})
	}
}

// scenarioRun is the state of one scenario.
type scenarioRun struct {
	scenario
	*volumeModel
	// successor is a later volume with the same name that must survive too.
	successor *volumeModel
	backups   map[*testCluster]catalog.Backup
	// owner is the cluster that had the volume last.
	owner *testCluster
	// The writes through backupWriteNumber are in the backups, and those through movedWriteNumber in the last cut-over.
	backupWriteNumber, movedWriteNumber int
}

func startScenario(t *testing.T, selected scenario) *scenarioRun {
	f := newFleet(t)
	for _, name := range []string{"a", "b", "c"} {
		f.startCluster(&testCluster{
			name:                name,
			isHydrationDisabled: selected.sequel.suspendsHydration,
		})
	}
	f.pairClusters(f.clusters[0], f.clusters[1])
	f.pairClusters(f.clusters[1], f.clusters[2])
	return &scenarioRun{scenario: selected, volumeModel: f.createVolume(f.clusters[0]), owner: f.clusters[0], backups: map[*testCluster]catalog.Backup{}}
}

func (r *scenarioRun) getCluster(name rune) *testCluster { return r.clusters[name-'a'] }

func (r *scenarioRun) isRestored(c *testCluster) bool {
	return strings.Contains(strings.Join(r.restores, ""), c.name)
}

func (r *scenarioRun) runUntilLoss() {
	r.writeAndSnapshot(r.owner)
	r.writeBlock(r.owner)
	commandContext, interruptCommand := context.WithCancel(r.ctx)
	defer interruptCommand()
	r.gate.closeAt(r.phase.next)
	r.mayRefuseLastInstant = r.phase.name == "fenced"
	source, moveResult := r.owner.Service, make(chan error, 1)
	go func() { moveResult <- moveVolume(commandContext, source, "b") }()
	r.waitUntil("the move reaches the phase", func() bool { return r.gate.hasSuspendedMoves() || r.phase.name == "after" && len(moveResult) > 0 })
	if r.phase.name == "after" {
		r.waitUntilSettled()
	}
	for _, c := range r.clusters {
		r.backups[c] = c.createBackup()
	}
	r.backupWriteNumber, r.movedWriteNumber = r.getLastWriteNumber(), r.getLastWriteNumber()

	switch r.sequel.name {
	case "nothing":
		interruptCommand()
	case "aborted":
		interruptCommand()
		r.abortSuspendedMove()
	default:
		if !r.phase.next.isSealed && !r.phase.isImported {
			r.writeAndSnapshot(r.owner)
		}
		r.gate.open()
		require.NoError(r.t, <-moveResult)
		r.runSequel()
	}
	if r.collectsGarbage {
		r.collectGarbage()
	}
}

// abortSuspendedMove makes the destination refuse the move, because it has the name for a moment.
func (r *scenarioRun) abortSuspendedMove() {
	conflicting := r.createVolume(r.getCluster('b'))
	r.gate.open()
	require.NoError(r.t, r.owner.Commands.Abort(r.ctx, volumeName))
	r.waitUntilSettled()
	conflicting.purgeVolume(r.getCluster('b'))
	r.writeAndSnapshot(r.owner)
}

func (r *scenarioRun) runSequel() {
	for index, name := range "b" + r.sequel.route {
		if index > 0 {
			require.NoError(r.t, moveVolume(r.ctx, r.owner.Service, string(name)))
		}
		r.owner, r.movedWriteNumber = r.getCluster(name), r.getLastWriteNumber()
		r.writeAndSnapshot(r.owner)
	}
	if !r.sequel.suspendsHydration {
		r.waitUntilSettled()
	}
	if r.sequel.finish != nil {
		r.sequel.finish(r)
	}
}

func (r *scenarioRun) restoreCatalogs() {
	for _, group := range r.restores {
		r.restartClusters(group)
		for _, c := range r.clusters {
			r.waitUntil("cluster "+c.name+" is confirmed", func() bool {
				owners, _ := r.listCopies()
				owners = slices.DeleteFunc(owners, func(owner volumeCopy) bool { return owner.record.Leaving != 0 })
				require.LessOrEqual(r.t, len(owners), 1)
				restore, err := c.Catalog.GetRestore(r.ctx)
				return err == nil && !restore.IsUnconfirmed
			})
		}
		if r.collectsGarbage {
			r.collectGarbage()
		}
	}
	if r.sequel.suspendsHydration {
		for _, c := range r.clusters {
			c.isHydrationDisabled = false
		}
		r.restartClusters("")
	}
}

// restartClusters also empties all caches.
func (r *scenarioRun) restartClusters(restoredNames string) {
	for _, c := range r.clusters {
		c.crashNodes()
	}
	r.gate.open()
	for _, name := range restoredNames {
		if string(name) == r.losingCluster {
			r.getCluster(name).deleteRecordFiles()
		}
		r.getCluster(name).restoreCatalog(r.backups[r.getCluster(name)])
	}
	for _, c := range r.clusters {
		c.startNodes()
	}
	if r.sequel.name == "nothing" && !r.phase.next.isSealed && !r.phase.isImported && !r.isRestored(r.owner) {
		require.NoError(r.t, r.owner.Commands.Abort(r.ctx, volumeName)) // The interrupted command would leave it warming for abandonTimeout.
	}
}

func (r *scenarioRun) requireOneOwner() {
	owners, renamed := r.listCopies()
	require.LessOrEqual(r.t, len(owners), 1)
	if strings.Contains(r.sequel.name, "purged") {
		// As any volume that was deleted since, it is present again if the cluster that had it is restored.
		if backupOwner := map[bool]rune{false: 'a', true: 'b'}[r.phase.isImported]; r.isRestored(r.getCluster(backupOwner)) {
			require.NotEmpty(r.t, slices.Concat(owners, renamed))
		}
		renamed, owners = slices.Concat(owners, renamed), nil
	} else {
		require.Len(r.t, owners, 1)
		require.True(r.t, len(renamed) == 0 || r.losingCluster != "", "only a cluster without its records keeps a copy that has moved")
	}
	for _, owner := range owners {
		if r.isRestored(r.owner) {
			r.requireExactHistory(owner, r.movedWriteNumber)
		} else {
			r.requireExactHistory(owner, r.getLastWriteNumber())
		}
	}
	for _, target := range renamed {
		r.requireExactHistory(target, r.backupWriteNumber)
	}
	if r.successor != nil {
		r.successor.requireExactHistory(r.successor.getOnlyCopy(), r.successor.getLastWriteNumber())
	}
}

// requireNoLeftovers releases the backups, and collects what only they retained.
func (r *scenarioRun) requireNoLeftovers() {
	time.Sleep(time.Second) // Commands release their pins in the background.
	for _, c := range r.clusters {
		_, err := c.Catalog.ReleaseBackups(r.ctx, math.MaxInt64)
		require.NoError(r.t, err)
		roots, err := c.Catalog.ListRoots(r.ctx)
		require.NoError(r.t, err)
		for _, pin := range roots.Pins {
			require.True(r.t, pin.Purpose == catalog.PinHeat || pin.Owner != catalog.Member{}, "cluster %s has pin %+v", c.name, pin)
		}
		for _, record := range roots.Volumes {
			require.True(r.t, record.Leaving == 0 && len(record.Imports) == 0, "cluster %s has volume %+v", c.name, record)
		}
		for _, snapshot := range roots.Snapshots {
			hasVolume := slices.ContainsFunc(roots.Volumes, func(record catalog.Volume) bool { return record.ID == snapshot.Volume })
			require.True(r.t, hasVolume && len(snapshot.Imports) == 0, "cluster %s has snapshot %+v", c.name, snapshot)
		}
	}
	r.collectGarbage()
	r.restartClusters("")
}
