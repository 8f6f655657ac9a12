package simdisk

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
)

// Operation is a kind of access that a fault can delay or fail.
type Operation uint8

// The operations that an Interceptor sees.
const (
	OperationOpen Operation = iota
	OperationRead
	OperationWrite
	OperationSync
)

// Interceptor runs before each operation on the file at path. It may block, and its error fails the operation.
type Interceptor func(operation Operation, path string) error

// SetInterceptor replaces the interceptor, which Clone does not copy.
func (d *Disk) SetInterceptor(intercept Interceptor) { d.interceptor.Store(&intercept) }

func (d *Disk) interceptOperation(operation Operation, name string) error {
	intercept := d.interceptor.Load()
	if intercept == nil {
		return nil
	}
	if err := (*intercept)(operation, name); err != nil {
		return &fs.PathError{Op: "access", Path: name, Err: err}
	}
	return nil
}

// Damage is a way in which a file loses content without a write.
type Damage string

// The kinds of damage.
const (
	// FlipBits inverts single bits in pages with data.
	FlipBits Damage = "flip-bits"
	// ZeroPages clears pages with data.
	ZeroPages Damage = "zero-pages"
	// ZeroEnd clears everything after a position, which is often in one of the last pages with data.
	ZeroEnd Damage = "zero-end"
	// Truncate removes everything after such a position.
	Truncate Damage = "truncate"
	// Delete removes the name of a file. An open file remains usable.
	Delete Damage = "delete"
	// BadSectors makes the reads of pages with data fail until those are written in full.
	BadSectors Damage = "bad-sectors"
)

// Damages lists all kinds.
var Damages = []Damage{FlipBits, ZeroPages, ZeroEnd, Truncate, Delete, BadSectors}

// ListFiles returns the sorted paths of the regular files below directory.
func (d *Disk) ListFiles(directory string) (paths []string) {
	names, _ := d.List(directory) // A missing directory has no files.
	for _, name := range slices.Sorted(slices.Values(names)) {
		name = path.Join(directory, name)
		if info, err := d.Stat(name); err == nil && info.IsDir() {
			paths = append(paths, d.ListFiles(name)...)
		} else if err == nil {
			paths = append(paths, name)
		}
	}
	return paths
}

// DamageFile durably damages up to pageCount pages, the end or the name of a file, if that exists.
func (d *Disk) DamageFile(name string, kind Damage, pageCount int, random *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := d.findInode(name)
	if err != nil {
		return
	}
	if kind == Delete {
		parent, _ := d.findInode(path.Dir(name))
		parent.changeEntries(map[string]*inode{path.Base(name): nil})
		parent.makeDurable()
		return
	}
	var written []int
	for index, content := range file.pages {
		if content != nil {
			written = append(written, index)
		}
	}
	if len(written) == 0 {
		return
	}
	if kind == ZeroEnd || kind == Truncate {
		candidates := written[len(written)-min(len(written), 1<<random.IntN(12)):]
		file.damageEnd(min(file.size, int64(candidates[random.IntN(len(candidates))]*pageSize+random.IntN(pageSize/sectorSize)*sectorSize)), kind)
		return
	}
	// Most records are near the start of a preallocated file.
	written = written[:min(len(written), 1<<random.IntN(16))]
	for _, position := range random.Perm(len(written))[:min(pageCount, len(written))] {
		file.damagePage(written[position], kind, random)
	}
}

func (n *inode) damagePage(index int, kind Damage, random *rand.Rand) {
	switch kind {
	case ZeroPages:
		n.pages[index] = nil
	case BadSectors:
		n.readErrors = maps.Collect(maps.All(n.readErrors)) // Clones share the map.
		n.readErrors[index] = []syscall.Errno{syscall.EIO, syscall.ENODATA}[random.IntN(2)]
	default:
		damaged := *n.pages[index]
		damaged[random.IntN(pageSize)] ^= 1 << random.IntN(8)
		n.pages[index] = &damaged
	}
}

func (n *inode) damageEnd(offset int64, kind Damage) {
	n.writeAt(make([]byte, n.size-offset), offset)
	if kind == Truncate {
		n.size, n.pages = offset, n.pages[:countPages(offset)]
	}
	n.makeDurable()
}

// findReadError returns the error of a bad sector in a range of the file, or zero.
func (n *inode) findReadError(offset int64, length int) syscall.Errno {
	for index, errno := range n.readErrors {
		if start := int64(index) * pageSize; start < min(n.size, offset+int64(length)) && offset < start+pageSize {
			return errno
		}
	}
	return 0
}

// remapSectors ends the read errors of the pages that a write covers, as a disk does.
func (n *inode) remapSectors(offset int64, length int) {
	if len(n.readErrors) == 0 {
		return
	}
	n.readErrors = maps.Clone(n.readErrors)
	maps.DeleteFunc(n.readErrors, func(index int, _ syscall.Errno) bool {
		start := int64(index) * pageSize
		return offset <= start && min(n.size, start+pageSize) <= offset+int64(length)
	})
}

// HasBadEnds reports whether the file exists, and neither its first nor its last page can be read.
func (d *Disk) HasBadEnds(name string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := d.findInode(name)
	return err == nil && (file.size == 0 || file.findReadError(0, 1) != 0 && file.findReadError(file.size-1, 1) != 0)
}
