package gc

import (
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// checkSweepsAllowed returns a transient error until the recount has given all copies of each block its highest stamp.
func checkSweepsAllowed(ctx context.Context, config *Config) error {
	stage, err := config.Catalog.GetRecountStage(ctx)
	if stage == catalog.RecountMerging {
		return fmt.Errorf("%w: the copies are being recounted after the upgrade", errInterrupted)
	}
	return err
}
