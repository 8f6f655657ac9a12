package pool

import (
	"context"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	// raiseStampsTimeout is how long RaiseStamps waits for a silent owner.
	raiseStampsTimeout = 300 * time.Millisecond
	// An owner whose disk hangs is not silent. RaiseStamps waits for the last maxLateOwnerCount
	// owners lateOwnerFactor times as long as for the others, and at least minLateOwnerTimeout.
	maxLateOwnerCount   = placement.OwnerCount - 1
	lateOwnerFactor     = 4
	minLateOwnerTimeout = time.Second
	// minLateMajorityTimeout replaces that minimum unless most owners have replied. It exceeds the time in which a store reports a stalled disk.
	minLateMajorityTimeout = 30 * time.Second
)

type raiseStampsRequest struct {
	Version    id.TableVersion
	Generation id.Generation
	Hashes     []block.Hash
}

type raiseStampsReply struct {
	IsPresent []bool
	// RepairAge is the result of encodeRepairAges.
	RepairAge []byte
}

// RaiseStamps is a put without payloads, to the responsive owners. It returns for each
// hash the number of owners that have synced an intact copy with at least generation.
// A block with fewer than three still needs a Put. A count of zero does not prove that a block is absent.
func (c *Client) RaiseStamps(ctx context.Context, hashes []block.Hash, generation id.Generation) (copyCounts []int, err error) {
	copyCounts, hasOverlap, err := c.attemptRaiseStamps(ctx, hashes, generation)
	if err == nil && hasOverlap {
		// As for a put, once is enough.
		copyCounts, _, err = c.attemptRaiseStamps(ctx, hashes, generation)
	}
	return copyCounts, err
}

func (c *Client) attemptRaiseStamps(ctx context.Context, hashes []block.Hash, generation id.Generation) (copyCounts []int, hasOverlap bool, err error) {
	routing, err := c.waitForRouting(ctx)
	if err != nil {
		return nil, false, err
	}
	indexesByOwner := map[*route][]int{}
	for index, hash := range hashes {
		for _, owner := range routing.table.GetOwners(routing.table.GetPartition(hash)) {
			if target := &routing.routes[owner]; target.isUp {
				indexesByOwner[target] = append(indexesByOwner[target], index)
			}
		}
	}
	replies := map[*route]raiseStampsReply{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	start, startTime, pendingCount := readMonotonic(), time.Now(), len(indexesByOwner)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var lateTimers []*time.Timer
	for owner, indexes := range indexesByOwner {
		request := raiseStampsRequest{Version: routing.table.Version, Generation: generation}
		for _, index := range indexes {
			request.Hashes = append(request.Hashes, hashes[index])
		}
		calls.Go(func() {
			reply, err := transport.CallMonitored[raiseStampsReply](callContext, c.config.Endpoint, owner.name, raiseStampsTimeout, raiseStampsMethod, request)
			mutex.Lock()
			defer mutex.Unlock()
			if pendingCount--; err == nil && len(reply.IsPresent) == len(indexes) {
				owner.recordConfirmation()
				replies[owner] = reply
			}
			if len(replies) > 0 && pendingCount <= maxLateOwnerCount {
				minTimeout := minLateOwnerTimeout
				if len(replies) <= pendingCount {
					minTimeout = minLateMajorityTimeout
				}
				lateTimers = append(lateTimers, time.AfterFunc(max(lateOwnerFactor*time.Since(startTime), minTimeout), cancel))
			}
		})
	}
	calls.Wait()
	for _, timer := range lateTimers {
		timer.Stop()
	}
	copyCounts = make([]int, len(hashes))
	members, end := c.config.Members.GetSnapshot(), readMonotonic()
	for owner, reply := range replies {
		for position := range reply.IsPresent {
			hasOverlap = hasOverlap || overlapsRepair(reply.RepairAge, position, start, end)
		}
		if owner.hasRestarted(members) {
			continue
		}
		for position, index := range indexesByOwner[owner] {
			if reply.IsPresent[position] {
				copyCounts[index]++
			}
		}
	}
	return copyCounts, hasOverlap, context.Cause(ctx)
}

func (s *Server) handleRaiseStamps(ctx context.Context, from id.Node, request raiseStampsRequest) (reply raiseStampsReply, err error) {
	entries := make([]blockstore.Entry, len(request.Hashes))
	for index, hash := range request.Hashes {
		entries[index] = blockstore.Entry{Hash: hash, Stamp: request.Generation}
	}
	isMissing := make(map[block.Hash]bool, len(entries))
	err = s.RunUnderTable(ctx, from, request.Version, func(*placement.Table) error {
		missing, err := s.config.Store.RaiseStamps(ctx, entries)
		for _, hash := range missing {
			isMissing[hash] = true
		}
		return err
	})
	for _, hash := range request.Hashes {
		reply.IsPresent = append(reply.IsPresent, !isMissing[hash])
	}
	reply.RepairAge = s.encodeRepairAges(len(request.Hashes), func(position int) block.Hash { return request.Hashes[position] })
	return reply, err
}
