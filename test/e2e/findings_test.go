package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/volumes/anomaly"
	"github.com/varve-storage/varve/test/e2e/harness"
)

var fleetVolumeCount = flag.Int("fleet-volumes", 8, "volumes of TestFindingsOfAllVolumes, a multiple of 4")

type groupFindings struct {
	anomaly.Report
	Errors      map[string]string `json:"errors"`
	RestoreTime string            `json:"restore_time"`
}

func listGroupFindings(t *testing.T, cluster *harness.Cluster) (result groupFindings) {
	start := time.Now()
	cluster.RunJSON(t, &result, "volume", "history", "--selector", "env=prod")
	t.Logf("%d findings in %s", len(result.Findings), time.Since(start))
	require.Empty(t, result.Errors)
	return result
}

// waitForEncryptionWarning returns the node that reports expectedCount encrypted volumes. With zero, it waits for no warning.
func waitForEncryptionWarning(t *testing.T, cluster *harness.Cluster, expectedCount int) (node string) {
	harness.WaitUntil(t, fmt.Sprintf("the status reports %d encrypted volumes", expectedCount), func() bool {
		actualCount := 0
		var status struct {
			Warnings []string
			Volumes  []string `json:"possibly_encrypted_volumes"`
		}
		cluster.RunJSON(t, &status, "cluster", "status")
		for _, warning := range status.Warnings {
			if strings.Contains(warning, "possible encryption") {
				_, err := fmt.Sscanf(warning, "node %s possible encryption of %d", &node, &actualCount)
				require.NoError(t, err)
			}
		}
		return actualCount == expectedCount && len(status.Volumes) == expectedCount
	})
	return strings.TrimSuffix(node, ":")
}

func runForIndexes(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(8)
	for index := range count {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	_ = group.Wait()
}

func TestFindingsOfAllVolumes(t *testing.T) {
	t.Parallel()
	const sizeBytes = 2 << 20
	cluster, encryptedCount := harness.StartCluster(t), *fleetVolumeCount*3/4
	plaintext, ciphertext := bytes.Repeat([]byte("invoice "), sizeBytes/8), harness.GenerateBytes(sizeBytes)
	digits := slices.Clone(ciphertext)
	for index := range digits {
		digits[index] = '0' + digits[index]%10
	}
	attachments := make([]harness.Attachment, *fleetVolumeCount)
	runForIndexes(len(attachments), func(index int) {
		name := fmt.Sprint("volume-", index)
		cluster.CreateVolume(t, name, sizeBytes, "--label", "env=prod")
		attachments[index] = cluster.AttachVolume(t, name, "--node", fmt.Sprint("a-", index%5))
		attachments[index].WriteBytes(t, 0, plaintext)
	})
	require.Empty(t, listGroupFindings(t, cluster).Findings)
	runForIndexes(len(attachments), func(index int) {
		if index < encryptedCount {
			attachments[index].WriteBytes(t, 0, ciphertext)
		} else {
			attachments[index].WriteBytes(t, 0, digits)
		}
	})

	found := listGroupFindings(t, cluster)
	require.Len(t, found.Findings, encryptedCount)
	require.True(t, slices.IsSortedFunc(found.Findings, func(a, b anomaly.Finding) int { return a.StartTime.Compare(b.StartTime.Time) }))
	first := found.Findings[0]
	for _, flags := range [][]string{nil, {"--from", first.StartTime.String()}, {"--to", first.StartTime.String(), "--step", "1s"}} {
		var single anomaly.Report
		cluster.RunJSON(t, &single, append([]string{"volume", "history", first.Volume}, flags...)...)
		require.Len(t, single.Findings, 1)
		require.Equal(t, first.RestoreCommand, single.Findings[0].RestoreCommand)
	}

	coordinator := waitForEncryptionWarning(t, cluster, encryptedCount)
	waitForSample(t, cluster.GetNode(t, coordinator), fmt.Sprintf("varve_findings_open_volumes{kind=%q} %d", anomaly.KindPossibleEncryption, encryptedCount))
	require.Equal(t, found.RestoreTime, listGroupFindings(t, cluster).RestoreTime)
	cluster.KillNodes(t, coordinator)
	require.NotEqual(t, coordinator, waitForEncryptionWarning(t, cluster, encryptedCount))

	cluster.Run(t, "volume", "restore", "--selector", "env=prod", "--to", found.RestoreTime, "--force")
	cluster.AttachVolume(t, first.Volume).RequireContent(t, 0, plaintext)
	restored := listGroupFindings(t, cluster)
	require.Len(t, restored.Findings, encryptedCount)
	require.Empty(t, restored.RestoreTime)
	text := cluster.Run(t, "volume", "history", first.Volume)
	require.Contains(t, text, "Already restored")
	require.NotContains(t, text, "--force")
	waitForEncryptionWarning(t, cluster, 0)
}
