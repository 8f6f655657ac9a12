package space

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestUsableShareIgnoresOneDiskThatOtherFilesHaveFilled(t *testing.T) {
	l := ledger{entries: map[id.Node]*ledgerEntry{}}
	var nodes []membership.Node
	for name, freeBytes := range map[id.Node]int64{"n0": 0, "n1": 600, "n2": 600} {
		l.entries[name] = &ledgerEntry{report: report{Measurement: &Measurement{StoredBytes: 200, Free: Amount{PoolBytes: freeBytes}}}}
		nodes = append(nodes, membership.Node{Name: name, CapacityBytes: 1000})
	}
	require.InDelta(t, 0.8, l.computeUsableShare(membership.NewSnapshot(nodes)), 0.001)
}
