package tail

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

const (
	patchVersion      = 1
	patchMaskField    = 1
	patchContentField = patchMaskField + block.Size/8
	patchSize         = patchContentField + block.Size
)

// patch is the stored form of the partial writes to a block whose content is lost or in another cluster:
// a version, one bit for each written byte, and the bytes. It has all such writes since the
// block's last published content, and may repeat earlier ones.
type patch [patchSize]byte

func newPatch() *patch { return &patch{patchVersion} }

func (p *patch) addWrite(extent record.Extent, payload []byte) {
	extent.ApplyPartial(p[patchContentField:], payload)
	for position := extent.Start; position < extent.End; position++ {
		p[patchMaskField+position/8] |= 1 << (position % 8)
	}
}

func (p *patch) coversBlock() bool {
	return !slices.ContainsFunc(p[patchMaskField:patchContentField], func(bits byte) bool { return bits != 0xff })
}

// visitRanges visits the maximal ranges of written bytes.
func (p *patch) visitRanges(visit func(start int, data []byte)) {
	start := 0
	for end := range block.Size + 1 {
		if end < block.Size && p[patchMaskField+end/8]&(1<<(end%8)) != 0 {
			continue
		}
		if start < end {
			visit(start, p[patchContentField+start:patchContentField+end])
		}
		start = end + 1
	}
}

// readPatches returns the published patch, or nil, of each block from first on that is not covered.
func (i Image) readPatches(ctx context.Context, first block.Index, isCovered []bool) ([]*patch, error) {
	patches, hashes := make([]*patch, len(isCovered)), make([]block.Hash, len(isCovered))
	if !slices.Contains(isCovered, false) {
		return patches, nil
	}
	if err := i.View.WithGetOptions(i.GetOptions).Lookup(ctx, timeindex.GetPatchIndex(first), hashes); err != nil {
		return nil, err
	}
	var indexes []int
	for index, hash := range hashes {
		if !hash.IsZero() && !isCovered[index] {
			hashes[len(indexes)] = hash
			indexes = append(indexes, index)
		}
	}
	err := i.Reader.GetMany(ctx, hashes[:len(indexes)], i.GetOptions, func(position int, content []byte) {
		if len(content) == patchSize && content[0] == patchVersion {
			patches[indexes[position]] = new(patch(content))
		}
	})
	for position, index := range indexes {
		if err == nil && patches[index] == nil {
			err = fmt.Errorf("patch %s of block %d does not have version %d and length %d", hashes[position], first+block.Index(index), patchVersion, patchSize)
		}
	}
	return patches, err
}

func (r *Read) applyPatches() {
	for index, found := range r.patches {
		if offset := (r.offset.Index() + block.Index(index)).Offset(); found != nil {
			found.visitRanges(func(start int, data []byte) { r.copyOverlap(offset+block.Offset(start), data) })
		}
	}
}

// collectPatch returns the partial writes to a block since its last whole-block write or published
// content. The result is valid whether the batches of the image publish patches or contents.
func (i Image) collectPatch(ctx context.Context, base *blockBase) (*patch, error) {
	published, err := i.readPatches(ctx, base.target, []bool{base.isCovered})
	if err != nil {
		return nil, err
	}
	return cmp.Or(published[0], newPatch()).addSources(base.sources), nil
}

// addSources takes the writes newest first, and returns p.
func (p *patch) addSources(sources []source) *patch {
	for _, source := range slices.Backward(sources) {
		if source.extent.IsPartial() {
			p.addWrite(source.extent, source.payload)
		}
	}
	return p
}
