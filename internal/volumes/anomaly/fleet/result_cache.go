package fleet

import (
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	maxCachedResultCount = 1 << 13
	// An older result is not extended, because an extension divides all later writes into only a few buckets.
	maxExtendedResultAge = 5 * time.Minute
)

// resultCache has the results that this node has computed. A new coordinator has none, and would make all nodes read all timelines again.
type resultCache struct {
	mutex    sync.Mutex
	byVolume map[id.Volume]cachedResult
}

type cachedResult struct {
	Result
	storeTime time.Time
}

func (c *resultCache) storeResult(volumeID id.Volume, result Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byVolume == nil || len(c.byVolume) > maxCachedResultCount {
		c.byVolume = map[id.Volume]cachedResult{}
	}
	c.byVolume[volumeID] = cachedResult{result, time.Now()}
}

func (c *resultCache) findResult(record catalog.Volume) (_ Result, isUsable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, exists := c.byVolume[record.ID]
	return cached.Result, exists && (cached.isCurrent(record) || time.Since(cached.storeTime) < maxExtendedResultAge)
}
