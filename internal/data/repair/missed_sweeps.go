package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// An owner that has missed a sweep differs from the others in every page of its index. The catalog has the summary of what they have deleted.
// A difference that equals it consists of exactly those hashes and stamps, so it needs neither a scan nor a copy. Any other is compared in full.

const (
	missedSweepsKey = "last"
	// maxGarbageSummaries per partition cover three consecutive sweeps. With maxGarbagePartitions, the record stays below 2 MiB.
	maxGarbageSummaries, maxGarbagePartitions = 3, 1 << 14
	// garbageLoadTimeout bounds the wait of the first comparisons for the record.
	garbageLoadTimeout = time.Second
)

// missedSweeps is stored in the catalog.
type missedSweeps struct {
	Generation id.Generation
	// Garbage has the summaries by which two owners of a partition may differ.
	Garbage map[id.Partition][]blockstore.Summary
}

func openMissedSweeps(metadata *catalog.Catalog) *catalog.Collection[missedSweeps] {
	return catalog.NewCollection[missedSweeps](metadata, "missed-sweeps")
}

// RecordSweeps stores what the cycle of generation has left on the owners that are no keys of deleted.
func (s *Service) RecordSweeps(ctx context.Context, generation id.Generation, deleted map[id.Node]map[id.Partition]blockstore.Summary) error {
	table, records := s.config.Tables.GetTable(), openMissedSweeps(s.config.Catalog)
	_, err := s.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		previous, _, err := records.Read(tx, missedSweepsKey)
		if err != nil || table == nil || previous.Value.Generation >= generation {
			return err
		}
		next := missedSweeps{Generation: generation, Garbage: map[id.Partition][]blockstore.Summary{}}
		for partition := range id.Partition(table.GetPartitionCount()) {
			garbage := extendGarbage(previous.Value.Garbage[partition], table, partition, deleted)
			if len(garbage) > 0 && len(next.Garbage) < maxGarbagePartitions {
				next.Garbage[partition] = garbage
			}
		}
		if len(next.Garbage) == 0 {
			return records.Remove(tx, missedSweepsKey)
		}
		return records.Write(tx, missedSweepsKey, next)
	})
	return err
}

// extendGarbage returns nil if all owners have swept. An owner that has missed the previous sweep has deleted more than the others.
func extendGarbage(previous []blockstore.Summary, table *placement.Table, partition id.Partition, deleted map[id.Node]map[id.Partition]blockstore.Summary) []blockstore.Summary {
	var least blockstore.Summary
	sweptCount := 0
	for _, owner := range table.ListHolders(partition)[:placement.OwnerCount] {
		if summaries, hasSwept := deleted[owner]; hasSwept {
			if sweptCount++; sweptCount == 1 || summaries[partition].Count < least.Count {
				least = summaries[partition]
			}
		}
	}
	if sweptCount == placement.OwnerCount {
		return nil
	}
	if least.Count == 0 {
		return previous
	}
	garbage := []blockstore.Summary{least}
	for _, sum := range previous {
		sum.Add(least)
		garbage = append(garbage, sum)
	}
	garbage = append(garbage, previous...)
	return garbage[:min(len(garbage), maxGarbageSummaries)]
}

// unsweptGarbage is a node's copy of missedSweeps, and the partitions in which it has left such garbage to another owner.
type unsweptGarbage struct {
	record   atomic.Pointer[missedSweeps]
	isLoaded chan struct{}
	// unequalPartitions has each id.Partition whose last successful pull has skipped garbage.
	unequalPartitions sync.Map
}

func (s *Service) watchMissedSweeps(ctx context.Context) error {
	return openMissedSweeps(s.config.Catalog).Watch(ctx, missedSweepsKey, func(records map[string]catalog.Record[missedSweeps]) {
		if s.garbage.record.Swap(new(records[missedSweepsKey].Value)) == nil {
			close(s.garbage.isLoaded)
		}
	})
}

func (g *unsweptGarbage) listSummaries(ctx context.Context, partition id.Partition) []blockstore.Summary {
	select {
	case <-g.isLoaded:
		return g.record.Load().Garbage[partition]
	case <-time.After(garbageLoadTimeout):
	case <-ctx.Done():
	}
	return nil
}

func (g *unsweptGarbage) listUnequalPartitions() (partitions placement.SortedSet[id.Partition]) {
	for partition := range g.unequalPartitions.Range {
		partitions = append(partitions, partition.(id.Partition))
	}
	slices.Sort(partitions)
	return partitions
}

// exceedsByGarbage reports whether larger is the union of smaller and one of garbage.
func exceedsByGarbage(larger, smaller blockstore.Summary, garbage []blockstore.Summary) bool {
	return slices.ContainsFunc(garbage, func(sum blockstore.Summary) bool {
		sum.Add(smaller)
		return sum == larger
	})
}
