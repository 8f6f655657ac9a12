package pool

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	catalogWatchTimeout = 100 * time.Millisecond
	tableFetchTimeout   = 2 * time.Second
)

// tableFetcher obtains a table that a peer is known to have. A catalog outage in
// the middle of a table change therefore does not stop gets and puts.
type tableFetcher struct {
	endpoint   *transport.Endpoint
	tables     *placement.Cache
	isFetching atomic.Bool
}

// fetchVersion returns once the cache has version or a newer one.
func (f *tableFetcher) fetchVersion(ctx context.Context, peer id.Node, version id.TableVersion) error {
	for {
		if table := f.tables.GetTable(); table != nil && table.Version >= version {
			return nil
		}
		watchContext, cancel := context.WithTimeout(ctx, catalogWatchTimeout)
		_, err := f.tables.WaitForVersion(watchContext, version)
		cancel()
		if err == nil || ctx.Err() != nil || f.tables.GetTable() == nil {
			return err
		}
		f.fetchFromPeer(ctx, peer, version)
	}
}

func (f *tableFetcher) fetchFromPeer(ctx context.Context, peer id.Node, version id.TableVersion) {
	if !f.isFetching.CompareAndSwap(false, true) {
		return
	}
	defer f.isFetching.Store(false)
	ctx, cancel := context.WithTimeout(ctx, tableFetchTimeout)
	defer cancel()
	table, err := transport.CallTyped[id.TableVersion, *placement.Table](ctx, f.endpoint, peer, tableMethod, version)
	if err == nil && table != nil {
		f.tables.AdoptTable(table)
	}
}
