// Command cachefill compares the ways to fill the disk cache, on the reads and writes that leave a database's buffer pool.
// It runs the real cache on files in memory, and counts requests instead of timing them. See journal/disk-cache.md.
package main

import (
	"container/list"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/diskcache"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	pageCount       = 1 << 15
	bufferPoolPages = pageCount / 16
	// The first half of the accesses warms the cache.
	accessCount = 24 * pageCount
)

type policy struct {
	name            string
	onMiss, onWrite func(*diskcache.Cache, block.Hash, []byte)
}

func offerBlock(cache *diskcache.Cache, hash block.Hash, content []byte) {
	cache.OfferBlock(hash, content, 2)
}

func ignoreBlock(*diskcache.Cache, block.Hash, []byte) {}

var policies = []policy{
	{"second miss", offerBlock, ignoreBlock},
	{"first miss", (*diskcache.Cache).AddBlock, ignoreBlock},
	{"written blocks", ignoreBlock, (*diskcache.Cache).AddBlock},
	{"second miss and written blocks", offerBlock, (*diskcache.Cache).AddBlock},
}

type page struct {
	index, version uint64
	isDirty        bool
	element        *list.Element // Nil outside the buffer pool.
}

func (p *page) encodeBlock() (block.Hash, []byte) {
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.index), p.version)
	return block.ComputeHash(content), content
}

type counts struct {
	reads, misses, writes float64
}

// database has an LRU buffer pool, and writes a dirty page when it evicts it.
type database struct {
	policy
	counts
	cache      *diskcache.Cache
	pages      [pageCount]page
	bufferPool list.List
}

func (d *database) accessPage(index uint64, isUpdate bool) {
	accessed := &d.pages[index]
	if accessed.element == nil {
		accessed.index, accessed.element = index, d.bufferPool.PushFront(accessed)
		d.reads++
		if hash, content := accessed.encodeBlock(); !d.cache.HasBlock(hash) {
			d.misses++
			d.onMiss(d.cache, hash, content)
		}
	}
	d.bufferPool.MoveToFront(accessed.element)
	accessed.isDirty = accessed.isDirty || isUpdate
	if d.bufferPool.Len() <= bufferPoolPages {
		return
	}
	evicted := d.bufferPool.Remove(d.bufferPool.Back()).(*page)
	if evicted.isDirty {
		evicted.version++
		d.writes++
		hash, content := evicted.encodeBlock()
		d.onWrite(d.cache, hash, content)
	}
	evicted.element, evicted.isDirty = nil, false
}

func runLoad(selected policy, cachePages int64, updateShare float64) (result counts, cacheWrites float64) {
	scheduler, registry := scheduling.NewScheduler(nil), prometheus.NewRegistry()
	d := &database{policy: selected, cache: diskcache.New(diskcache.Config{
		FS: vfs.NewMem(), Directory: "/cache", CapacityBytes: cachePages * block.Size,
		MeasureSpareBytes: func() int64 { return diskcache.MaxCapacityBytes }, Scheduler: scheduler, Registerer: registry,
	})}
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { _ = d.cache.Run(ctx) }) // It returns nil.
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.01, 1, pageCount-1)
	for access := range accessCount {
		if access == accessCount/2 {
			d.counts, cacheWrites = counts{}, -countWrittenPages(registry)
		}
		scheduler.ObserveLatency(scheduling.StageLogMember, time.Millisecond)
		_ = d.cache.WaitForRoom(ctx) // A full cache evicts.
		index := zipf.Uint64()
		if access%2 == 0 {
			index = random.Uint64N(pageCount)
		}
		d.accessPage(index, random.Float64() < updateShare)
	}
	cancel()
	writer.Wait()
	return d.counts, cacheWrites + countWrittenPages(registry)
}

func countWrittenPages(registry *prometheus.Registry) float64 {
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == "varve_disk_cache_written_bytes_total" {
			return family.GetMetric()[0].GetCounter().GetValue() / block.Size
		}
	}
	panic(fmt.Sprint("the cache reports no written bytes: ", err))
}

func main() {
	fmt.Println("cache/data\tupdates\thit ratio\tcache writes per write\tpolicy")
	for _, cachePages := range []int64{2 * pageCount, pageCount / 4} {
		for _, updateShare := range []float64{0.02, 0.25} {
			for _, selected := range policies {
				result, cacheWrites := runLoad(selected, cachePages, updateShare)
				fmt.Printf("%.2f\t%.2f\t%.2f\t%.2f\t%s\n", float64(cachePages)/pageCount, updateShare, 1-result.misses/result.reads, cacheWrites/result.writes, selected.name)
			}
		}
	}
}
