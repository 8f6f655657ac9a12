package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// tailSettings give the light load of a simulation the long, evicted log tails of a burst.
type tailSettings struct {
	tailLimits      datapath.Limits
	maxDestageDelay time.Duration
}

func drawTailSettings(random *rand.Rand) tailSettings {
	limits := datapath.DefaultLimits
	if random.IntN(3) == 0 {
		return tailSettings{tailLimits: limits}
	}
	limits.BatchBytes, limits.CacheBytes = selectElement[int64](random, 8<<10, 64<<10), selectElement[int64](random, 0, 128<<10)
	limits.VolumeBytes, limits.ShortTailBytes = 32*limits.BatchBytes, 4*limits.BatchBytes
	return tailSettings{tailLimits: limits, maxDestageDelay: selectElement(random, 0, 4*time.Second, 4*time.Second)}
}

func (s tailSettings) wrapPool(client *pool.Client) destage.Pool {
	return deferringPool{Client: client, maxDelay: s.maxDestageDelay}
}

// deferringPool delays destage as the scheduler of a busy node does.
type deferringPool struct {
	*pool.Client
	maxDelay time.Duration
}

func (p deferringPool) Put(ctx context.Context, blocks []block.Block, options pool.PutOptions) (id.Generation, error) {
	if p.maxDelay > 0 && options.Flow.GetClass() == scheduling.ClassDestage {
		select {
		case <-time.After(rand.N(p.maxDelay)):
		case <-options.Flow.Expedited():
		case <-ctx.Done():
		}
	}
	return p.Client.Put(ctx, blocks, options)
}
