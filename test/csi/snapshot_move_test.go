package csi

import (
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// One API server stands for the Kubernetes clusters of both Varve clusters.
func TestAdoptionBringsOnlyTheSnapshotsOfItsNamespace(t *testing.T) {
	f, clusters := startClaimFixture(t), startCluster(t, "--clusters", "a,b")
	f.InstallSnapshotCRDs()
	source, destination := f.startController(clusters, "a-0"), f.startController(clusters.SelectCluster("b"), "b-0")
	moveWithSnapshot := func(claim, namespace string) (handle string) {
		volume := source.provisionVolume(t, f.applyClaim("shop", claim, ""))
		f.ApplyManifest(readySnapshotFormat, "0f0f0f0f-0f0f-0f0f-0f0f-0f0f0f0f0f0"+claim[:1], volume.id)
		request := &spec.CreateSnapshotRequest{Name: "snapshot-0f0f0f0f-0f0f-0f0f-0f0f-0f0f0f0f0f0" + claim[:1], SourceVolumeId: volume.id}
		created, err := source.CreateSnapshot(harness.NewContext(t), request)
		require.NoError(t, err)
		clusters.Run(t, "snapshot", "create", volume.id, "operator")
		f.RunKubectl("delete", "volumesnapshotcontent/"+strings.Replace(request.Name, "snapshot", "snapcontent", 1))
		clusters.Run(t, "volume", "move", volume.id, "--to", "b", "--to-namespace", namespace, "--warm", "0s")
		adoption := f.applyClaim(namespace, claim, "")
		for range 2 {
			require.Equal(t, volume.id, destination.provisionVolume(t, adoption).id)
		}
		return created.Snapshot.SnapshotId
	}
	first, second := moveWithSnapshot("a-data", "shop"), moveWithSnapshot("b-wal", "shop")
	moveWithSnapshot("c-foreign", "other")

	const fields = `{.spec.source.snapshotHandle} {.spec.deletionPolicy} {.spec.volumeSnapshotRef.namespace}/{.spec.volumeSnapshotRef.name}`
	contents := f.RunKubectl("get", "volumesnapshotcontents", `--output=jsonpath={range .items[*]}`+fields+`;{end}`)
	require.Equal(t, 2, strings.Count(contents, ";"), contents)
	require.Contains(t, contents, first+" Delete shop/nightly;")
	require.Contains(t, contents, second+" Delete shop/nightly-", "the first has taken the name")
	require.Len(t, strings.Fields(f.RunKubectl("get", "volumesnapshots", "--all-namespaces", "--output=name")), 2)
}
