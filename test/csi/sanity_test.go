package csi

import (
	"path/filepath"
	"testing"

	"github.com/kubernetes-csi/csi-test/v5/pkg/sanity"
	"github.com/onsi/ginkgo/v2"
	"github.com/onsi/ginkgo/v2/types"
	"github.com/onsi/gomega"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// unadvertisedSkipReasons are the reasons that csi-sanity gives for capabilities that the driver does not advertise.
var unadvertisedSkipReasons = []string{
	"Controller Publish, UnpublishVolume not supported",
	"ControllerGetNodeInfo not supported",
	"ControllerGetVolumeHealth not supported",
	"ControllerListVolumeHealth not supported",
	"ControllerPublishVolume not supported",
	"ControllerUnpublishVolume not supported",
	"GetCapacity not supported",
	"GetSnapshot not supported",
	"NodeGetInfo.controller_get_node_info field not supported",
	"NodeGetStorageHealth not supported",
	"NodeGetVolumeHealth not supported",
	"SNAPSHOT_ACCESSIBILITY_CONSTRAINTS not supported",
}

// selectGrownSize returns twice volumeSize, or volumeSize if the kernel would refuse to grow filesystem.
func selectGrownSize(t testing.TB, filesystem string) int64 {
	hasCapability, err := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_SYS_RESOURCE, 0, 0, 0)
	require.NoError(t, err)
	if filesystem == "ext4" && hasCapability == 0 {
		t.Log("ext4 keeps its size, because growing it while mounted needs CAP_SYS_RESOURCE; test/kubernetes grows it in a guest")
		return volumeSize
	}
	return 2 * volumeSize
}

func TestSanity(t *testing.T) {
	cluster := startCluster(t)
	directory := newMountDirectory(t)
	for _, filesystem := range []string{"ext4", "xfs", rawBlock} {
		config := sanity.NewTestConfig()
		config.TargetPath, config.StagingPath = filepath.Join(directory, "target"), filepath.Join(directory, "staging")
		config.TestVolumeSize, config.TestVolumeExpandSize = volumeSize, selectGrownSize(t, filesystem)
		config.TestVolumeParameters = map[string]string{"retention": "36h"}
		config.TestVolumeMutableParameters = map[string]string{"maxWritesPerSecond": "100000"}
		if filesystem == rawBlock {
			config.Address, config.TestVolumeAccessType = startDriver(t, cluster, "a-0").endpoint, "block"
		} else {
			config.Address = startDriver(t, cluster, "a-0", "--default-fs-type", filesystem).endpoint
		}
		ginkgo.Describe(filesystem, func() { t.Cleanup(sanity.GinkgoTest(&config).Finalize) })
	}
	var reports types.SpecReports
	ginkgo.ReportAfterSuite("collect reports", func(report ginkgo.Report) { reports = report.SpecReports })
	gomega.RegisterFailHandler(ginkgo.Fail)
	ginkgo.RunSpecs(t, "csi-sanity")

	require.NotZero(t, reports.CountWithState(types.SpecStatePassed))
	for _, report := range reports.WithState(types.SpecStateSkipped) {
		require.Contains(t, unadvertisedSkipReasons, report.Failure.Message, report.FullText())
	}
	require.Empty(t, listMounts(t, directory))
	var remaining []harness.Volume
	cluster.RunJSON(t, &remaining, "volume", "list")
	require.Empty(t, remaining)
}
