package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// snapshotsPerManifestPage keeps a page within a catalog record and a message.
	snapshotsPerManifestPage = 8192
	manifestPageCollection   = "move-manifest-page"
)

// Manifest is what a move handed over. Both clusters keep it, so that either can return it
// to the other after a restore. Field names are part of the stored format.
type Manifest struct {
	Volume catalog.Volume
	// Snapshots starts with the newest.
	Snapshots []catalog.Snapshot `cbor:",omitempty"`
	// IsTruncated means that Snapshots lacks the oldest ones. PageCount pages have them, unless an earlier release has dropped them.
	IsTruncated bool `cbor:",omitempty"`
	PageCount   int  `cbor:",omitempty"`
}

// NewManifest returns a manifest with all snapshots.
func NewManifest(record catalog.Volume, snapshots []catalog.Snapshot) *Manifest {
	snapshots = slices.SortedFunc(slices.Values(snapshots), func(a, b catalog.Snapshot) int {
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Name, b.Name))
	})
	return &Manifest{Volume: record, Snapshots: snapshots}
}

// SplitPages returns the parts in which m, which may be nil, is stored in a catalog and sent.
func (m *Manifest) SplitPages() (head *Manifest, pages [][]catalog.Snapshot) {
	if m == nil || len(m.Snapshots) <= snapshotsPerManifestPage {
		return m, nil
	}
	pages = slices.Collect(slices.Chunk(m.Snapshots, snapshotsPerManifestPage))
	return &Manifest{Volume: m.Volume, Snapshots: pages[0], IsTruncated: true, PageCount: len(pages) - 1}, pages[1:]
}

// JoinPages reverses SplitPages. The result stays truncated if getPage returns no snapshots.
func (m *Manifest) JoinPages(getPage func(index int) ([]catalog.Snapshot, error)) (*Manifest, error) {
	if m == nil || m.PageCount == 0 {
		return m, nil
	}
	joined := &Manifest{Volume: m.Volume, Snapshots: slices.Clone(m.Snapshots)}
	for index := range m.PageCount {
		page, err := getPage(index)
		if err != nil {
			return nil, err
		}
		if len(page) == 0 {
			return &Manifest{Volume: m.Volume, Snapshots: m.Snapshots, IsTruncated: true}, nil
		}
		joined.Snapshots = append(joined.Snapshots, page...)
	}
	return joined, nil
}

func getManifestPageKey(moveID id.Move, index int) string { return fmt.Sprintf("%s/%d", moveID, index) }

// GetManifest returns nil for a move that has none.
func (r *Registry) GetManifest(ctx context.Context, moveID id.Move) (*Manifest, error) {
	record, err := r.manifests.Get(ctx, moveID.String())
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return nil, err
	}
	return r.joinStoredPages(ctx, moveID, record.Value)
}

func (r *Registry) joinStoredPages(ctx context.Context, moveID id.Move, head *Manifest) (*Manifest, error) {
	return head.JoinPages(func(index int) ([]catalog.Snapshot, error) {
		page, err := r.manifestPages.Get(ctx, getManifestPageKey(moveID, index))
		if errors.Is(err, catalog.ErrNotFound) {
			err = nil
		}
		return page.Value, err
	})
}

// StoreManifestPages must precede SetManifest, because one transaction cannot hold them. manifest may be nil.
func (r *Registry) StoreManifestPages(ctx context.Context, moveID id.Move, manifest *Manifest) error {
	_, pages := manifest.SplitPages()
	for index, page := range pages {
		if _, err := r.catalog.Transact(ctx, r.manifestPages.PutRecord(getManifestPageKey(moveID, index), page)); err != nil {
			return err
		}
	}
	return nil
}

// SetManifest is a transaction step that stores the head of manifest, unless that is nil.
func (r *Registry) SetManifest(moveID id.Move, manifest *Manifest) catalog.Option {
	if manifest == nil {
		return func(*catalog.Transaction) error { return nil }
	}
	head, _ := manifest.SplitPages()
	return r.manifests.PutRecord(moveID.String(), head)
}

func (r *Registry) deleteManifestPages(ctx context.Context, moveIDs []id.Move) error {
	if len(moveIDs) == 0 {
		return nil
	}
	pages, err := r.manifestPages.List(ctx, "")
	return errors.Join(err, r.manifestPages.DeleteListed(ctx, slices.DeleteFunc(pages, func(page catalog.Record[[]catalog.Snapshot]) bool {
		return !slices.ContainsFunc(moveIDs, func(moveID id.Move) bool { return strings.HasPrefix(page.Key, moveID.String()+"/") })
	})))
}
