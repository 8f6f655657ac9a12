package testbed

import (
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// StartReplacement starts to drain node or, if isDestroyed is set, kills it and declares it destroyed.
// finish waits until the node is removed, and then starts an empty node with the same name and address.
func (c *Cluster) StartReplacement(node *Node, isDestroyed bool) (finish func()) {
	c.Logf("removing %s; destroyed: %t", node, isDestroyed)
	if node.isLeaving = true; isDestroyed {
		c.KillNodes(node)
	}
	result := make(chan error, 1)
	go func() {
		result <- retry.UntilSuccess(c.t.Context(), func() error {
			_, err := c.Client.RemoveNode(c.t.Context(), &varvev1.RemoveNodeRequest{Node: node.Name, Destroyed: isDestroyed})
			if status.Code(err) == codes.FailedPrecondition { // The node has a writer, or too many others are down.
				return err
			}
			return retry.Permanent(err)
		})
	}()
	return func() {
		c.WaitForStatus("node "+node.Name+" is removed", func(*varvev1.ClusterStatus) bool { return len(result) > 0 })
		if err := <-result; status.Code(err) != codes.NotFound { // A request that the client repeats finds no node.
			require.NoError(c.t, err)
		}
		c.WaitForStatus("node "+node.Name+" is absent or destroyed", func(current *varvev1.ClusterStatus) bool {
			return current.Healthy && (node.FindStatus(current) == nil || node.FindStatus(current).State == "destroyed")
		})
		harness.WaitUntil(c.t, "node "+node.Name+" has exited", node.hasExited)
		if !isDestroyed {
			require.True(c.t, node.command.ProcessState.Success(), "node %s ended with %s", node, node.command.ProcessState)
		}
		node.command, node.isLeaving = nil, false
		c.DeleteData(node)
		c.SaveData(node) // The disk of a removed node must never return.
		c.StartNodes(node)
	}
}
