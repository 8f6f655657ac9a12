package faults

import (
	"testing"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// filledVolume is a volume whose content the test knows.
type filledVolume struct {
	cluster *testbed.Cluster
	name    string
	content []byte
}

// fillVolume creates a volume of incompressible data and detaches it, so that all of it is in the pool.
func fillVolume(t *testing.T, cluster *testbed.Cluster, name string, sizeBytes int, createFlags ...string) filledVolume {
	t.Helper()
	volume := filledVolume{cluster: cluster, name: name, content: harness.GenerateBytes(sizeBytes)}
	cluster.CLI.CreateVolume(t, name, sizeBytes, createFlags...)
	cluster.CLI.AttachVolume(t, name).WriteBytes(t, 0, volume.content)
	cluster.CLI.Run(t, "volume", "detach", name)
	return volume
}

func (v filledVolume) requireContent(t *testing.T, reader *testbed.Node) {
	t.Helper()
	v.cluster.CLI.AttachVolume(t, v.name, "--node", reader.Name, "--force").RequireContent(t, 0, v.content)
}

// requireContentAfterLossOf erases two nodes, and reads through a node whose cache is empty.
func (v filledVolume) requireContentAfterLossOf(t *testing.T, nodes ...*testbed.Node) {
	t.Helper()
	v.cluster.KillNodes(nodes...)
	v.cluster.DeleteData(nodes...)
	v.cluster.StartNodes(nodes...)
	v.cluster.RequireCleanScrub()
	v.requireContent(t, nodes[0])
}
