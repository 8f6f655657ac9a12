package timeindex

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
)

// prefetchPageCount limits the pages of one height and run that a prefetch holds in memory.
const prefetchPageCount = 512

// ListHashes returns the hashes of the non-zero blocks in ranges. It descends for
// all ranges together, with one request for each height, and caches no leaf.
func (v *View) ListHashes(ctx context.Context, ranges []Range) ([]block.Hash, error) {
	fetched := map[block.Hash]runPage{}
	for {
		var hashes []block.Hash
		var missing []runRef
		for _, r := range ranges {
			start := len(hashes)
			hashes = append(hashes, make([]block.Hash, r.End-r.First)...)
			missing = append(missing, v.lookupCached(r.First, hashes[start:], fetched)...)
		}
		if len(missing) == 0 {
			return slices.DeleteFunc(hashes, block.Hash.IsZero), nil
		}
		slices.SortFunc(missing, func(a, b runRef) int { return a.hash.Compare(b.hash) })
		missing = slices.Compact(missing)
		pages, err := v.pages.readRunPages(ctx, missing)
		if err != nil {
			return nil, err
		}
		for i, page := range pages {
			fetched[missing[i].hash] = page
		}
	}
}

// ReadInnerPages reads the pages above the leaves, for a Reader that keeps what it fetches.
func (v *View) ReadInnerPages(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range &v.levels {
		group.Go(func() error { return v.pages.readSubtrees(ctx, []runRef{run}, 1) })
	}
	return group.Wait()
}

// ReadPublishPages is ReadInnerPages for the pages and patches that a publish of further writes may read.
func (v *View) ReadPublishPages(ctx context.Context) error {
	if err := v.pages.readSubtrees(ctx, v.levels[:1], 0); err != nil || !v.MayHavePatches() {
		return err
	}
	return v.readPatches(ctx)
}

// readSubtrees reads the pages from minHeight up under refs, which have one height.
func (r pageReader) readSubtrees(ctx context.Context, refs []runRef, minHeight uint8) error {
	if refs[0].isEmpty() || refs[0].height < minHeight {
		return nil
	}
	for batch := range slices.Chunk(refs, prefetchPageCount) {
		if batch[0].height == minHeight {
			if _, err := r.readRunPages(ctx, batch); err != nil {
				return err
			}
			continue
		}
		children, err := r.readChildren(ctx, batch)
		if err != nil {
			return err
		}
		if err := r.readSubtrees(ctx, children, minHeight); err != nil {
			return err
		}
	}
	return nil
}

// EstimateRetainedData estimates the data blocks of the earliest state and the later writes, and their stored size,
// as if no two were equal and those of that state were incompressible. It reads no page.
func (x *Index) EstimateRetainedData() (blockCount, storedBytes uint64) {
	root := x.state.Load().root
	var originCount uint64
	for _, run := range &root.origin.levels {
		originCount += run.extentCount
	}
	originCount = min(originCount+countRangeRecords(root.origin.ranges), root.origin.sizeBytes/block.Size)
	totals := root.timeline.summarize()
	return originCount + totals.writeCount, originCount*block.Size + totals.storedBytes
}

// OpenView returns the newest state of root.
func (s *Store) OpenView(ctx context.Context, reader Reader, root block.Hash) (*View, error) {
	pages := s.newPageReader(reader)
	page, err := pages.readRootPage(ctx, root)
	if err != nil {
		return nil, err
	}
	return pages.readLiveView(ctx, page)
}
