package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// lookupSet holds the pages that this node's lookups are fetching, so that a burst of reads under one page fetches it once.
type lookupSet struct {
	mutex sync.Mutex
	done  map[block.Hash]chan struct{}
}

// claimPages returns either a function that ends the claim, or the channel of a conflicting claim.
func (l *lookupSet) claimPages(pages []block.Hash) (release func(), conflict <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, page := range pages {
		if done := l.done[page]; done != nil {
			return nil, done
		}
	}
	if l.done == nil {
		l.done = map[block.Hash]chan struct{}{}
	}
	done := make(chan struct{})
	for _, page := range pages {
		l.done[page] = done
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, page := range pages {
			delete(l.done, page)
		}
		close(done)
	}, nil
}

// PrefetchLookup implements timeindex.RemoteReader. It descends as far as this cluster's
// pages reach, lets the source finish the lookup, and caches the pages and data that it
// returns. The reads that follow report any failure.
func (r Reader) PrefetchLookup(ctx context.Context, plan timeindex.LookupPlan, options pool.GetOptions) bool {
	isEnabled := !r.gateway.config.Disabled.Prefetch
	if isEnabled {
		r.runLookupPlan(ctx, plan, options)
	}
	return isEnabled
}

func (r Reader) runLookupPlan(ctx context.Context, plan timeindex.LookupPlan, options pool.GetOptions) {
	g := r.gateway
	ctx, cancel := context.WithTimeout(ctx, localRetryInterval)
	defer cancel()
	for {
		var err error
		plan, err = plan.Advance(func(page block.Hash) ([]byte, error) { return g.getLocalPage(ctx, page, options) })
		pages := listPages(plan)
		if err != nil || len(pages) == 0 {
			return
		}
		release, conflict := g.lookups.claimPages(pages)
		if release != nil {
			r.finishLookup(ctx, plan, pages[len(pages)-1])
			release()
			return
		}
		if notify.Wait(ctx, conflict) != nil {
			return
		}
	}
}

// getLocalPage returns nil if the responsive holders lack the page.
func (g *Gateway) getLocalPage(ctx context.Context, hash block.Hash, options pool.GetOptions) (page []byte, err error) {
	if page = g.config.Index.GetCachedPage(hash); page == nil {
		_, err = g.config.Pool.TryGetMany(ctx, []block.Hash{hash}, options, func(_ int, content []byte) { page = slices.Clone(content) })
	}
	return page, err
}

func (r Reader) finishLookup(ctx context.Context, plan timeindex.LookupPlan, missingPage block.Hash) {
	g := r.gateway
	for _, moveID := range r.imports {
		peer, err := g.getSource(ctx, moveID)
		if err != nil {
			continue
		}
		request := lookupRequest{Move: moveID, Plan: plan, Shard: g.getDivision(peer).selectShard(missingPage)}
		blocks, _ := callShard[[]block.Block](ctx, g, peer, request.Shard, lookupMethod, request)
		for _, received := range blocks {
			_ = useContent(received, func(content []byte) { g.config.Pool.AddToCache(received.Hash, content) })
		}
	}
}

func listPages(plan timeindex.LookupPlan) (pages []block.Hash) {
	for _, step := range plan.Steps {
		if step.IsPage {
			pages = append(pages, step.Hash)
		}
	}
	return pages
}
