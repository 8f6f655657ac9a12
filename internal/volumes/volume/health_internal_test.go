package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
)

func TestMisdirectedLogMemberIsAWarningOnlyWhileItsOldWriterRuns(t *testing.T) {
	writer, named, reached := membershiptest.NewNode("writer"), membershiptest.NewNode("named"), membershiptest.NewNode("reached")
	writer.MaxClusterVersion = version.Cluster1
	volume := catalog.Volume{
		Name: "data", Attachment: &catalog.Attachment{Node: writer.Name, Boot: writer.Boot},
		Segments: []catalog.Segment{{Members: []catalog.Member{{Node: writer.Name, Boot: writer.Boot}, {Node: named.Name, Boot: reached.Boot}}}},
	}
	computeHealth := func(nodes ...membership.Node) (health Health) {
		health.addLogFindings(volume, membership.NewSnapshot(nodes))
		return health
	}
	require.Equal(t, Health{MisdirectedLogs: []string{"data"}}, computeHealth(writer, named, reached))
	require.Equal(t, []id.Node{"named"}, computeHealth(writer, named, membershiptest.NewNode("reached")).Problems[0].Nodes)
	require.Equal(t, []id.Node{"named", "writer"}, computeHealth(membershiptest.NewNode("writer"), named, reached).Problems[0].Nodes)
}
