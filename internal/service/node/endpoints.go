package node

import (
	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/service/config"
)

const (
	// maxEndpointCount bounds the addresses in a ping response.
	maxEndpointCount = 16
	// maxComparedEndpointCount bounds the addresses of a ping request that are looked up.
	maxComparedEndpointCount = 1024
)

func addEndpoints(response *varvev1.PingResponse, members *membership.Snapshot, configured []string) {
	addresses := members.ListActiveAddresses()
	response.Endpoints = addresses[:min(len(addresses), maxEndpointCount)]
	response.RemainingEndpointCount = uint64(len(members.SelectActiveAddresses(configured[:min(len(configured), maxComparedEndpointCount)])))
}

// listJoinFileWarnings reads the join file again, so that a refreshed one needs no restart.
func (p *process) listJoinFileWarnings() (warnings []string) {
	members := p.members.GetSnapshot()
	if !p.isStarted.Load() || members.CountNodes() < config.VoterCount || len(members.SelectActiveAddresses(p.join.Voters)) >= config.MinEndpointCount {
		return nil
	}
	join, err := config.LoadJoin(p.options.JoinPath)
	if err != nil {
		return []string{err.Error()}
	}
	if remainingCount := len(members.SelectActiveAddresses(join.Voters)); remainingCount < config.MinEndpointCount {
		addFinding(&warnings, "only %d of the %d addresses in its join file remain in the cluster; "+
			"run `varve cluster refresh FILE...` on the join file and all client configurations, and distribute them", remainingCount, len(join.Voters))
	}
	return warnings
}
