package csi

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestWaitingRollbackOverwritesNoLaterRequest(t *testing.T) {
	f, cluster := startClaimFixture(t), startCluster(t)
	driver := f.startController(cluster, "a-0")
	f.startController(cluster, "a-1")
	request := f.applyClaim("shop", "orders", "")
	request.Name = "pvc-" + f.getClaimField("shop", "orders", ".metadata.uid")
	volume := driver.provisionVolume(t, request)
	f.bindClaim("shop", "orders", volume.id)
	attachment := cluster.AttachVolume(t, volume.id)
	var instants []string
	for _, content := range []string{"first", "later", "third"} {
		attachment.WriteBytes(t, 0, []byte(content))
		instants = append(instants, harness.FormatTime(time.Now()))
	}
	defer func() {
		if t.Failed() {
			logHistory(t, cluster, volume.id, instants)
		}
	}()
	startRollback := func(target string) {
		f.RunKubectl("annotate", "pvc", "orders", "--namespace", "shop", "varve.io/rollback-to="+target)
		harness.WaitUntil(t, "the request is accepted", func() bool { return f.getAnnotation("shop", "orders", "rollback-to") == "" })
	}
	waitForStatus := func() (status string) {
		harness.WaitUntil(t, "the rollback has ended", func() bool {
			status = f.getAnnotation("shop", "orders", "rollback-status")
			return status != "Running"
		})
		return status
	}
	countRestores := func() int {
		return strings.Count(cluster.Run(t, "volume", "history", volume.id, "--json"), `"restore"`)
	}

	startRollback(instants[0])
	startRollback(instants[1])
	cluster.Run(t, "volume", "detach", volume.id)
	require.Equal(t, "Succeeded", waitForStatus())
	time.Sleep(2 * time.Second) // A worker of the first request would poll in this time.
	require.Equal(t, instants[1], f.getAnnotation("shop", "orders", "rolled-back-to"))
	require.Equal(t, 1, countRestores())
	cluster.AttachVolume(t, volume.id).RequireContent(t, 0, []byte("later"))

	t.Log("the later request is that of an operator")
	cluster.Run(t, "volume", "label", volume.id, "csi.varve.io/tenant-") // The rollback sets it again when it reads the volume.
	startRollback(instants[0])
	harness.WaitUntil(t, "the rollback has read the volume", func() bool {
		return strings.Contains(cluster.Run(t, "volume", "show", volume.id, "--json"), `"csi.varve.io/tenant"`)
	})
	cluster.Run(t, "volume", "restore", volume.id, "--force", "--to", instants[2])
	require.Contains(t, waitForStatus(), "Failed")
	cluster.AttachVolume(t, volume.id).RequireContent(t, 0, []byte("third"))
}

// logHistory tells a wrong stamp, which the views show too, from a wrong restore or read.
func logHistory(t *testing.T, cluster *harness.Cluster, volume string, instants []string) {
	t.Log(cluster.Run(t, "volume", "history", volume, "--json"))
	for _, instant := range append(instants, harness.FormatTime(time.Now())) {
		t.Logf("content at %s: %q", instant, cluster.AttachVolume(t, volume, "--at", instant).ReadBytes(t, 0, 5))
	}
}
