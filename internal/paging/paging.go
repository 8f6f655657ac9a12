// Package paging splits listings into pages.
//
// Invariant: a page starts after a key, not at an index, so an item that exists throughout
// a listing appears exactly once, whatever is created or deleted between the pages.
package paging

import (
	"slices"
	"strings"
)

// SelectPage returns at most limit items, or all if that is zero, whose keys follow afterKey.
// lastKey is empty on the last page. The call overwrites items.
func SelectPage[Item any](items []Item, getKey func(Item) string, afterKey string, limit int) (page []Item, lastKey string) {
	items = slices.DeleteFunc(items, func(item Item) bool { return getKey(item) <= afterKey })
	slices.SortFunc(items, func(a, b Item) int { return strings.Compare(getKey(a), getKey(b)) })
	if limit == 0 || len(items) <= limit {
		return items, ""
	}
	return items[:limit], getKey(items[limit-1])
}
