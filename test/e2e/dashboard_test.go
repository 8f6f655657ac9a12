package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	prometheus "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const dashboardPath = "../../deploy/grafana/dashboard.json"

// startPrometheus scrapes the nodes of cluster as the job "east".
func startPrometheus(t *testing.T, cluster *harness.Cluster) prometheus.API {
	testenv.RequireProgram(t, "prometheus")
	var targets []string
	for _, node := range cluster.ListNodes(t) {
		metricsURL, err := url.Parse(node.MetricsURL)
		require.NoError(t, err)
		targets = append(targets, metricsURL.Host)
	}
	directory := t.TempDir()
	config := fmt.Sprintf(`scrape_configs: [{job_name: east, scrape_interval: 1s, static_configs: [{targets: ["%s"]}]}]`, strings.Join(targets, `", "`))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.yaml"), []byte(config), 0o600))
	// No other test uses this address, so the port stays free.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.90.90:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	harness.StartDaemon(t, "prometheus", "--config.file", filepath.Join(directory, "config.yaml"),
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", listener.Addr().String())
	client, err := api.NewClient(api.Config{Address: "http://" + listener.Addr().String()})
	require.NoError(t, err)
	return prometheus.NewAPI(client)
}

func TestEveryDashboardQueryHasAResult(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	content, err := os.ReadFile(dashboardPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &dashboard))
	require.NotEmpty(t, dashboard.Panels)

	cluster := harness.StartCluster(t)
	attachment := cluster.CreateAndAttachVolume(t, "orders", 4096, "--node", "a-0")
	server, variables := startPrometheus(t, cluster), strings.NewReplacer("$job", "east", "$__rate_interval", "5m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			var samples model.Vector
			harness.WaitUntil(t, fmt.Sprintf("the query %s of panel %q has a number", target.Expr, panel.Title), func() bool {
				attachment.WriteBytes(t, 0, harness.GenerateBytes(4096))
				attachment.ReadBytes(t, 0, 4096)
				result, _, _, _ := server.Query(t.Context(), variables.Replace(target.Expr), time.Time{}) // It fails until the server has started.
				samples, _ = result.(model.Vector)
				return slices.ContainsFunc(samples, func(sample *model.Sample) bool { return sample.Value >= 0 })
			})
			if label, isTemplate := strings.CutPrefix(strings.TrimSuffix(target.LegendFormat, "}}"), "{{"); isTemplate {
				require.Contains(t, samples[0].Metric, model.LabelName(label), panel.Title)
			}
		}
	}

	node := cluster.GetNode(t, "a-0")
	require.Regexp(t, `varve_volume_request_bytes_total\{command="write",volume="orders"\} [1-9]`, scrapeMetrics(t, node))
	cluster.Run(t, "volume", "detach", "orders")
	harness.WaitUntil(t, "the series of the volume have ended", func() bool { return !strings.Contains(scrapeMetrics(t, node), "varve_volume_request_") })
}
