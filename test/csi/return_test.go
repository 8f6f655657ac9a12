package csi

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/test/e2e/harness"
)

const adoptAnnotation = `varve.io/adopt: "true"`

func TestClaimKeepsItsHistoryAfterAFailback(t *testing.T) {
	f, clusters := startClaimFixture(t), startCluster(t, "--clusters", "a,b")
	volume := f.startController(clusters, "a-0").provisionVolume(t, f.applyClaim("shop", "orders", ""))
	f.bindClaim("shop", "orders", volume.id)
	instant := harness.FormatTime(time.Now())
	require.Equal(t, "Succeeded", f.rollBackClaim("shop", "orders", instant))

	clusters.Run(t, "volume", "move", volume.id, "--to", "b", "--warm", "0s")
	// These are the labels of an adoption in another Kubernetes cluster. A test can run only one API server.
	clusters.SelectCluster("b").Run(t, "volume", "label", volume.id, "csi.varve.io/cluster=b", "csi.varve.io/request=pvc-other", "csi.varve.io/tenant=shop/other")
	clusters.SelectCluster("b").Run(t, "volume", "move", volume.id, "--to", "a", "--warm", "0s")
	uid := f.getClaimField("shop", "orders", ".metadata.uid")
	harness.WaitUntil(t, "the volume has the labels of its claim again", func() bool {
		return strings.Contains(clusters.Run(t, "volume", "show", volume.id, "--json"), uid)
	})
	require.Equal(t, "Succeeded", f.rollBackClaim("shop", "orders", instant))
}

func TestReturnedVolumeIsAdoptedOnceNoPersistentVolumeHasIt(t *testing.T) {
	f, clusters := startClaimFixture(t), startCluster(t, "--clusters", "a,b")
	driver := f.startController(clusters, "a-0")
	volume := driver.provisionVolume(t, f.applyClaim("shop", "orders", ""))
	f.bindClaim("shop", "orders", volume.id)
	clusters.Run(t, "volume", "move", volume.id, "--to", "b", "--warm", "0s")
	f.deleteClaim("shop", "orders")
	clusters.SelectCluster("b").Run(t, "volume", "move", volume.id, "--to", "a", "--warm", "0s")
	request := f.applyClaim("shop", "orders", adoptAnnotation)
	requireCreateFailure(t, driver, codes.NotFound, request)

	f.RunKubectl("patch", "pv", volume.id, "--patch", `{"metadata": {"finalizers": null}}`)
	f.RunKubectl("delete", "pv", volume.id)
	require.Equal(t, volume.id, driver.provisionVolume(t, request).id)
	requireCreateFailure(t, driver, codes.NotFound, f.applyClaim("shop", "orders", adoptAnnotation))
}
