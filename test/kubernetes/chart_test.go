// Package kubernetes tests the Helm chart against a real Kubernetes.
package kubernetes

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
	"github.com/varve-storage/varve/test/guest"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

func TestMain(m *testing.M) {
	_, _ = controlplane.DownloadSnapshotModule() // The tests that need the module report a failure.
	testbed.RunTests(m)
}

const gatewayAddress = guest.GatewayAddress

var voterAddresses = []string{gatewayAddress + ":7401", gatewayAddress + ":7402", gatewayAddress + ":7403", gatewayAddress + ":7404", gatewayAddress + ":7405"}

// clusterFiles are the paths of the configuration files of a Varve cluster.
type clusterFiles struct{ join, administrator, csi string }

func initCluster(t *testing.T) clusterFiles {
	directory := t.TempDir()
	files := clusterFiles{
		join: filepath.Join(directory, "join.yaml"), administrator: filepath.Join(directory, "config.yaml"), csi: filepath.Join(directory, "csi.yaml"),
	}
	harness.CLI{}.Run(t, "cluster", "init", "east", "--voters", strings.Join(voterAddresses, ","), "--partitions=256", "--out", directory)
	harness.CLI{}.Run(t, "credential", "issue", "driver", "--config", files.administrator, "--role=csi", "--out", files.csi)
	return files
}

func (f clusterFiles) getChartFlags(otherFlags ...string) []string {
	return slices.Concat([]string{
		"--set=images.varve=localhost/varve:test", "--set-file=credentials.node.content=" + f.join, "--set-file=credentials.csi.content=" + f.csi,
	}, otherFlags)
}

func TestAPIServerAcceptsChart(t *testing.T) {
	plane, files := controlplane.Start(t), initCluster(t)
	plane.InstallChart(files.getChartFlags()...)
	getContainers := func() string {
		return plane.RunKubectl("get", "deployment/varve-csi-controller", "--namespace", controlplane.Namespace, "--output=jsonpath={..containers[*].name}")
	}
	require.Equal(t, "driver provisioner resizer", getContainers())

	require.Equal(t, "true", plane.RunKubectl("get", "daemonset/varve-node", "--namespace", controlplane.Namespace, "--output=jsonpath={..hostPID}"))

	plane.InstallSnapshotCRDs()
	flags := files.getChartFlags("--set=storageClasses.archive.retention=90d,storageClasses.archive.fsType=xfs", "--set=node.extraDisks={/nvme1}")
	_, err := plane.TryHelm("upgrade", flags...)
	require.NoError(t, err)
	require.Equal(t, "driver provisioner resizer snapshotter", getContainers())
	require.Equal(t, "90d", plane.RunKubectl("get", "storageclass/archive", "--output=jsonpath={.parameters.retention}"))
	require.Equal(t, "csi.varve.io", plane.RunKubectl("get", "volumesnapshotclass/varve", "--output=jsonpath={.driver}"))

	// kubectl makes the API server reject unknown and duplicate fields.
	rendered, err := plane.TryHelm("template", append(flags, "--api-versions=snapshot.storage.k8s.io/v1")...)
	require.NoError(t, err)
	plane.ApplyManifest("%s", rendered)
	// The default directory of the start marker, that of the join file, is a read-only secret.
	require.Contains(t, rendered, "--marker-dir=/var/lib/varve-marker\n")
	require.Contains(t, rendered, "{name: marker, mountPath: /var/lib/varve-marker}")
	require.Contains(t, rendered, `{name: marker, hostPath: {path: "/var/lib/varve-marker"`)

	_, err = plane.TryHelm("template", files.getChartFlags("--set-file=credentials.csi.content="+files.administrator)...)
	require.ErrorContains(t, err, "has the key of the certificate authority")
	_, err = plane.TryHelm("template", files.getChartFlags("--set=node.keepFreePercent=12.5")...)
	require.ErrorContains(t, err, "expected a whole number")
}
