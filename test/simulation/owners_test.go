package simulation

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/export/nbd"
)

const trackedVolumeBytes = 8 * block.Size

// checkOwners runs after each commit to any catalog. No virtual time passes between its reads, so they see one instant.
func (s *simulation) checkOwners(writes []catalog.Write) {
	if !slices.ContainsFunc(writes, func(write catalog.Write) bool { return strings.HasPrefix(write.Key, "volume/") }) {
		return
	}
	owners := map[any]*cluster{}
	for _, c := range s.clusters {
		volumes, err := catalog.New(c.catalog.store).ListVolumes(s.ctx)
		s.requireNoError(err, "list the volumes")
		for _, volume := range volumes {
			if volume.Leaving != 0 {
				continue
			}
			keys := []any{volume.GetLineage()}
			if !strings.HasPrefix(volume.Name, forcedPrefix) {
				keys = append(keys, volume.Name)
			}
			for _, key := range keys {
				if other := owners[key]; other != nil {
					s.failRun("a promise was violated: clusters %s and %s both own %v, which is volume %s", other, c, key, volume.Name)
				}
				owners[key] = c
			}
		}
	}
	s.addCount("checks of owners", 1)
}

// volumeState is the content of a volume after one write.
type volumeState struct {
	parent  *volumeState
	cluster *cluster
	// ackTime is zero unless the write was acknowledged or read.
	sendTime, ackTime time.Time
	// movedGeneration is the least trackedVolume.generation in which another cluster has served this state or a later one, or zero.
	movedGeneration int
}

func (s *volumeState) hasMovedBy(generation int) bool {
	return s.movedGeneration != 0 && s.movedGeneration <= generation
}

// trackedVolume writes to a volume in whichever cluster attaches it. Each read must return a state that was written,
// with every acknowledged write, except those that a restore of the writer's cluster has discarded before they moved.
type trackedVolume struct {
	*simulation
	name   string
	random *rand.Rand
	states map[[sha256.Size]byte]*volumeState
	// newest is the last state that was acknowledged or read.
	newest *volumeState
	// generation starts at 1. A forced promotion raises it, because the source may still serve its own, restored state.
	generation int
}

func (s *simulation) createTrackedVolume(name string) *trackedVolume {
	owner := selectElement(s.random, s.clusters...)
	_, err := owner.client.CreateVolume(s.ctx, &varvev1.CreateVolumeRequest{Name: name, SizeBytes: trackedVolumeBytes})
	s.requireNoError(err, "create volume "+name)
	empty := &volumeState{cluster: owner}
	states := map[[sha256.Size]byte]*volumeState{sha256.Sum256(make([]byte, trackedVolumeBytes)): empty}
	return &trackedVolume{simulation: s, name: name, random: newRandom(s.random.Uint64()), states: states, newest: empty, generation: 1}
}

func (v *trackedVolume) writeUntilCanceled(ctx context.Context) {
	for retry.Sleep(ctx, drawDuration(v.random, time.Second)) == nil {
		attemptContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		_ = v.readAndWrite(attemptContext, selectElement(v.random, v.clusters...)) // Most clusters do not have the volume.
		cancel()
	}
}

// checkFinalState requires that some cluster serves the volume.
func (v *trackedVolume) checkFinalState() {
	v.retryUntilSuccess("read volume "+v.name, func(ctx context.Context) error { return v.readAndWrite(ctx, selectElement(v.random, v.clusters...)) })
}

func (v *trackedVolume) readAndWrite(ctx context.Context, c *cluster) error {
	err := c.useVolume(ctx, v.name, func(export *nbd.Client) error {
		content := make([]byte, trackedVolumeBytes)
		if err := export.Read(ctx, 0, content); err != nil {
			return err
		}
		v.checkRead(c, content)
		return v.writeBlocks(ctx, c, export, content)
	})
	if err == nil {
		_, err = c.client.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: v.name})
	}
	return err
}

// writeBlocks requires that content is the state v.newest.
func (v *trackedVolume) writeBlocks(ctx context.Context, c *cluster, export *nbd.Client, content []byte) error {
	for range v.random.IntN(4) {
		offset := v.random.IntN(trackedVolumeBytes/block.Size) * block.Size
		written := content[offset:][:block.Size]
		_, _ = cryptorand.Read(written) // It never fails.
		state := &volumeState{parent: v.newest, cluster: c, sendTime: time.Now()}
		v.states[sha256.Sum256(content)] = state
		if err := export.Write(ctx, block.Offset(offset), written); err != nil {
			return err
		}
		state.ackTime, v.newest = time.Now(), state
		v.addCount("writes between catalog restores", 1)
	}
	return nil
}

func (v *trackedVolume) checkRead(reader *cluster, content []byte) {
	actual := v.states[sha256.Sum256(content)]
	if actual == nil {
		v.failRun("a promise was violated: cluster %s returns content of volume %s that was never written", reader, v.name)
	}
	isIncluded := map[*volumeState]bool{}
	for state := actual; state != nil; state = state.parent {
		if isIncluded[state] = true; state.cluster != reader && !state.hasMovedBy(v.generation) {
			state.movedGeneration = v.generation
		}
	}
	for state := v.newest; !isIncluded[state]; state = state.parent {
		if state.hasMovedBy(v.generation) || !state.cluster.restores.mayHaveDiscarded(state) {
			v.failRun("a promise was violated: volume %s in cluster %s lacks the write that cluster %s acknowledged at %s (moved since: %t)",
				v.name, reader, state.cluster, state.ackTime.UTC().Format(timeFormat), state.hasMovedBy(v.generation))
		}
		v.addCount("writes that a catalog restore has discarded", 1)
	}
	if actual.ackTime.IsZero() {
		actual.ackTime = time.Now()
	}
	v.newest = actual
}

// restoreLog lists the catalog restores of one cluster. It is safe for concurrent use.
type restoreLog struct {
	mutex sync.Mutex
	// gaps each last from the start of a backup to its restore.
	gaps [][2]time.Time
}

func (l *restoreLog) addRestore(backupStart time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.gaps = append(l.gaps, [2]time.Time{backupStart, time.Now()})
}

func (l *restoreLog) countRestores() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.gaps)
}

func (l *restoreLog) mayHaveDiscarded(state *volumeState) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.gaps, func(gap [2]time.Time) bool { return gap[0].Before(state.ackTime) && gap[1].After(state.sendTime) })
}
