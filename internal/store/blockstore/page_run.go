package blockstore

import (
	"encoding/binary"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// docs/formats/blockstore.md specifies this layout.
const (
	// pageHeaderSize includes the codec byte, so a record has the same size in a run as outside.
	pageHeaderSize = recordHeaderSize + block.EncodingOverhead
	// The headers of minRunCount records reach the next page boundary from any offset.
	minRunCount = (block.Size + 2*pageHeaderSize - 2) / pageHeaderSize

	// The length field of a header in a run has these flags, the run's count in its second byte, and the record's index in its first.
	runFlag, afterPagesFlag = 1 << 31, 1 << 30
)

// pageRun holds records of uncompressed blocks, with each content in one aligned page. The headers come first and are
// interrupted by the pages at a page boundary, so the run needs no padding.
type pageRun struct {
	start, count uint32
}

// getFrontLength returns the length of the headers before the pages. It includes at least one whole header.
func (r pageRun) getFrontLength() uint32 {
	return pageHeaderSize + -(r.start+pageHeaderSize)%block.Size
}

func (r pageRun) canAlign() bool { return r.getFrontLength() <= r.count*pageHeaderSize }

func (r pageRun) getPageOffset(index uint32) uint32 {
	return r.start + r.getFrontLength() + index*block.Size
}

func (r pageRun) getEnd() uint32 { return r.start + r.count*(pageHeaderSize+block.Size) }

// locateHeader returns the offset of a header's first byte, and its length field.
func (r pageRun) locateHeader(index uint32) (offset, lengthField uint32) {
	offset, lengthField = r.start+index*pageHeaderSize, runFlag|r.count<<8|index
	if index*pageHeaderSize >= r.getFrontLength() {
		return offset + r.count*block.Size, lengthField | afterPagesFlag
	}
	return offset, lengthField
}

// appendParts appends the encoding of r.count records, which it aliases.
func (r pageRun) appendParts(parts [][]byte, records []*record, salt uint32) [][]byte {
	headers := make([]byte, 0, r.count*pageHeaderSize)
	for index := range r.count {
		offset, lengthField := r.locateHeader(index)
		headers = append(appendRecordHeader(headers, records[index], lengthField, salt, offset), records[index].payload[:block.EncodingOverhead]...)
	}
	parts = append(parts, headers[:r.getFrontLength()])
	for _, added := range records {
		parts = append(parts, added.payload[block.EncodingOverhead:])
	}
	return append(parts, headers[r.getFrontLength():])
}

// findRun returns the run that has any intact header at the start of data.
func findRun(data []byte, salt, offset uint32) (run pageRun, isFound bool) {
	lengthField := binary.LittleEndian.Uint32(data[8:])
	if lengthField&^(afterPagesFlag|0xffff) != runFlag || !isHeaderIntact(data, salt, offset) {
		return pageRun{}, false
	}
	count, index := lengthField>>8&0xff, lengthField&0xff
	run = pageRun{start: offset - index*pageHeaderSize, count: count}
	if lengthField&afterPagesFlag != 0 {
		run.start -= count * block.Size
	}
	expectedOffset, _ := run.locateHeader(index)
	return run, index < count && run.start <= offset && run.canAlign() && expectedOffset == offset
}

// parseRecords visits the records with an intact header, whose payload it does not set. data starts
// at r.start and may be truncated. It returns the length of the other records that data has whole.
func (r pageRun) parseRecords(data []byte, salt uint32, visit func(header record, page []byte, pageOffset uint32)) (corruptBytes uint64) {
	length := uint32(len(data))
	headers := slices.Concat(data[:min(r.getFrontLength(), length)], data[min(r.getPageOffset(r.count)-r.start, length):])
	for index := uint32(0); len(headers) >= pageHeaderSize && r.getPageOffset(index+1)-r.start <= length; index++ {
		offset, lengthField := r.locateHeader(index)
		if binary.LittleEndian.Uint32(headers[8:]) == lengthField && isHeaderIntact(headers, salt, offset) {
			visit(decodeRecordHeader(headers), data[r.getPageOffset(index)-r.start:][:block.Size], r.getPageOffset(index))
		} else {
			corruptBytes += pageHeaderSize + block.Size
		}
		headers = headers[pageHeaderSize:]
	}
	return corruptBytes
}

// layoutRecords encodes records, which have distinct hashes, for start. The parts alias them, and have the sum of their sizes. With
// mayAlign, the uncompressed blocks form runs at the first position among the other records from which their headers reach a page boundary.
func layoutRecords(records []record, start location, salt uint32, mayAlign bool) (parts [][]byte, locations []location) {
	var denseIndexes, pageIndexes []int
	for index := range records {
		if mayAlign && records[index].payload.IsRawBlock() {
			pageIndexes = append(pageIndexes, index)
		} else {
			denseIndexes = append(denseIndexes, index)
		}
	}
	parts, locations = make([][]byte, 0, 2*len(records)), make([]location, len(records))
	headers := make([]byte, 0, len(denseIndexes)*recordHeaderSize)
	for next := start; len(denseIndexes)+len(pageIndexes) > 0; {
		run := pageRun{start: next.offset, count: uint32(len(pageIndexes) / max(len(pageIndexes)/minRunCount, 1))}
		if run.canAlign() {
			members := make([]*record, run.count)
			for position := range run.count {
				index := pageIndexes[position]
				members[position], locations[index] = &records[index], location{pack: start.pack, offset: run.getPageOffset(position), isPage: true}
			}
			parts, pageIndexes, next.offset = run.appendParts(parts, members, salt), pageIndexes[run.count:], run.getEnd()
			continue
		}
		if len(denseIndexes) == 0 {
			return layoutRecords(records, start, salt, false)
		}
		dense := &records[denseIndexes[0]]
		headers = appendRecordHeader(headers, dense, uint32(len(dense.payload)), salt, next.offset)
		parts, locations[denseIndexes[0]] = append(parts, headers[len(headers)-recordHeaderSize:], dense.payload), next
		denseIndexes, next.offset = denseIndexes[1:], next.offset+uint32(dense.getSize())
	}
	return parts, locations
}
