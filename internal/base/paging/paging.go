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
	return splitPage(sortItemsAfter(items, getKey, afterKey), getKey, limit)
}

func splitPage[Item any](items []Item, getKey func(Item) string, limit int) (page []Item, lastKey string) {
	if limit == 0 || len(items) <= limit {
		return items, ""
	}
	return items[:limit], getKey(items[limit-1])
}

// sortItemsAfter returns the items whose keys follow afterKey, in key order. It computes each key once.
func sortItemsAfter[Item any](items []Item, getKey func(Item) string, afterKey string) []Item {
	type keyedItem struct {
		key  string
		item Item
	}
	var selected []keyedItem
	for _, item := range items {
		if key := getKey(item); key > afterKey {
			selected = append(selected, keyedItem{key, item})
		}
	}
	slices.SortFunc(selected, func(a, b keyedItem) int { return strings.Compare(a.key, b.key) })
	for index := range selected {
		items[index] = selected[index].item
	}
	return items[:len(selected)]
}
