// Package placement assigns ranges of block hashes to nodes.
//
// The top bits of a hash select a partition. A Table gives each partition's
// holders: three owners, up to two spares, and any former holders.
//
// Invariants:
//   - Table versions form one sequence without gaps, kept in the catalog.
//   - The holders of a partition are distinct nodes.
//   - A node that stops being an owner or spare becomes a former holder. It is
//     delisted only on a Release made under the table that the change replaces.
//   - A Cache starts from a linearizable read and its version never decreases,
//     so a restarted node never uses an older table than it used before.
package placement

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// OwnerCount is the number of copies of each block.
	OwnerCount = 3
	// MaxTargetCount is the number of owners plus spares in a cluster of five or more nodes.
	MaxTargetCount = 5
	// MaxPartitionCount is the largest number of partitions.
	MaxPartitionCount = 1 << 16
)

// NodeIndex is a position in Table.GetNodes. It is valid for one table only.
type NodeIndex uint16

// Node is a node as placement sees it.
type Node struct {
	_             struct{} `cbor:",toarray"`
	Name          id.Node
	Zone          string
	CapacityBytes uint64
}

// Table is one immutable version of the assignment. Callers must not modify the
// slices that its Get methods return.
type Table struct {
	Version id.TableVersion

	nodes       []Node // Sorted by name.
	targetCount int
	// The holders of partition p are holders[offsets[p]:offsets[p+1]].
	holders []NodeIndex
	offsets []uint32
	// successorMasks is nil or parallel to holders. A former holder has a bit for the slot of each holder for which AreSuccessive is true.
	successorMasks []uint64
	// isFormerOnly marks the nodes that are listed only as former holders.
	isFormerOnly []bool
	// suspendedSlots has the owner slots of each node that was excluded for being
	// down, as partition*OwnerCount+slot. The node regains them when it returns.
	suspendedSlots map[id.Node]SortedSet[uint32]
	// isZoneLimitRelaxed selects relaxedZoneOverload, also for Reassign.
	isZoneLimitRelaxed bool
}

// ValidatePartitionCount checks that count is a power of two up to MaxPartitionCount.
func ValidatePartitionCount(count int) error {
	if count < 1 || count > MaxPartitionCount || count&(count-1) != 0 {
		return fmt.Errorf("partition count %d is not a power of two from 1 to %d", count, MaxPartitionCount)
	}
	return nil
}

// GetPartitionCount returns the number of partitions, which never changes.
func (t *Table) GetPartitionCount() int { return len(t.offsets) - 1 }

func (t *Table) getPartitionBits() int { return bits.TrailingZeros(uint(t.GetPartitionCount())) }

// GetPartition returns the partition of hash.
func (t *Table) GetPartition(hash block.Hash) id.Partition {
	return t.GetPrefixPartition(binary.BigEndian.Uint64(hash[:]))
}

// GetPrefixPartition returns the partition of the hashes whose top 64 bits are prefix.
func (t *Table) GetPrefixPartition(prefix uint64) id.Partition {
	return id.Partition(prefix >> (64 - t.getPartitionBits()))
}

// GetRange returns the inclusive bounds of the top 64 bits of a partition's hashes.
func (t *Table) GetRange(partition id.Partition) (first, last uint64) {
	first = uint64(partition) << (64 - t.getPartitionBits())
	return first, first | math.MaxUint64>>t.getPartitionBits()
}

// GetNodes returns all nodes of the table, former holders included, sorted by name.
func (t *Table) GetNodes() []Node { return t.nodes }

// FindNode returns the index of a node and whether the table lists it.
func (t *Table) FindNode(name id.Node) (NodeIndex, bool) { return findNode(t.nodes, name) }

func findNode(nodes []Node, name id.Node) (NodeIndex, bool) {
	index, exists := slices.BinarySearchFunc(nodes, Node{Name: name}, compareNames)
	return NodeIndex(index), exists
}

func compareNames(a, b Node) int { return cmp.Compare(a.Name, b.Name) }

// GetHolders returns the owners, then the spares, then the former holders of a partition.
func (t *Table) GetHolders(partition id.Partition) []NodeIndex {
	return slices.Clip(t.holders[t.offsets[partition]:t.offsets[partition+1]])
}

// GetOwners returns the nodes that should have every block of a partition.
func (t *Table) GetOwners(partition id.Partition) []NodeIndex {
	return t.GetHolders(partition)[:OwnerCount:OwnerCount]
}

// GetTargets returns the nodes that accept puts to a partition: owners, then spares.
func (t *Table) GetTargets(partition id.Partition) []NodeIndex {
	return t.GetHolders(partition)[:t.targetCount:t.targetCount]
}

// GetFormerHolders returns the earlier targets that may still have blocks of a partition.
func (t *Table) GetFormerHolders(partition id.Partition) []NodeIndex {
	return t.GetHolders(partition)[t.targetCount:]
}

// CountFormerHolders returns the number of former holders, summed over all partitions.
func (t *Table) CountFormerHolders() int { return len(t.holders) - t.targetCount*t.GetPartitionCount() }

// ListHolders returns the names of GetHolders.
func (t *Table) ListHolders(partition id.Partition) []id.Node {
	holders := t.GetHolders(partition)
	names := make([]id.Node, len(holders))
	for slot, holder := range holders {
		names[slot] = t.nodes[holder].Name
	}
	return names
}

// ListPartitions returns the partitions that have node as a holder, in ascending order.
func (t *Table) ListPartitions(node id.Node) []id.Partition {
	index, exists := t.FindNode(node)
	if !exists {
		return nil
	}
	var partitions []id.Partition
	for partition := range id.Partition(t.GetPartitionCount()) {
		if slices.Contains(t.GetHolders(partition), index) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// IsFormerOnly reports whether a node is neither an owner nor a spare of any partition.
func (t *Table) IsFormerOnly(index NodeIndex) bool { return t.isFormerOnly[index] }

// listTargetNodes returns the nodes that the table was planned for.
func (t *Table) listTargetNodes() []Node {
	var nodes []Node
	for index, node := range t.nodes {
		if !t.isFormerOnly[index] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// buildTable makes a table from the holder names of each partition. targetNodes
// must be sorted by name.
func buildTable(version id.TableVersion, targetNodes []Node, rows [][]id.Node) *Table {
	table := &Table{
		Version:     version,
		nodes:       slices.Clone(targetNodes),
		targetCount: min(len(targetNodes), MaxTargetCount),
		offsets:     make([]uint32, 1, len(rows)+1),
	}
	indexes := make(map[id.Node]NodeIndex, len(targetNodes))
	for _, node := range targetNodes {
		indexes[node.Name] = 0
	}
	for _, row := range rows {
		for _, name := range row[table.targetCount:] {
			if _, isListed := indexes[name]; !isListed {
				indexes[name] = 0
				table.nodes = append(table.nodes, Node{Name: name})
			}
		}
	}
	slices.SortFunc(table.nodes, compareNames)
	for index, node := range table.nodes {
		indexes[node.Name] = NodeIndex(index)
		_, isTarget := findNode(targetNodes, node.Name)
		table.isFormerOnly = append(table.isFormerOnly, !isTarget)
	}
	for _, row := range rows {
		for _, name := range row {
			table.holders = append(table.holders, indexes[name])
		}
		table.offsets = append(table.offsets, uint32(len(table.holders)))
	}
	return table
}
