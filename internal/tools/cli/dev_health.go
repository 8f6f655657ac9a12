package cli

import (
	"context"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

const (
	firstHealthCheckTimeout = 5 * time.Second
	healthPollInterval      = 50 * time.Millisecond
)

// waitForFirstHealthCheck gives nodes that have just started time to compare their
// copies, because until then their cluster does not report itself as healthy. A
// cluster that takes longer still serves I/O, so the timeout is not an error.
func waitForFirstHealthCheck(ctx context.Context, configPath string) error {
	configuration, err := config.LoadClient(configPath)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, firstHealthCheckTimeout)
	defer cancel()
	for _, selected := range configuration.Clusters {
		cluster, err := client.New(selected)
		if err != nil {
			return err
		}
		for {
			status, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
			if err != nil || status.Healthy || retry.Sleep(ctx, healthPollInterval) != nil {
				break
			}
		}
		if err := cluster.Close(); err != nil {
			return err
		}
	}
	return nil
}
