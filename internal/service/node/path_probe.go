package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	pathProbeInterval = 10 * time.Second
	// largeProbeBytes fills a packet at any MTU.
	largeProbeBytes = 64 << 10
	// largeProbeCount excludes a connection that failed once for another reason.
	largeProbeCount = 2
	// reconnectDelay keeps the next call from getting the error of the failed connection.
	reconnectDelay = time.Second
)

// runPathProbes checks the path to the next running node. The nodes form a ring, so each is checked in both directions.
func (p *process) runPathProbes(ctx context.Context) error {
	for retry.Sleep(ctx, pathProbeInterval) == nil {
		nodes := slices.DeleteFunc(slices.Clone(p.members.GetSnapshot().ListNodes()), func(node membership.Node) bool { return !node.Up })
		index := slices.IndexFunc(nodes, func(node membership.Node) bool { return node.Name == p.self.Name })
		var problem *string
		if index >= 0 {
			peer := nodes[(index+1)%len(nodes)].Name
			isLosingLargePackets := p.probeLargePacketLoss(ctx, peer)
			if isLosingLargePackets {
				problem = new(fmt.Sprintf("small messages reach node %s, but large ones are lost; check the MTU of both machines and of the network between them", peer))
			}
		}
		p.pathProblem.Store(problem)
	}
	return nil
}

// probeLargePacketLoss relies on the transport, which closes a silent connection but not a slow one.
func (p *process) probeLargePacketLoss(ctx context.Context, peer id.Node) bool {
	for range largeProbeCount {
		if err := p.endpoint.ProbePath(ctx, peer, largeProbeBytes); !errors.Is(err, transport.ErrUnreachable) {
			return false
		}
		_ = retry.Sleep(ctx, reconnectDelay) // The next probe fails if ctx has ended.
		if err := p.endpoint.ProbePath(ctx, peer, 0); err != nil {
			return false
		}
	}
	return true
}
