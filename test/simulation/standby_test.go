package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// forcedPrefix starts the names of the volumes that are also promoted with the false statement that their source is stopped.
const forcedPrefix = "forced-"

var linkOutage = fault{name: "link-outage", inject: func(i *injector, _ []*machine) func() {
	return i.partitionMachines(i.machines, i.selectPeer().machines)
}}

// runStandbys protects, clones, switches over and promotes volumes between two clusters while each is restored from its
// newest backup. No commit may give a lineage two owners. Each volume must end with one owner and a standby that follows it.
func (s *simulation) runStandbys() {
	promotions := &promotionLog{simulation: s}
	for _, c := range s.clusters {
		c.catalog.afterCommit.Store(new(func(writes []catalog.Write) {
			promotions.observeCommit(writes)
			s.checkOwners(writes)
		}))
	}
	var volumes []*protectedVolume
	for _, name := range []string{"fenced-0", "fenced-1", "fenced-2", forcedPrefix + "0", forcedPrefix + "1"} {
		volumes = append(volumes, s.createProtectedVolume(name, promotions))
	}
	s.runWithRestores(func(ctx context.Context, background *sync.WaitGroup) {
		for _, v := range volumes {
			background.Go(func() { v.writeUntilCanceled(ctx) })
			background.Go(func() { v.operateUntilCanceled(ctx) })
		}
	}, linkOutage)
	for _, v := range volumes {
		s.retryUntilSuccess("protect volume "+v.name, v.checkFinalState)
	}
}

// operateUntilCanceled does not know where the volume is, and interrupts some of its commands.
func (v *protectedVolume) operateUntilCanceled(ctx context.Context) {
	type operation struct {
		name string
		run  func(ctx context.Context, c, peer *cluster) error
	}
	protect, move, promote := operation{"created standbys", v.createStandby}, operation{"moves of protected volumes", v.moveVolume}, operation{"promotions", v.promoteStandby}
	operations := []operation{
		protect, protect, protect, move, move, promote, promote, {"checked clones of standbys", v.checkClone}, {"purged superseded volumes", v.purgeSupersededVolume},
		{"overwritten superseded volumes", v.overwriteSupersededVolume},
	}
	for random := v.operatorRandom; retry.Sleep(ctx, drawDuration(random, 400*time.Millisecond)) == nil; {
		selected, clusters := selectElement(random, operations...), selectElements(random, v.clusters, 2)
		attemptContext, cancel := context.WithTimeout(ctx, drawDuration(random, selectElement(random, 100*time.Millisecond, 2*time.Second, 10*time.Second, 10*time.Second)))
		if selected.run(attemptContext, clusters[0], clusters[1]) == nil {
			v.addCount(selected.name, 1)
			v.logEvent("cluster %s: volume %s: %s", clusters[0], v.name, selected.name)
		}
		cancel()
	}
}

// createStandby first deletes the grant and the standby that a former volume of the name has left, unless they must fence it.
func (v *protectedVolume) createStandby(ctx context.Context, c, peer *cluster) error {
	request := &varvev1.CreateStandbyRequest{Name: v.name, StandbyCluster: peer.name}
	_, err := c.client.CreateStandby(ctx, request)
	if err == nil || !strings.Contains(err.Error(), "standby") {
		return err
	}
	if owner, getErr := c.getVolumeRecord(v.name); getErr != nil || owner.Leaving != 0 {
		return err
	}
	if _, getErr := peer.getVolumeRecord(v.name); getErr == nil {
		return err
	}
	if standby, err := v.getStandby(ctx, peer); err == nil && (standby.State != "promoted" || standby.Problem == "") {
		_, _ = peer.client.DeleteStandby(ctx, &varvev1.DeleteStandbyRequest{Name: v.name, DropHistory: true}) // The next call reports it.
	}
	_, _ = c.client.DeleteStandby(ctx, &varvev1.DeleteStandbyRequest{Name: v.name}) // The next call reports it.
	_, err = c.client.CreateStandby(ctx, request)
	return err
}

func (v *protectedVolume) getStandby(ctx context.Context, c *cluster) (*varvev1.Standby, error) {
	listed, err := c.client.ListStandbys(ctx, &varvev1.ListStandbysRequest{})
	index := slices.IndexFunc(listed.GetStandbys(), func(standby *varvev1.Standby) bool { return standby.Name == v.name && standby.StandbyCluster == c.name })
	if index < 0 {
		return nil, errors.Join(err, fmt.Errorf("cluster %s has no standby of %s", c, v.name))
	}
	return listed.Standbys[index], nil
}

func (v *protectedVolume) moveVolume(ctx context.Context, c, peer *cluster) error {
	if _, err := c.getVolumeRecord(v.name); err != nil {
		return err
	}
	if rand.N(4) == 0 {
		time.AfterFunc(rand.N(time.Millisecond<<rand.N(10)), func() {
			_, _ = c.client.AbortMove(ctx, &varvev1.AbortMoveRequest{Name: v.name}) // It may be too early or too late.
		})
	}
	_, err := c.client.MoveVolumes(ctx, &varvev1.PrepareMoveRequest{Names: []string{v.name}, Peer: peer.name, WarmTime: durationpb.New(0)}, nil)
	return err
}

// promoteStandby forces no promotion of a stopped standby, whose source it could never fence.
func (v *protectedVolume) promoteStandby(ctx context.Context, c, _ *cluster) error {
	standby, err := v.getStandby(ctx, c)
	if err != nil || standby.State == "promoted" {
		return errors.Join(err, errors.New("there is no standby to promote"))
	}
	isForced := strings.HasPrefix(v.name, forcedPrefix) && standby.State != "stopped"
	result, err := c.client.PromoteStandbys(ctx, &varvev1.PromoteStandbysRequest{Names: []string{v.name}, SourceIsStopped: isForced})
	v.addCount("promotions without a fence", int(result.GetUnfencedSourceCount()))
	return err
}

// completePromotion returns nil only if restores of both clusters have lost the standby and detached its grant.
// The superseded volume is then the only copy.
func (v *protectedVolume) completePromotion(ctx context.Context) error {
	errs := []error{errors.New("no cluster has the volume")}
	for index, c := range v.clusters {
		standby, _ := v.getStandby(ctx, c) // promoteStandby reports the error.
		volumes, _ := catalog.New(v.clusters[1-index].catalog.store).ListVolumes(ctx)
		if standby.GetState() == "stopped" && standby.RecoveryTime == nil && slices.ContainsFunc(volumes, v.isSuperseded) {
			v.addCount("volumes that remain only superseded", 1)
			return nil
		}
		errs = append(errs, v.promoteStandby(ctx, c, nil))
	}
	return errors.Join(errs...)
}

// checkFinalState fails until the volume has one owner, and a clone of its standby has all writes.
func (v *protectedVolume) checkFinalState(ctx context.Context) error {
	owners := v.listOwners()
	if len(owners) == 0 { // An interrupted promotion has fenced it.
		return v.completePromotion(ctx)
	}
	if len(owners) > 1 {
		return errors.New("both clusters have the volume")
	}
	owner := owners[0]
	peer := v.clusters[1-slices.Index(v.clusters, owner)]
	if err := errors.Join(v.readAndWrite(ctx, owner), v.createStandby(ctx, owner, peer)); err != nil {
		return err
	}
	now := time.Now()
	return retry.UntilSuccess(ctx, func() error {
		if standby, err := v.getStandby(ctx, peer); err != nil || standby.State != "following" || standby.RecoveryTime.AsTime().Before(now) {
			return errors.Join(err, fmt.Errorf("the standby does not follow: %v", standby))
		}
		return v.checkClone(ctx, peer, owner)
	})
}
