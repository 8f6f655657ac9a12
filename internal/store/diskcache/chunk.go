package diskcache

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// docs/formats/node.md specifies this layout.
const (
	pageSize         = fileio.Alignment
	maxChunkBytes    = scheduling.QuantumBytes
	chunkMagic       = "VARVEDC1"
	chunkPrefixSize  = 16
	chunkEntrySize   = 9
	lengthPrefixSize = 4
	maxSizeCode      = (lengthPrefixSize + block.MaxPageSize + pageSize - 1) / pageSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sizeCode is zero for content of exactly one page. Otherwise it counts the pages that hold a length and the content.
type sizeCode uint8

func computeSizeCode(contentLength int) sizeCode {
	if contentLength == pageSize {
		return 0
	}
	return sizeCode((lengthPrefixSize + contentLength + pageSize - 1) / pageSize)
}

func (s sizeCode) countPages() int { return max(int(s), 1) }

// extractContent returns nil if pages is empty or has an invalid length.
func (s sizeCode) extractContent(pages []byte) []byte {
	if len(pages) == 0 {
		return nil
	}
	if s == 0 {
		return pages
	}
	length, content := binary.LittleEndian.Uint32(pages), pages[lengthPrefixSize:]
	if uint64(length) > uint64(len(content)) {
		return nil
	}
	return content[:length]
}

type chunkEntry struct {
	key  key
	size sizeCode
}

// chunk is one write: a header page, and then the pages of each entry.
type chunk struct {
	buffer  fileio.DirectBuffer
	entries []chunkEntry
	length  int
}

func newChunk() *chunk {
	return &chunk{buffer: fileio.GetDirectBuffer(maxChunkBytes), length: pageSize}
}

func (c *chunk) hasRoom(content []byte) bool {
	return c.length+computeSizeCode(len(content)).countPages()*pageSize <= maxChunkBytes
}

// appendBlock requires hasRoom.
func (c *chunk) appendBlock(k key, content []byte) {
	size := computeSizeCode(len(content))
	pages := c.buffer.Bytes[c.length:][:size.countPages()*pageSize]
	c.entries, c.length = append(c.entries, chunkEntry{k, size}), c.length+len(pages)
	if size != 0 {
		binary.LittleEndian.PutUint32(pages, uint32(len(content)))
		pages = pages[lengthPrefixSize:]
	}
	clear(pages[copy(pages, content):]) // The buffer may hold data that was purged.
}

// encode returns the bytes to write.
func (c *chunk) encode() []byte {
	header := c.buffer.Bytes[:pageSize]
	clear(header)
	fields := binary.LittleEndian.AppendUint32(append(header[:4], chunkMagic...), uint32(len(c.entries)))
	for _, entry := range c.entries {
		fields = append(binary.LittleEndian.AppendUint64(fields, uint64(entry.key)), byte(entry.size))
	}
	binary.LittleEndian.PutUint32(header, crc32.Checksum(header[4:], castagnoli))
	return c.buffer.Bytes[:c.length]
}

// parseChunkHeader returns the entries and the length of a chunk, or a length of zero unless header is intact.
func parseChunkHeader(header []byte) (entries []chunkEntry, length int) {
	if len(header) != pageSize || string(header[4:12]) != chunkMagic || binary.LittleEndian.Uint32(header) != crc32.Checksum(header[4:], castagnoli) {
		return nil, 0
	}
	length = pageSize
	for index := range binary.LittleEndian.Uint32(header[12:]) {
		field := header[chunkPrefixSize+index*chunkEntrySize:]
		entry := chunkEntry{key(binary.LittleEndian.Uint64(field)), sizeCode(field[8])}
		entries, length = append(entries, entry), length+entry.size.countPages()*pageSize
		if entry.size > maxSizeCode || length > maxChunkBytes {
			return nil, 0
		}
	}
	return entries, length
}
