package placement

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// Release is one node's consent to delist former holders under one table.
//
// A former holder names itself for the partitions of which it has no block left.
// An owner names an unreachable former holder for the partitions of which it has
// everything that all reachable holders have; all three owners must do so.
type Release struct {
	Version    id.TableVersion
	Partitions map[id.Node]SortedSet[id.Partition]
}

func newReleaseCollection(store *catalog.Catalog) *catalog.Collection[Release] {
	return catalog.NewCollection[Release](store, "placement-releases")
}

// PublishRelease replaces the Release of author.
func PublishRelease(ctx context.Context, store *catalog.Catalog, author id.Node, release Release) error {
	_, err := store.Transact(ctx, newReleaseCollection(store).PutRecord(string(author), release))
	return err
}

// delistReleased returns the next version of t, without the former holders that
// releases, keyed by author, allow it to drop.
func (t *Table) delistReleased(releases map[id.Node]Release) *Table {
	rows := make([][]id.Node, t.GetPartitionCount())
	// A full owner may have had holders of different tables confirm the blocks of a holder that it releases.
	isReleasedByOwners := make([]bool, len(rows))
	for partition := range id.Partition(len(rows)) {
		holders := t.ListHolders(partition)
		rows[partition] = holders[:t.targetCount]
		for _, former := range holders[t.targetCount:] {
			isRequiredBy := func(author id.Node) bool {
				release := releases[author]
				return release.Version != t.Version || !release.Partitions[former].contains(partition)
			}
			switch {
			case !isRequiredBy(former):
			case slices.ContainsFunc(holders[:OwnerCount], isRequiredBy):
				rows[partition] = append(rows[partition], former)
			default:
				isReleasedByOwners[partition] = true
			}
		}
	}
	next := buildTable(t.Version+1, t.listTargetNodes(), rows)
	next.suspendedSlots, next.isZoneLimitRelaxed = t.suspendedSlots, t.isZoneLimitRelaxed
	next.inheritSuccessors(t, func(partition id.Partition, _ id.Node) bool { return !isReleasedByOwners[partition] })
	return next
}
