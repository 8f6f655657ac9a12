package e2e

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

const alertRulesPath = "../../deploy/prometheus/alerts.yaml"

func scrapeMetrics(t *testing.T, node harness.Node) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.MetricsURL, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return string(body)
}

// waitForSample returns the first scrape of node that has the line sample.
func waitForSample(t *testing.T, node harness.Node, sample string) (exposition string) {
	harness.WaitUntil(t, node.Name+" exports "+sample, func() bool {
		exposition = scrapeMetrics(t, node)
		return strings.Contains(exposition, "\n"+sample+"\n")
	})
	return exposition
}

func TestAlertRulesAreValid(t *testing.T) {
	t.Parallel()
	path, err := filepath.Abs(alertRulesPath)
	require.NoError(t, err)
	harness.RunProgram(t, "promtool", "check", "rules", "--lint-fatal", path)
	harness.RunProgram(t, "promtool", "test", "rules", filepath.Join(filepath.Dir(path), "alerts_test.yaml"))
}

func TestMetricsInAlertRulesAndManualAreExported(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	cluster.CreateAndAttachVolume(t, "data", 4096, "--node", "a-0").WriteBytes(t, 0, harness.GenerateBytes(4096))
	exposition := waitForSample(t, cluster.GetNode(t, "a-0"), "varve_cluster_healthy 1")
	for _, path := range []string{alertRulesPath, "../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`varve_\w+`).FindAllString(string(content), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, regexp.MustCompile(`(?m)^`+name+`(_count)?[ {]`).MatchString(exposition), "%s names %s, which is not exported", path, name)
		}
	}
}

func TestVoterReportsLossOfQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	cluster.KillNodes(t, "a-2", "a-3", "a-4")
	exposition := waitForSample(t, cluster.GetNode(t, "a-0"), "varve_cluster_down_nodes 3")
	require.Contains(t, exposition, "\nvarve_cluster_healthy 0\n")
	require.Contains(t, exposition, "\nvarve_cluster_catalog_available 0\n")
}

func TestStatusCountsAttachmentsOfDownNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	cluster.CreateAndAttachVolume(t, "data", 4096, "--node", "a-4")
	cluster.KillNodes(t, "a-4")
	harness.WaitUntil(t, "the status counts the attachment", func() bool {
		return strings.Contains(cluster.Run(t, "cluster", "status", "--json"), `"attached_volume_count": 1`)
	})
}
