package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// peerProbeInterval is the period and the timeout of the probes of other nodes.
	peerProbeInterval = 2 * time.Second
	// unreachableProbeCount consecutive probes last longer than it takes a failed node to count as down.
	unreachableProbeCount = 4
	// probedSuccessorCount nodes are probed without a prior failure.
	probedSuccessorCount = 4
	// maxUnreachableCount bounds the other nodes that are probed, and the list in a liveness record.
	maxUnreachableCount = 16
	// connectivityReportInterval limits the catalog writes of a node whose links fail intermittently.
	connectivityReportInterval = 5 * time.Second
)

// monitorConnectivity keeps nodeRecord.Unreachable and AwaitsClock current. Heartbeats pass through any voter,
// so they do not show that a node reaches the others.
func (a *Agent) monitorConnectivity(ctx context.Context) error {
	var failureCounts map[id.Boot]int
	var reportTime time.Time
	for roundCount := 1; ctx.Err() == nil; roundCount++ {
		heartbeatCount := a.heartbeatCount.Load()
		failureCounts = a.probePeers(ctx, failureCounts)
		if a.heartbeatCount.Load() == heartbeatCount { // Without a quorum, a failed node remains up.
			failureCounts = nil
			continue
		}
		var unreachable []id.Boot
		for boot, count := range failureCounts {
			if count >= unreachableProbeCount {
				unreachable = append(unreachable, boot)
			}
		}
		slices.Sort(unreachable)
		awaitsClock := roundCount >= unreachableProbeCount && a.config.IsClockSynchronized != nil && !a.config.IsClockSynchronized()
		reported := a.ownLiveness.Load()
		if reported == nil || slices.Equal(reported.Unreachable, unreachable) && reported.AwaitsClock == awaitsClock || time.Since(reportTime) < connectivityReportInterval {
			continue
		}
		reportTime = time.Now()
		if err := a.reportUnreachable(ctx, unreachable, awaitsClock); err != nil {
			a.config.Logger.Debug("cannot report the unreachable nodes", "error", err)
		}
	}
	return ctx.Err()
}

// probePeers takes peerProbeInterval, and returns the number of consecutive failures of each process that has not answered.
func (a *Agent) probePeers(ctx context.Context, previousCounts map[id.Boot]int) map[id.Boot]int {
	counts := map[id.Boot]int{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, peer := range a.selectProbedPeers(previousCounts) {
		probes.Go(func() {
			if a.config.Endpoint.ProbePeer(ctx, peer.Name, peerProbeInterval) != nil {
				mutex.Lock()
				defer mutex.Unlock()
				counts[peer.Boot] = previousCounts[peer.Boot] + 1
			}
		})
	}
	_ = retry.Sleep(ctx, peerProbeInterval) // The caller checks ctx.
	probes.Wait()
	return counts
}

// selectProbedPeers returns, of the storage nodes, the successors of this node and those to which a probe or any connection has failed.
func (a *Agent) selectProbedPeers(failureCounts map[id.Boot]int) (peers []Node) {
	snapshot, connectErrors := a.GetSnapshot(), a.config.Endpoint.ListConnectErrors()
	selfIndex := snapshot.indexes[a.config.Self.Name]
	for offset := 1; offset <= snapshot.storageCount && len(peers) < maxUnreachableCount; offset++ {
		node := snapshot.nodes[(selfIndex+offset)%snapshot.storageCount]
		if node.Up && node.Name != a.config.Self.Name && (len(peers) < probedSuccessorCount || failureCounts[node.Boot] > 0 || connectErrors[node.Name] != nil) {
			peers = append(peers, node)
		}
	}
	return peers
}

func (a *Agent) reportUnreachable(ctx context.Context, unreachable []id.Boot, awaitsClock bool) error {
	ctx, cancel := context.WithTimeout(ctx, connectivityReportInterval)
	defer cancel()
	key := livenessKeyPrefix + string(a.config.Self.Name)
	_, err := a.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		record, _, err := a.records.Read(tx, key)
		if err != nil || record.Value.Boot != a.config.Self.Boot {
			return err
		}
		record.Value.Unreachable, record.Value.AwaitsClock = unreachable, awaitsClock
		return a.records.Write(tx, key, record.Value)
	})
	return err
}

// markPartlyConnected attributes each broken link between nodes that are up to the end with more broken
// links, or to both, or to a client-only end. It also marks the nodes that await their clocks.
// The other storage nodes then all reach each other. If there would be none, it marks no storage node.
func markPartlyConnected(nodes []Node, records map[string]catalog.Record[nodeRecord]) {
	indexes := map[id.Boot]int{}
	for index, node := range nodes {
		if node.Up {
			indexes[node.Boot] = index
		}
	}
	brokenLinks, linkCounts := map[[2]int]bool{}, map[int]int{}
	for _, reporter := range indexes {
		for _, boot := range records[livenessKeyPrefix+string(nodes[reporter].Name)].Value.Unreachable {
			if peer, isUp := indexes[boot]; isUp {
				nodes[reporter].UnreachableCount++
				if nodes[reporter].IsClientOnly {
					nodes[reporter].IsPartlyConnected = true
				} else {
					brokenLinks[[2]int{min(reporter, peer), max(reporter, peer)}] = true
				}
			}
		}
	}
	for ends := range brokenLinks {
		linkCounts[ends[0]]++
		linkCounts[ends[1]]++
	}
	marked := map[int]bool{}
	storageCount := 0
	for _, index := range indexes {
		awaitsClock := records[livenessKeyPrefix+string(nodes[index].Name)].Value.AwaitsClock
		if nodes[index].IsClientOnly {
			nodes[index].IsPartlyConnected = nodes[index].IsPartlyConnected || awaitsClock
		} else if storageCount++; awaitsClock {
			marked[index] = true
		}
	}
	for ends := range brokenLinks {
		for _, index := range ends {
			if linkCounts[index] == max(linkCounts[ends[0]], linkCounts[ends[1]]) {
				marked[index] = true
			}
		}
	}
	for index := range marked {
		nodes[index].IsPartlyConnected = len(marked) < storageCount
	}
}
