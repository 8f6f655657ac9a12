package simdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

// findInode requires d.mutex.
func (d *Disk) findInode(name string) (*inode, error) {
	found := d.root
	for _, element := range splitPath(name) {
		found = found.getEntries()[element]
		if found == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
		}
	}
	return found, nil
}

// setEntry links name to target, or removes it if target is nil. It requires d.mutex.
func (d *Disk) setEntry(name string, target *inode) error {
	parent, err := d.findInode(path.Dir(name))
	if err == nil {
		parent.changeEntries(map[string]*inode{path.Base(name): target})
	}
	return err
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	created := newFile()
	if err := d.setEntry(name, created); err != nil {
		return nil, err
	}
	return &file{disk: d, inode: created, path: name}, nil
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if err := d.interceptOperation(OperationOpen, name); err != nil {
		return nil, err
	}
	return d.openFile(name)
}

func (d *Disk) openFile(name string) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	return &file{disk: d, inode: found, path: name}, nil
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := d.Open(name); !errors.Is(err, fs.ErrNotExist) {
		return opened, err
	}
	return d.Create(name, category)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	entries, err := d.List(name)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	return d.RemoveAll(name)
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_ = d.setEntry(name, nil) // A missing parent is not an error.
	return nil
}

// Rename implements vfs.FS within one directory.
func (d *Disk) Rename(oldName, newName string) error {
	if path.Dir(oldName) != path.Dir(newName) {
		return errors.ErrUnsupported
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	renamed, err := d.findInode(oldName)
	if err != nil {
		return err
	}
	parent, _ := d.findInode(path.Dir(oldName))
	parent.changeEntries(map[string]*inode{path.Base(oldName): nil, path.Base(newName): renamed})
	return nil
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	parent := d.root
	for _, element := range splitPath(name) {
		if parent.getEntries()[element] == nil {
			parent.changeEntries(map[string]*inode{element: newDirectory()})
		}
		parent = parent.getEntries()[element]
	}
	return nil
}

// List implements vfs.FS.
func (d *Disk) List(name string) ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	return slices.Collect(maps.Keys(found.getEntries())), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.openFile(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	usedBytes := d.capacityBytes
	if !d.isFull {
		usedBytes = min(usedBytes, d.root.sumAllocatedBytes())
	}
	return vfs.DiskUsage{TotalBytes: uint64(d.capacityBytes), UsedBytes: uint64(usedBytes), AvailBytes: uint64(d.capacityBytes - usedBytes)}, nil
}

// Link is not supported.
func (*Disk) Link(string, string) error { return errors.ErrUnsupported }

// ReuseForWrite is not supported.
func (*Disk) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

// Lock always succeeds, because only one process uses a Disk.
func (*Disk) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
