package node

import (
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
)

// notableStandbyLag is the lag from which the status warns about a standby that reports no failure.
const notableStandbyLag = time.Minute

func (p *process) openStandbys(records *standby.Records, handovers *handover.Store, peerLink *link.Link, pulls *gateway.Gateway) {
	p.standbys = standby.NewService(standby.Config{
		Cluster: p.join.Cluster, Self: p.self.Name, Catalog: p.catalog, Members: p.members, Clock: p.clock, Index: p.index,
		Volumes: p.volumes, Records: records, Handovers: handovers, Link: peerLink, Gateway: pulls, Logger: p.logger,
		IsPoolNearlyFull: func() bool { return p.spaceAccount.GetLevel().IsNearlyFull() },
	})
}

// addStandbyStatus adds one warning for each kind of finding, because one cause usually affects many standbys.
func (o *observation) addStandbyStatus(status *varvev1.ClusterStatus) {
	status.StandbyCount = uint64(len(o.standbys))
	var slowest standby.Info
	var failed, guarded []standby.Info
	for _, info := range o.standbys {
		if info.Watermark != 0 && info.Lag > slowest.Lag {
			slowest = info
		}
		if info.Problem != "" {
			failed = append(failed, info)
		}
		if info.GuardCount > 0 {
			guarded = append(guarded, info)
		}
	}
	status.MaxStandbyLagSeconds, status.FailedStandbyCount, status.GuardedStandbyCount = slowest.Lag.Seconds(), uint64(len(failed)), uint64(len(guarded))
	if len(failed) > 0 {
		addFinding(&status.Warnings, "%d standbys do not follow their source, such as %s, which is %s: %s; see `varve standby list`",
			len(failed), failed[0].Name, failed[0].State, failed[0].Problem)
	}
	if slowest.Lag >= notableStandbyLag {
		addFinding(&status.Warnings, "standby %s lacks the writes of the last %s; see `varve standby list`", slowest.Name, slowest.Lag.Round(time.Second))
	}
	if len(guarded) > 0 {
		addFinding(&status.Warnings, "the source has changed the history of %d standbys, such as that of %s after %s; they keep the earlier history too; see `varve standby list`",
			len(guarded), guarded[0].Name, guarded[0].GuardTime)
	}
}
