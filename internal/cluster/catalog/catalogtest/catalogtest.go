// Package catalogtest provides an in-memory catalog with fault injection.
package catalogtest

import (
	"testing"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// New returns an empty in-memory catalog.
func New(t testing.TB) *catalog.Catalog {
	t.Helper()
	return catalog.New(NewStore())
}

// NewWithStore returns an empty in-memory catalog and its store, for fault injection.
func NewWithStore(t testing.TB) (*catalog.Catalog, *Store) {
	t.Helper()
	store := NewStore()
	return catalog.New(store), store
}
