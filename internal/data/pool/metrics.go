package pool

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type clientMetrics struct {
	cacheHits, fetchedBlocks, hedgedGets, searchedBlocks, corruptCopies prometheus.Counter
	putBlocks, putMessages, spareCopies, repeatedBlocks                 prometheus.Counter
	putSeconds                                                          prometheus.Histogram
}

func newClientMetrics(registerer prometheus.Registerer) clientMetrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return clientMetrics{
		cacheHits:      newCounter("varve_pool_cache_hits_total", "Blocks read from the content cache."),
		fetchedBlocks:  newCounter("varve_pool_fetched_blocks_total", "Blocks requested from holders, after merging concurrent misses."),
		hedgedGets:     newCounter("varve_pool_hedged_gets_total", "Get requests that became overdue."),
		searchedBlocks: newCounter("varve_pool_searched_blocks_total", "Blocks that had to be requested from all holders."),
		corruptCopies:  newCounter("varve_pool_corrupt_copies_total", "Received copies that did not match their hash."),
		putBlocks:      newCounter("varve_pool_put_blocks_total", "Blocks of completed puts."),
		putMessages:    newCounter("varve_pool_put_messages_total", "Put messages sent."),
		spareCopies:    newCounter("varve_pool_spare_copies_total", "Copies sent to a spare instead of an owner."),
		repeatedBlocks: newCounter("varve_pool_repeated_blocks_total", "Blocks that a put sent again after a repair, a restart or a new table."),
		putSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "varve_pool_put_seconds", Help: "Duration of completed puts.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
	}
}
