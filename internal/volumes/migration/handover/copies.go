package handover

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// recountDelay lets the saves in progress finish before their parts are counted again.
const recountDelay = 500 * time.Millisecond

// inventoryMethod takes the buckets whose keys the reply lists.
var inventoryMethod = transport.Method{Code: 0x0845, Lane: transport.LaneRead, Name: "handover.inventory"}

// inventory describes the readable parts of a node.
type inventory struct {
	Digests digests
	Keys    []partKey
}

func (f *files) getInventory(listedBuckets []uint) (result inventory) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result.Digests = f.digests
	for bucket, keys := range f.keys {
		isListed := slices.Contains(listedBuckets, uint(bucket))
		for key, isReadable := range keys {
			if !isReadable {
				result.Digests[bucket] ^= key.computeHash()
			} else if isListed {
				result.Keys = append(result.Keys, key)
			}
		}
	}
	return result
}

// CountDegradedRecords returns the number of unexpired records that the running nodes have, but with fewer than three readable copies.
func (s *Store) CountDegradedRecords(ctx context.Context, selectExpired SelectExpiredFunc) (int, error) {
	if s.config.Members.GetSnapshot().GetClusterVersion() < version.Cluster3 {
		return 0, nil
	}
	first, err := s.findDegradedParts(ctx)
	if err != nil || len(first) == 0 {
		return 0, err
	}
	isDegraded := map[id.Move]bool{}
	for key := range first {
		isDegraded[key.Move] = true
	}
	expired, err := selectExpired(ctx, slices.Collect(maps.Keys(isDegraded)))
	if err != nil || len(expired) == len(isDegraded) {
		return 0, err
	}
	if err := retry.Sleep(ctx, recountDelay); err != nil {
		return 0, err
	}
	second, err := s.findDegradedParts(ctx)
	clear(isDegraded)
	for key := range second {
		if first[key] {
			isDegraded[key.Move] = true
		}
	}
	for _, moveID := range expired {
		delete(isDegraded, moveID)
	}
	return len(isDegraded), err
}

// findDegradedParts lists only the buckets in which fewer than three nodes share a digest, and each digest from one node.
func (s *Store) findDegradedParts(ctx context.Context) (map[partKey]bool, error) {
	requests := map[id.Node][]uint{}
	for _, node := range s.config.Members.GetSnapshot().ListNodes() {
		if node.Up && node.State != membership.Destroyed {
			requests[node.Name] = nil
		}
	}
	summaries, _ := s.collectInventories(ctx, requests) // The copies of a silent node do not count.
	clear(requests)
	var holdersByDigest [bucketCount]map[uint64][]id.Node
	for bucket := range holdersByDigest {
		holdersByDigest[bucket] = map[uint64][]id.Node{}
		for node, summary := range summaries {
			if digest := summary.Digests[bucket]; digest != 0 {
				holdersByDigest[bucket][digest] = append(holdersByDigest[bucket][digest], node)
			}
		}
		if groups := slices.Collect(maps.Values(holdersByDigest[bucket])); slices.ContainsFunc(groups, func(holders []id.Node) bool { return len(holders) < copyCount }) {
			for _, holders := range groups {
				requests[holders[0]] = append(requests[holders[0]], uint(bucket))
			}
		}
	}
	listings, err := s.collectInventories(ctx, requests)
	if err != nil {
		return nil, err
	}
	copyCounts, isDegraded := map[partKey]int{}, map[partKey]bool{}
	for node, listing := range listings {
		for _, key := range listing.Keys {
			bucket := key.getBucket()
			copyCounts[key] += len(holdersByDigest[bucket][summaries[node].Digests[bucket]])
		}
	}
	for key, count := range copyCounts {
		if count < copyCount {
			isDegraded[key] = true
		}
	}
	return isDegraded, ctx.Err()
}

func (s *Store) collectInventories(ctx context.Context, bucketsByNode map[id.Node][]uint) (map[id.Node]inventory, error) {
	var mutex sync.Mutex
	inventories := map[id.Node]inventory{}
	var calls errgroup.Group
	calls.SetLimit(nodeConcurrency)
	for node, buckets := range bucketsByNode {
		calls.Go(func() error {
			answer, err := callNode[inventory](ctx, s, node, inventoryMethod, buckets)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				inventories[node] = answer
			}
			return err
		})
	}
	return inventories, calls.Wait()
}
