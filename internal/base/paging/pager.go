package paging

import (
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	maxCachedListingCount = 8
	// listingLifetime bounds the time between two pages from one cached listing.
	listingLifetime = 10 * time.Second
	// tokenSeparator sorts before every character of a name, so a token also works as the afterKey of SelectPage.
	tokenSeparator = "#"
)

// Pager keeps the rest of a listing for its next page, so that all pages together cost one listing.
// Any Pager can continue from a token. The zero value is ready, and safe for concurrent use.
type Pager[Item any] struct {
	mutex sync.Mutex
	// listings are ordered by the time of their last page.
	listings []cachedListing[Item]
}

type cachedListing[Item any] struct {
	token     string
	remaining []Item
}

// GetPage returns at most limit items, or all if that is zero, in key order. token is empty
// for the first page, and nextToken after the last. The call overwrites the result of listItems.
func (p *Pager[Item]) GetPage(token string, limit int, getKey func(Item) string, listItems func() ([]Item, error)) (page []Item, nextToken string, err error) {
	items := p.takeListing(token)
	if items == nil {
		if items, err = listItems(); err != nil {
			return nil, "", err
		}
		afterKey, _, _ := strings.Cut(token, tokenSeparator)
		items = sortItemsAfter(items, getKey, afterKey)
	}
	page, lastKey := splitPage(items, getKey, limit)
	if lastKey == "" {
		return page, "", nil
	}
	nextToken = lastKey + tokenSeparator + rand.Text()
	p.storeListing(nextToken, items[len(page):])
	return page, nextToken, nil
}

func (p *Pager[Item]) storeListing(token string, remaining []Item) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.listings) == maxCachedListingCount {
		p.listings = slices.Delete(p.listings, 0, 1)
	}
	p.listings = append(p.listings, cachedListing[Item]{token: token, remaining: remaining})
	time.AfterFunc(listingLifetime, func() { p.takeListing(token) })
}

// takeListing removes the listing of token, and returns its items or nil.
func (p *Pager[Item]) takeListing(token string) (remaining []Item) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.listings, func(listing cachedListing[Item]) bool { return listing.token == token }); index >= 0 {
		remaining = p.listings[index].remaining
		p.listings = slices.Delete(p.listings, index, index+1)
	}
	return remaining
}
