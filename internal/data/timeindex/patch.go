package timeindex

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// A patch holds the bytes that partial writes have changed in a block whose content was
// unavailable. It is a data block in the upper half of the index space, so merges, trims, restores
// and walks need no rule for it, and the patched block stays visible and thus retained.
// journal/move-partial-writes.md has the alternatives.

const firstPatchIndex = maxBlockIndex / 2

// GetPatchIndex returns the index that maps to the patch of target. An entry for target removes that patch.
func GetPatchIndex(target block.Index) block.Index { return firstPatchIndex + target }

func (s span) getPatchSpan() span {
	return span{GetPatchIndex(s.first), GetPatchIndex(min(s.end, firstPatchIndex))}
}

// MayHavePatches reports false only if no block has a patch. It reads no page.
func (v *View) MayHavePatches() bool {
	for level := range v.levels {
		if v.levels[level].end > firstPatchIndex {
			return true
		}
	}
	for _, layer := range [...][]extent{v.recent, v.older} {
		if len(layer) > 0 && layer[len(layer)-1].end > firstPatchIndex {
			return true
		}
	}
	return false
}

func (r *record) isPatch() bool { return r.extent.first >= firstPatchIndex }

// addPatchRemovals returns records, which follow v, with a removal after each one that replaces a patched block.
func (v *View) addPatchRemovals(ctx context.Context, records []record) ([]record, error) {
	if !v.MayHavePatches() && !slices.ContainsFunc(records, func(r record) bool { return r.isPatch() }) {
		return records, nil
	}
	var added []extent
	result := make([]record, 0, len(records))
	for _, r := range records {
		if result = append(result, r); r.isPatch() {
			position, exists := slices.BinarySearchFunc(added, r.extent, func(a, b extent) int { return cmp.Compare(a.first, b.first) })
			if !exists {
				added = slices.Insert(added, position, r.extent)
			}
			continue
		}
		patches := r.extent.getPatchSpan()
		wasPatched, err := v.hasData(ctx, patches)
		if err != nil {
			return nil, err
		}
		if wasPatched || len(selectOverlapping(added, patches)) > 0 {
			result = append(result, record{kind: recordZero, time: r.time, sequence: r.sequence, extent: extent{span: patches}})
		}
	}
	return result, nil
}

func (v *View) hasData(ctx context.Context, bounds span) (hasData bool, err error) {
	if bounds.getLength() == 1 {
		var hashes [1]block.Hash
		err = v.Lookup(ctx, bounds.first, hashes[:])
		return !hashes[0].IsZero(), err
	}
	err = v.scanData(ctx, bounds, func(data []extent) bool {
		hasData = len(data) > 0
		return !hasData
	})
	return hasData, err
}

// readPatches reads all patches and the pages that map them.
func (v *View) readPatches(ctx context.Context) error {
	var readErr error
	err := v.scanData(ctx, span{firstPatchIndex, maxBlockIndex}, func(patches []extent) bool {
		hashes := make([]block.Hash, len(patches))
		for i := range patches {
			hashes[i] = patches[i].hash
		}
		readErr = v.pages.source.GetMany(ctx, hashes, v.pages.getOptions, func(int, []byte) {})
		return readErr == nil
	})
	return cmp.Or(err, readErr)
}

// extentScanner visits batches of the extents within bounds in order, until visit returns false.
type extentScanner func(ctx context.Context, bounds span, visit func([]extent) bool) error

// includePatches returns a scanner that also visits the blocks whose patches scan visits. Its extents may overlap.
func (scan extentScanner) includePatches() extentScanner {
	return func(ctx context.Context, bounds span, visit func([]extent) bool) error {
		var dataErr, patchErr error
		getNextPatch, stop := iter.Pull(scan.listSpans(ctx, bounds.getPatchSpan(), &patchErr))
		defer stop()
		patch, hasPatch := getNextPatch()
		visitPatchedBefore := func(end block.Index) bool {
			for ; hasPatch && patch.first < GetPatchIndex(end); patch, hasPatch = getNextPatch() {
				if !visit([]extent{{span: span{patch.first - firstPatchIndex, patch.end - firstPatchIndex}}}) {
					return false
				}
			}
			return patchErr == nil
		}
		for data := range scan.listSpans(ctx, bounds, &dataErr) {
			if !visitPatchedBefore(data.first) || !visit([]extent{{span: data}}) {
				return patchErr
			}
		}
		if dataErr == nil {
			visitPatchedBefore(bounds.end)
		}
		return cmp.Or(dataErr, patchErr)
	}
}

func (scan extentScanner) listSpans(ctx context.Context, bounds span, err *error) iter.Seq[span] {
	return func(yield func(span) bool) {
		*err = scan(ctx, bounds, func(extents []extent) bool {
			return !slices.ContainsFunc(extents, func(e extent) bool { return !yield(e.span) })
		})
	}
}
