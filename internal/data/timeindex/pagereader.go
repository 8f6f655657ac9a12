package timeindex

import (
	"bytes"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// pageReader fetches and validates pages.
type pageReader struct {
	store  *Store
	source Reader
	cache  *pageCache
	// getOptions applies to each get from source.
	getOptions pool.GetOptions
	// cachesLeaves is false for bulk reads, which would evict the leaves that lookups use.
	cachesLeaves bool
}

func (s *Store) newPageReader(source Reader) pageReader {
	return pageReader{store: s, source: source, cache: s.cache, getOptions: s.getOptions}
}

// fetchPages reads pages in one request, bypassing the cache, and parses each.
// The content is valid only during parse, which may run concurrently.
func fetchPages[T any](ctx context.Context, r pageReader, hashes []block.Hash, parse func(content []byte) (T, error)) ([]T, error) {
	if len(hashes) == 0 {
		return nil, ctx.Err()
	}
	r.store.fetchedPages.Add(float64(len(hashes)))
	pages, parseErrors := make([]T, len(hashes)), make([]error, len(hashes))
	err := r.source.GetMany(ctx, hashes, r.getOptions, func(i int, content []byte) { pages[i], parseErrors[i] = parse(content) })
	if err != nil {
		return nil, fmt.Errorf("read index pages: %w", err)
	}
	for i, err := range parseErrors {
		if err != nil {
			return nil, fmt.Errorf("page %s: %w", hashes[i], err)
		}
	}
	return pages, nil
}

// readRunPages returns the page of each ref, and fetches the uncached ones in one request.
func (r pageReader) readRunPages(ctx context.Context, refs []runRef) ([]runPage, error) {
	pages := make([]runPage, len(refs))
	var missing []block.Hash
	for i := range refs {
		if pages[i] = r.cache.getPage(&refs[i].hash); pages[i] == nil {
			missing = append(missing, refs[i].hash)
		}
	}
	fetched, err := fetchPages(ctx, r, missing, func(content []byte) (runPage, error) {
		return parseRunPage(bytes.Clone(content))
	})
	if err != nil {
		return nil, err
	}
	for i := range refs {
		if pages[i] == nil {
			pages[i], fetched = fetched[0], fetched[1:]
			r.cachePage(refs[i].hash, pages[i])
		}
		if err := pages[i].checkRef(&refs[i]); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

func (r pageReader) cachePage(hash block.Hash, page runPage) {
	if r.cachesLeaves || page.getHeight() > 0 {
		r.cache.addPage(hash, page)
	}
}
