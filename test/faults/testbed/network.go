package testbed

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var subnetCount atomic.Uint32

// allocateSubnet returns the first three octets of a cluster's addresses.
func allocateSubnet() string {
	if HasNamespaces() {
		index := subnetCount.Add(1)
		return fmt.Sprintf("10.%d.%d", index/256, index%256)
	}
	return fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256))
}

func runProgram(t testing.TB, input, name string, arguments ...string) {
	t.Helper()
	command := exec.Command(name, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
}

// createNamespace links a network namespace, named after the node's address, to that of the test.
func (n *Node) createNamespace(t testing.TB, gateway string) {
	runProgram(t, fmt.Sprintf(`netns add %[1]s
link add name v%[1]s type veth peer name eth0 netns %[1]s
address add %[2]s peer %[1]s dev v%[1]s
link set dev v%[1]s up
`, n.host, gateway), "ip", "-batch", "-")
	t.Cleanup(func() { runProgram(t, "", "ip", "netns", "delete", n.host) })
	runProgram(t, fmt.Sprintf(`link set lo up
address add %[1]s peer %[2]s dev eth0
link set eth0 up
route add default via %[2]s
`, n.host, gateway), "nsenter", n.getNamespaceFlag(), "ip", "-batch", "-")
}

func (n *Node) getNamespaceFlag() string { return "--net=" + namespaceDirectory + "/" + n.host }

// DropPackets silently discards what senders send to receivers, until heal is called.
// The nodes may belong to different clusters. The test itself still reaches all of them.
func DropPackets(t testing.TB, senders, receivers []*Node) (heal func()) {
	t.Helper()
	RequireNamespaces(t)
	var commands strings.Builder
	for _, sender := range senders {
		for _, receiver := range receivers {
			fmt.Fprintf(&commands, "rule add from %s to %s blackhole\n", sender.host, receiver.host)
		}
	}
	runProgram(t, commands.String(), "ip", "-batch", "-")
	return func() {
		runProgram(t, strings.ReplaceAll(commands.String(), "rule add", "rule delete"), "ip", "-batch", "-")
	}
}

// PartitionNodes is DropPackets in both directions.
func PartitionNodes(t testing.TB, side, otherSide []*Node) (heal func()) {
	t.Helper()
	healOutbound, healInbound := DropPackets(t, side, otherSide), DropPackets(t, otherSide, side)
	return func() {
		healOutbound()
		healInbound()
	}
}

// ListOtherNodes returns the nodes of the cluster that are not in excluded.
func (c *Cluster) ListOtherNodes(excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return slices.Contains(excluded, node) })
}

// IsolateNodes partitions nodes from the rest of the cluster.
func (c *Cluster) IsolateNodes(nodes ...*Node) (heal func()) {
	return PartitionNodes(c.t, nodes, c.ListOtherNodes(nodes...))
}
