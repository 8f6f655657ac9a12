package gc

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// refusalDelay paces a coordinator of release 0.1.0, which raises the floor with each attempt.
const refusalDelay = 2 * time.Second

// ErrPaused refuses a cycle while some nodes cannot verify which process confirms a GC stamp.
var ErrPaused = transport.NewError(0x0403, "garbage collection is paused until every node is upgraded")

// checkSweepsAllowed returns ErrPaused during the upgrade to version.Cluster2, and then a
// transient error until the recount has given all copies of each block its highest stamp.
func checkSweepsAllowed(ctx context.Context, config *Config) error {
	if members := config.Members.GetSnapshot(); members.IsUpgradingTo(version.Cluster2) {
		return fmt.Errorf("%w; `varve cluster status` names the %d that remain", ErrPaused, len(members.ListNodesBelow(version.Cluster2)))
	}
	stage, err := config.Catalog.GetRecountStage(ctx)
	if stage == catalog.RecountMerging {
		return fmt.Errorf("%w: the copies are being recounted after the upgrade", errInterrupted)
	}
	return err
}

// refuseCycleDuringUpgrade extends the pause to a coordinator of release 0.1.0. That one abandons
// its cycle after pool.ErrStaleTable, whereas after any other error it sweeps the other nodes.
func refuseCycleDuringUpgrade(ctx context.Context, config *Config) error {
	if !config.Members.GetSnapshot().IsUpgradingTo(version.Cluster2) {
		return nil
	}
	return fmt.Errorf("%w: %w", pool.ErrStaleTable, cmp.Or(retry.Sleep(ctx, refusalDelay), ErrPaused))
}
