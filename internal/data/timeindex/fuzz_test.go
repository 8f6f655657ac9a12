package timeindex

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/data/pool"
)

// listSamplePages returns the pages of one kind from an index that has every kind of record.
func listSamplePages(t require.TestingT, kind pageKind) (pages [][]byte) {
	f := newFixture(t, smallGeometry, 0)
	f.publishChange(Change{Entries: f.makeRandomWrites(20, 30), SizeBytes: 1 << 20, Events: []Event{{Time: 5, Kind: EventCreate, Detail: "size 1 MiB"}}})
	f.publishChange(Change{Entries: []Entry{{Time: f.now, Block: 3, Count: 15}}, SizeBytes: 2 << 20})
	f.publishChange(Change{RestoreTo: f.index.GetView(), Time: f.now + 1})
	for _, hash := range f.blocks.ListHashes() {
		content, err := f.blocks.Get(f.ctx, hash, pool.GetOptions{})
		require.NoError(t, err)
		if pageKind(content[1]) == kind {
			pages = append(pages, content)
		}
	}
	require.NotEmpty(t, pages)
	return pages
}

// fuzzParser runs check on each input that parse accepts.
func fuzzParser[T any](f *testing.F, kind pageKind, parse func([]byte) (T, error), check func(*testing.T, T)) {
	for _, page := range listSamplePages(f, kind) {
		f.Add(page)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := parse(content); err == nil {
			check(t, parsed)
		} else if !errors.Is(err, ErrUnknownVersion) {
			require.ErrorIs(t, err, ErrCorruptPage)
		}
	})
}

func FuzzParseRootPage(f *testing.F) {
	fuzzParser(f, pageKindRoot, parseRootPage, func(t *testing.T, root *rootPage) {
		parsed, err := parseRootPage(encodeRootPage(root))
		require.NoError(t, err)
		require.Equal(t, root, parsed)
	})
}

func FuzzParseTimelinePage(f *testing.F) {
	fuzzParser(f, pageKindTimeline, parseTimelinePage, func(t *testing.T, node timelineNode) {
		parsed, err := parseTimelinePage(appendTimelineNode(appendHeader(nil, pageKindTimeline), node))
		require.NoError(t, err)
		require.Equal(t, node, parsed)
	})
}

func FuzzParseRunPage(f *testing.F) {
	fuzzParser(f, pageKindRun, parseRunPage, func(t *testing.T, page runPage) {
		for slot := range page.getSlotCount() {
			require.Equal(t, slot, page.findSlot(page.getSlotSpan(slot).first, slot))
			require.Equal(t, slot, page.findSlot(page.getSlotSpan(slot).end-1, guessRadius+1))
		}
		if page.getHeight() == 0 {
			require.Equal(t, page.appendExtents(nil), encodeRunLeaf(page.appendExtents(nil)).appendExtents(nil))
		} else {
			require.Equal(t, page.appendChildren(nil), encodeRunInner(page.appendChildren(nil)).appendChildren(nil))
		}
	})
}

func requireDamageIsRefused[T any](t *testing.T, kind pageKind, parse func([]byte) (T, error)) {
	for _, page := range listSamplePages(t, kind) {
		for length := range page {
			_, err := parse(page[:length:length])
			require.ErrorIs(t, err, ErrCorruptPage)
		}
		newer := bytes.Clone(page)
		newer[0]++
		_, err := parse(newer)
		require.ErrorIs(t, err, ErrUnknownVersion)
	}
}

func TestParsersRefuseTruncationAndUnknownVersion(t *testing.T) {
	requireDamageIsRefused(t, pageKindRoot, parseRootPage)
	requireDamageIsRefused(t, pageKindTimeline, parseTimelinePage)
	requireDamageIsRefused(t, pageKindRun, parseRunPage)
}
