package hashindex

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sort"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

// docs/formats/blockstore.md specifies this layout.
const (
	pageSize       = 4096
	pageHeaderSize = 8
	entrySize      = 54
	entriesPerPage = (pageSize - pageHeaderSize) / entrySize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Entry describes the stored copy of a block.
type Entry struct {
	Hash         block.Hash
	Stamp        id.Generation
	Pack, Offset uint32
	// StoredSize and ContentSize are below 1<<24. A StoredSize of zero means that the block is absent.
	StoredSize, ContentSize uint32
}

// Exists is false for a tombstone, and for the result of a lookup that found nothing.
func (e *Entry) Exists() bool { return e.StoredSize != 0 }

func getPrefix(hash *block.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// page holds entries in hash order. It is the unit of reads and of checksums.
type page [pageSize]byte

func (p *page) getCount() int { return int(binary.LittleEndian.Uint32(p[4:])) }

func (p *page) getSlot(index int) *[entrySize]byte {
	return (*[entrySize]byte)(p[pageHeaderSize+index*entrySize:])
}

func (p *page) getHash(index int) *block.Hash { return (*block.Hash)(p.getSlot(index)[:]) }

func (p *page) appendEntry(entry *Entry) {
	count := p.getCount()
	slot := p.getSlot(count)
	*p.getHash(count) = entry.Hash
	binary.LittleEndian.PutUint64(slot[32:], uint64(entry.Stamp))
	binary.LittleEndian.PutUint32(slot[40:], entry.Pack)
	binary.LittleEndian.PutUint32(slot[44:], entry.Offset)
	binary.LittleEndian.PutUint32(slot[48:], entry.StoredSize|entry.ContentSize<<24)
	binary.LittleEndian.PutUint16(slot[52:], uint16(entry.ContentSize>>8))
	binary.LittleEndian.PutUint32(p[4:], uint32(count+1))
}

func (p *page) decodeEntry(index int, entry *Entry) {
	slot := p.getSlot(index)
	entry.Hash = block.Hash(slot[:])
	entry.Stamp = id.Generation(binary.LittleEndian.Uint64(slot[32:]))
	entry.Pack = binary.LittleEndian.Uint32(slot[40:])
	entry.Offset = binary.LittleEndian.Uint32(slot[44:])
	entry.StoredSize = binary.LittleEndian.Uint32(slot[48:]) & (1<<24 - 1)
	entry.ContentSize = binary.LittleEndian.Uint32(slot[50:]) >> 8
}

// searchHash returns the index of the first entry whose hash is not less than hash.
func (p *page) searchHash(hash *block.Hash) (index int, found bool) {
	return sort.Find(p.getCount(), func(i int) int { return bytes.Compare(hash[:], p.getHash(i)[:]) })
}

// computeChecksum starts from seed, which binds the page to its segment and position.
func (p *page) computeChecksum(seed uint32) uint32 { return crc32.Update(seed, castagnoli, p[4:]) }

func (p *page) writeChecksum(seed uint32) {
	binary.LittleEndian.PutUint32(p[:], p.computeChecksum(seed))
}

func (p *page) isIntact(seed uint32) bool {
	count := p.getCount()
	return count > 0 && count <= entriesPerPage && binary.LittleEndian.Uint32(p[:]) == p.computeChecksum(seed)
}
