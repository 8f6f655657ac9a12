package repair

import (
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

type role uint8

const (
	roleNone role = iota
	roleOwner
	roleSpare
	roleFormer
)

// holder is the state of a node in one partition. Any change of it calls for a comparison.
type holder struct {
	name              id.Node
	boot              id.Boot
	isUp, isDestroyed bool
	role              role
}

func (h holder) isDown() bool { return !h.isUp }

func (h holder) mayReturn() bool { return h.isDown() && !h.isDestroyed }

func (h holder) isUnreachableFormer() bool { return h.isDown() && h.role == roleFormer }

// view joins one table with one membership snapshot. It is immutable.
type view struct {
	table   *placement.Table
	members *membership.Snapshot
	nodes   []holder // By placement.NodeIndex, without roles.
	// digest is equal on nodes that know of the same table, restarts and failures.
	digest uint64
}

func newView(table *placement.Table, members *membership.Snapshot) *view {
	v := &view{table: table, members: members}
	digest := fnv.New64a()
	fmt.Fprintln(digest, table.Version)
	for _, node := range table.GetNodes() {
		member, _ := members.GetNode(node.Name)
		isDestroyed := member.State == membership.Destroyed
		state := holder{name: node.Name, boot: member.Boot, isUp: member.IsStoreUp() && !isDestroyed, isDestroyed: isDestroyed}
		v.nodes = append(v.nodes, state)
		fmt.Fprintln(digest, state.name, state.boot, state.isUp)
	}
	v.digest = digest.Sum64()
	return v
}

// listHolders returns the owners, then the spares, then the former holders.
func (v *view) listHolders(partition id.Partition) []holder { return v.appendHolders(nil, partition) }

// appendHolders is listHolders into an empty buffer.
func (v *view) appendHolders(holders []holder, partition id.Partition) []holder {
	indexes := v.table.GetHolders(partition)
	holders = slices.Grow(holders, len(indexes))[:len(indexes)]
	for slot, index := range indexes {
		holders[slot] = v.nodes[index]
		switch {
		case slot < placement.OwnerCount:
			holders[slot].role = roleOwner
		case slot < len(v.table.GetTargets(partition)):
			holders[slot].role = roleSpare
		default:
			holders[slot].role = roleFormer
		}
	}
	return holders
}

func (v *view) getRange(partition id.Partition) blockstore.HashRange {
	first, last := v.table.GetRange(partition)
	return blockstore.HashRange{First: first, Last: last}
}

// findHolder returns a holder with roleNone if holders does not have name.
func findHolder(holders []holder, name id.Node) holder {
	if slot := slices.IndexFunc(holders, func(h holder) bool { return h.name == name }); slot >= 0 {
		return holders[slot]
	}
	return holder{}
}

// classifyChange reports whether a change of a partition's holders gives self
// work, and whether it may have cost a copy. Delisting alone does neither.
func classifyChange(before, after []holder, self id.Node) (needsWork, isDegraded bool) {
	if selfRole := findHolder(after, self).role; selfRole != roleOwner {
		previousRole := findHolder(before, self).role
		return selfRole != previousRole && (previousRole == roleOwner || previousRole == roleSpare), false
	}
	for _, current := range after {
		previous := findHolder(before, current.name)
		needsWork = needsWork || current != previous
		wasInterrupted := previous.role != roleNone && (previous.boot != current.boot || !previous.isUp)
		isDegraded = isDegraded || !current.isUp || wasInterrupted
	}
	return needsWork, needsWork && isDegraded
}
