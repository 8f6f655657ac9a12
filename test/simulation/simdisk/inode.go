package simdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

const pageSize, sectorSize = 4096, 512

// page is immutable, so copies of a disk share it. A nil page reads as zeros.
type page [pageSize]byte

// inode is a file or, if it has versions, a directory.
type inode struct {
	// versions holds the durable entries of a directory, and then the result of each later change.
	versions []map[string]*inode

	pages             []*page
	size, durableSize int64
	// durablePages holds, by index, the durable content of each page that was written since the last sync.
	durablePages map[int]*page
	// readErrors holds, by index, the pages with a bad sector. It is immutable.
	readErrors map[int]syscall.Errno
	// allocatedBytes is the space that the file occupies.
	allocatedBytes int64
}

func newDirectory() *inode { return &inode{versions: []map[string]*inode{{}}} }

func newFile() *inode { return &inode{durablePages: map[int]*page{}} }

func (n *inode) isDirectory() bool { return n.versions != nil }

// getEntries returns nil for a file.
func (n *inode) getEntries() map[string]*inode {
	if !n.isDirectory() {
		return nil
	}
	return n.versions[len(n.versions)-1]
}

// changeEntries atomically sets entries, and removes those whose value is nil.
func (n *inode) changeEntries(changes map[string]*inode) {
	entries := maps.Clone(n.getEntries())
	maps.Copy(entries, changes)
	maps.DeleteFunc(entries, func(_ string, child *inode) bool { return child == nil })
	n.versions = append(n.versions, entries)
}

func (n *inode) readAt(buffer []byte, offset int64) (length int) {
	buffer = buffer[:max(0, min(int64(len(buffer)), n.size-offset))]
	clear(buffer)
	for length < len(buffer) {
		position := int(offset) + length
		if content := n.pages[position/pageSize]; content != nil {
			copy(buffer[length:], content[position%pageSize:])
		}
		length += pageSize - position%pageSize
	}
	return len(buffer)
}

func (n *inode) writeAt(data []byte, offset int64) {
	n.size = max(n.size, offset+int64(len(data)))
	n.remapSectors(offset, len(data))
	n.pages = append(n.pages, make([]*page, countPages(n.size)-len(n.pages))...)
	for position := int(offset); len(data) > 0; {
		index := position / pageSize
		var content page
		if n.pages[index] != nil {
			content = *n.pages[index]
		}
		length := copy(content[position%pageSize:], data)
		if _, isDirty := n.durablePages[index]; !isDirty {
			n.durablePages[index] = n.pages[index]
		}
		n.pages[index] = nil
		if content != (page{}) {
			n.pages[index] = new(content)
		}
		position, data = position+length, data[length:]
	}
}

func countPages(size int64) int { return int((size + pageSize - 1) / pageSize) }

func (n *inode) makeDurable() {
	if n.isDirectory() {
		n.versions = []map[string]*inode{n.getEntries()}
	}
	n.durableSize, n.durablePages = n.size, map[int]*page{}
}

func (n *inode) sumAllocatedBytes() int64 {
	total := n.allocatedBytes
	for _, child := range n.getEntries() {
		total += child.sumAllocatedBytes()
	}
	return total
}

// cloneTree keeps unsynced changes unsynced. clones holds the inodes that are already copied.
func (n *inode) cloneTree(clones map[*inode]*inode) *inode {
	if clones[n] != nil {
		return clones[n]
	}
	clone := *n
	clones[n] = &clone
	clone.pages, clone.durablePages, clone.versions = slices.Clone(n.pages), maps.Clone(n.durablePages), nil
	for _, version := range n.versions {
		entries := map[string]*inode{}
		for name, child := range version {
			entries[name] = child.cloneTree(clones)
		}
		clone.versions = append(clone.versions, entries)
	}
	return &clone
}

// dropUnsynced reverts each unsynced page and size, and a suffix of each directory's changes, with lossProbability.
func (n *inode) dropUnsynced(random *rand.Rand, lossProbability float64) {
	for len(n.versions) > 1 && random.Float64() < lossProbability {
		n.versions = n.versions[:len(n.versions)-1]
	}
	for index, durable := range n.durablePages {
		if random.Float64() < lossProbability {
			n.pages[index] = durable
		}
	}
	if n.size > n.durableSize && random.Float64() < lossProbability {
		n.writeAt(make([]byte, pageSize), n.durableSize) // The rest of the last page must read as zeros.
		n.size, n.pages = n.durableSize, n.pages[:countPages(n.durableSize)]
	}
	n.makeDurable()
	for _, child := range n.getEntries() {
		child.dropUnsynced(random, lossProbability)
	}
}
