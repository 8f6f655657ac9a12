package volume_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// collectionRace is a command that makes a new root name the block of seed 1, which GC may delete meanwhile.
type collectionRace struct {
	name    string
	defects []defect.Name
	// prepare creates the volume "data", and returns the argument of run.
	prepare    func(*fixture) volume.Instant
	run        func(context.Context, *fixture, volume.Instant) error
	readResult func(*fixture) []byte
}

var pinnedCommandDefects = []defect.Name{defect.SkipFloorCheck, defect.SkipPinCheck, defect.IgnorePins}

var collectionRaces = []collectionRace{
	{
		name: "publish", defects: []defect.Name{defect.SkipFloorCheck}, prepare: prepareUnpublishedWrite,
		run: func(ctx context.Context, f *fixture, present volume.Instant) error {
			_, err := f.manager.Map(ctx, "data", 0, present)
			return err
		},
		readResult: func(f *fixture) []byte { return f.readAt("data", volume.Instant{}) },
	},
	{
		name: "restore", defects: pinnedCommandDefects, prepare: prepareExpiringInstant,
		run: func(ctx context.Context, f *fixture, instant volume.Instant) error {
			_, err := f.manager.Restore(ctx, volume.RestoreRequest{Name: "data", To: instant})
			return err
		},
		readResult: func(f *fixture) []byte { return f.readAt("data", volume.Instant{}) },
	},
	{
		name: "clone", defects: pinnedCommandDefects, prepare: prepareExpiringInstant,
		run: func(ctx context.Context, f *fixture, instant volume.Instant) error {
			_, err := f.manager.Clone(ctx, volume.CloneRequest{Source: "data", Name: "copy", At: instant})
			return err
		},
		readResult: func(f *fixture) []byte { return f.readAt("copy", volume.Instant{}) },
	},
	{
		name: "snapshot", defects: pinnedCommandDefects, prepare: prepareExpiringInstant,
		run: func(ctx context.Context, f *fixture, instant volume.Instant) error {
			_, err := f.manager.CreateSnapshot(ctx, "data", "kept", instant)
			return err
		},
		readResult: func(f *fixture) []byte { return f.readAt("data", volume.Instant{Snapshot: "kept"}) },
	},
}

func prepareUnpublishedWrite(f *fixture) volume.Instant {
	f.createDisk("data").writeData(0, generateBlock(1))
	return volume.Instant{}
}

func prepareExpiringInstant(f *fixture) volume.Instant {
	_, instant := f.createOverwrittenDisk("data")
	f.detachVolume("data")
	return instant
}

func TestCommandsPausedAtEachStepSurviveCollection(t *testing.T) {
	for _, race := range collectionRaces {
		t.Run(race.name, func(t *testing.T) {
			require.NotEmpty(t, race.defects)
			require.NoError(t, race.pauseAtEachStep(t))
		})
	}
}

// pauseAtEachStep returns the first loss of a retained block.
func (r collectionRace) pauseAtEachStep(t *testing.T) (violation error) {
	for _, events := range []pauseEvents{{}, {expiresHistory: true}, {expiresHistory: true, removesPins: true}} {
		for step, wasPaused := 1, true; wasPaused && violation == nil && !t.Failed(); step++ {
			t.Run(strconv.Itoa(step), func(t *testing.T) {
				wasPaused, violation = r.pauseAtStep(newSerialFixture(t, volumetest.Options{Limits: smallLimits}), step, events)
				require.True(t, wasPaused || step > 2, "a command has at least a put and a commit")
			})
		}
	}
	return violation
}

// pauseEvents precede the GC cycles of a pause. Pins are removed when their node seems dead.
type pauseEvents struct {
	expiresHistory, removesPins bool
}

// pauseAtStep runs events and two GC cycles before one step of the command.
func (r collectionRace) pauseAtStep(f *fixture, step int, events pauseEvents) (wasPaused bool, violation error) {
	instant := r.prepare(f)
	ctx, paused, resume := f.armPause(step)
	defer resume()
	result := make(chan error, 1)
	go func() { result <- r.run(ctx, f, instant) }()
	select {
	case err := <-result:
		require.NoError(f.t, err)
		return false, nil
	case <-paused:
	}
	pins, err := f.Catalog.ListPins(f.ctx)
	require.NoError(f.t, err)
	for _, pin := range pins {
		if events.removesPins && pin.Owner.Node != "" {
			require.NoError(f.t, f.Catalog.RemovePin(f.ctx, pin.ID))
		}
	}
	if events.expiresHistory && instant.Time != 0 {
		f.Clock.Advance(2 * time.Hour)
		require.NoError(f.t, f.Nodes[1].Manager.ApplyRetention(f.ctx))
	}
	violation = errors.Join(f.CollectGarbage(f.ctx), f.CollectGarbage(f.ctx))
	resume()
	err = f.waitForResult(result)
	if violation = cmp.Or(violation, f.findLostBlock()); violation != nil {
		return true, violation
	}
	if err == nil {
		requireSameBytes(f.t, generateBlock(1), r.readResult(f)[:block.Size])
	} else if !events.removesPins && !errors.Is(err, volume.ErrTimeOutOfRange) {
		return true, err
	}
	return true, nil
}

type pausedCommandKey struct{}

// armPause blocks step number step until resume. The steps are the gets and commits
// under ctx, and the puts and commits of the writer of the volume "data".
func (f *fixture) armPause(step int) (ctx context.Context, paused <-chan struct{}, resume func()) {
	var stepCount atomic.Int64
	reached, record := make(chan struct{}), f.getRecord("data")
	pause, resume := context.WithCancel(f.ctx)
	countStep := func(ctx context.Context, isWriterStep bool) error {
		if (ctx.Value(pausedCommandKey{}) != nil || isWriterStep && record.Attachment != nil) && int(stepCount.Add(1)) == step {
			close(reached)
			<-pause.Done()
		}
		return ctx.Err()
	}
	f.Pool.SetHooks(pooltest.Hooks{
		BeforeGet: func(ctx context.Context, _ block.Hash, _ pool.GetOptions) error { return countStep(ctx, false) },
		BeforePut: func(ctx context.Context, _ []block.Block, _ pool.PutOptions) error { return countStep(ctx, true) },
	})
	changesVolume := func(write catalog.Write) bool { return strings.Contains(write.Key, record.ID.String()) }
	for _, node := range f.Nodes {
		node.CatalogStore.SetBeforeCommit(func(ctx context.Context, writes []catalog.Write) {
			_ = countStep(ctx, slices.ContainsFunc(writes, changesVolume)) // The commit checks ctx.
		})
	}
	return context.WithValue(f.ctx, pausedCommandKey{}, true), reached, resume
}

// findLostBlock returns pool.ErrNotFound if a volume or snapshot names a missing block.
func (f *fixture) findLostBlock() (violation error) {
	roots, err := f.Catalog.ListRoots(f.ctx)
	require.NoError(f.t, err)
	roots.Pins = nil
	checkBlock := func(hash block.Hash) {
		_, err := f.Pool.Get(f.ctx, hash, pool.GetOptions{})
		violation = cmp.Or(violation, err)
	}
	for _, root := range volumetest.ListRootHashes(roots) {
		err := timeindex.NewStore(timeindex.Config{}).NewWalker(f.Pool, checkBlock, checkBlock).Walk(f.ctx, root)
		violation = cmp.Or(violation, err)
	}
	return violation
}
