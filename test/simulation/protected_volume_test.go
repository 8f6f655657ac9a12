package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/export/nbd"
)

var errVolumeReplaced = errors.New("another volume has taken the name")

// promotionRecord has some fields of the stored event of a promotion.
type promotionRecord struct {
	Feed      struct{ Lineage id.Lineage }
	Promotion struct{ To clock.Timestamp }
	Volume    *catalog.Volume
}

// promotionLog has every promotion that any catalog has committed, by the lineage that it has started.
type promotionLog struct {
	*simulation
	records sync.Map
}

func (l *promotionLog) observeCommit(writes []catalog.Write) {
	var written catalog.Backup
	for _, write := range writes {
		if write.Value != nil {
			written.Entries = append(written.Entries, catalog.Entry{Key: write.Key, Value: write.Value})
		}
	}
	records, err := catalog.ListBackupRecords[promotionRecord](written, "standby-event")
	l.requireNoError(err, "decode the events of standbys")
	for _, record := range records {
		if record.Value.Volume != nil {
			l.records.Store(record.Value.Volume.Lineage, record.Value)
		}
	}
}

// protectedVolume tracks each lineage that has had one name. A promoted volume and a clone of a standby must have
// exactly the writes of their source through their instant, and a superseded volume all writes of its lineage.
type protectedVolume struct {
	*simulation
	name           string
	promotions     *promotionLog
	operatorRandom *rand.Rand
	// lock guards the fields below, and is held during I/O.
	lock     *semaphore.Weighted
	initial  *trackedVolume
	branches map[id.Lineage]*trackedVolume
	// lastUses has, for each record, its lineage and the restores of its cluster at its last use.
	lastUses map[id.Volume]volumeUse
}

type volumeUse struct {
	lineage      id.Lineage
	restoreCount int
}

func (s *simulation) createProtectedVolume(name string, promotions *promotionLog) *protectedVolume {
	initial := s.createTrackedVolume(name)
	record, err := initial.newest.cluster.getVolumeRecord(name)
	s.requireNoError(err, "read volume "+name)
	return &protectedVolume{
		simulation: s, name: name, promotions: promotions, operatorRandom: newRandom(s.random.Uint64()), lock: semaphore.NewWeighted(1),
		initial: initial, branches: map[id.Lineage]*trackedVolume{record.GetLineage(): initial}, lastUses: map[id.Volume]volumeUse{},
	}
}

func (c *cluster) getVolumeRecord(name string) (catalog.Volume, error) {
	return catalog.New(c.catalog.store).GetVolumeByName(c.ctx, name)
}

func (v *protectedVolume) listOwners() []*cluster {
	return slices.DeleteFunc(slices.Clone(v.clusters), func(c *cluster) bool {
		_, err := c.getVolumeRecord(v.name)
		return err != nil
	})
}

func (v *protectedVolume) writeUntilCanceled(ctx context.Context) {
	random := newRandom(v.initial.random.Uint64())
	for retry.Sleep(ctx, drawDuration(random, 300*time.Millisecond)) == nil {
		attemptContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		_ = v.readAndWrite(attemptContext, selectElement(random, v.clusters...)) // The cluster may not have the volume.
		cancel()
	}
}

// useContent calls use with the lock, the record and the content of the volume name, and leaves it attached.
func (v *protectedVolume) useContent(ctx context.Context, c *cluster, name string, use func(catalog.Volume, *nbd.Client, []byte) error) error {
	if err := v.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.lock.Release(1)
	before, err := c.getVolumeRecord(name)
	if err != nil {
		return err
	}
	return c.useVolume(ctx, name, func(export *nbd.Client) error {
		if after, _ := c.getVolumeRecord(name); after.ID != before.ID || after.GetLineage() != before.GetLineage() {
			return errVolumeReplaced
		}
		content := make([]byte, trackedVolumeBytes)
		if err := export.Read(ctx, 0, content); err != nil {
			return err
		}
		return use(before, export, content)
	})
}

func (v *protectedVolume) readAndWrite(ctx context.Context, c *cluster) error {
	restoreCount := c.restores.countRestores()
	return v.useContent(ctx, c, v.name, func(record catalog.Volume, export *nbd.Client, content []byte) error {
		lineage := record.GetLineage()
		if v.branches[lineage] == nil {
			branch := *v.initial
			if strings.HasPrefix(v.name, forcedPrefix) {
				branch.generation += len(v.branches)
			}
			branch.newest = v.checkPrefix("promoted volume", c, content, lineage, time.Now())
			v.branches[lineage] = &branch
		}
		v.lastUses[record.ID] = volumeUse{lineage: lineage, restoreCount: restoreCount}
		v.branches[lineage].checkRead(c, content)
		return v.branches[lineage].writeBlocks(ctx, c, export, content)
	})
}

// checkPrefix requires that content is the state of lineage at instant, and returns that state.
func (v *protectedVolume) checkPrefix(kind string, c *cluster, content []byte, lineage id.Lineage, instant time.Time) *volumeState {
	for v.branches[lineage] == nil {
		stored, exists := v.promotions.records.Load(lineage)
		if !exists {
			v.failRun("a promise was violated: the %s %s in cluster %s has lineage %d, which no promotion has started", kind, v.name, c, lineage)
		}
		promoted := stored.(promotionRecord)
		lineage, instant = promoted.Feed.Lineage, slices.MinFunc([]time.Time{instant, promoted.Promotion.To.Time()}, time.Time.Compare)
	}
	description := fmt.Sprintf("the %s %s in cluster %s, as of %s,", kind, v.name, c, instant.UTC().Format(timeFormat))
	actual := v.initial.states[sha256.Sum256(content)]
	if actual == nil || actual.sendTime.After(instant) {
		v.failRun("a promise was violated: %s has content that was not written by then", description)
	}
	isIncluded := map[*volumeState]bool{}
	for state := actual; state != nil; state = state.parent {
		isIncluded[state] = true
	}
	for state := v.branches[lineage].newest; !isIncluded[state]; state = state.parent {
		if state.ackTime.Before(instant) && !state.cluster.restores.mayHaveDiscarded(state) {
			v.failRun("a promise was violated: %s lacks the write that cluster %s acknowledged at %s", description, state.cluster, state.ackTime.UTC().Format(timeFormat))
		}
	}
	v.addCount("checks of a "+kind, 1)
	return actual
}

func (v *protectedVolume) checkClone(ctx context.Context, c, _ *cluster) error {
	standbys := catalog.NewCollection[struct {
		Volume  id.Volume
		Lineage id.Lineage
	}](catalog.New(c.catalog.store), "standby")
	before, err := standbys.Get(ctx, v.name)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("clone-%016x", v.operatorRandom.Uint64())
	if _, err := c.client.CloneStandby(ctx, &varvev1.CloneStandbyRequest{Standby: v.name, Name: name}); err != nil {
		return err
	}
	if after, _ := standbys.Get(ctx, v.name); after.Value != before.Value {
		return errVolumeReplaced
	}
	return errors.Join(v.useContent(ctx, c, name, func(record catalog.Volume, _ *nbd.Client, content []byte) error {
		v.checkPrefix("clone of a standby", c, content, before.Value.Lineage, record.OriginTime.Time())
		return nil
	}), c.purgeVolume(ctx, name))
}

func (v *protectedVolume) isSuperseded(record catalog.Volume) bool {
	return strings.HasPrefix(record.Name, v.name+"-superseded-") && record.DeletedAt == 0
}

// purgeSupersededVolume leaves those that a standby may still have to read.
func (v *protectedVolume) purgeSupersededVolume(ctx context.Context, c, _ *cluster) error {
	if !slices.ContainsFunc(v.clusters, func(owner *cluster) bool { // An unconfirmed copy may yet be renamed.
		record, err := owner.getVolumeRecord(v.name)
		return err == nil && record.Leaving != catalog.UnconfirmedMove
	}) {
		return catalog.ErrNotFound
	}
	store := catalog.New(c.catalog.store)
	volumes, _ := store.ListVolumes(ctx) // An error selects none.
	granted := v.getGrantedVolume(ctx, store)
	index := slices.IndexFunc(volumes, func(record catalog.Volume) bool { return v.isSuperseded(record) && record.ID != granted })
	if index < 0 {
		return catalog.ErrNotFound
	}
	name := volumes[index].Name
	if err := v.useContent(ctx, c, name, func(record catalog.Volume, _ *nbd.Client, content []byte) error {
		if use, exists := v.lastUses[record.ID]; exists && use.restoreCount == c.restores.countRestores() {
			v.checkPrefix("superseded volume", c, content, use.lineage, time.Now())
		}
		return nil
	}); err != nil {
		return err
	}
	if _, err := c.client.SetHold(ctx, &varvev1.SetHoldRequest{Name: name, Release: true}); err != nil {
		return err
	}
	return c.purgeVolume(ctx, name)
}

// overwriteSupersededVolume gives the volume of an interrupted promotion a content that no lineage has had.
func (v *protectedVolume) overwriteSupersededVolume(ctx context.Context, c, _ *cluster) error {
	store := catalog.New(c.catalog.store)
	record, err := store.GetVolume(ctx, v.getGrantedVolume(ctx, store))
	if err != nil || !v.isSuperseded(record) {
		return catalog.ErrNotFound
	}
	return v.useContent(ctx, c, record.Name, func(record catalog.Volume, export *nbd.Client, content []byte) error {
		delete(v.lastUses, record.ID)
		return export.Write(ctx, 0, bytes.Repeat([]byte{0xff}, len(content)))
	})
}

// getGrantedVolume returns zero if there is no grant.
func (v *protectedVolume) getGrantedVolume(ctx context.Context, store *catalog.Catalog) id.Volume {
	grant, _ := catalog.NewCollection[struct{ Volume id.Volume }](store, "standby-grant").Get(ctx, v.name)
	return grant.Value.Volume
}

func (c *cluster) purgeVolume(ctx context.Context, name string) error {
	_, err := c.client.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: name, Force: true})
	if err == nil {
		_, err = c.client.PurgeVolume(ctx, &varvev1.PurgeVolumeRequest{Name: name})
	}
	return err
}
