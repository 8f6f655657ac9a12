package blockstore

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// readLabel bypasses the page cache, so it also probes the disk. It replaces a label that gives an I/O error and
// reads it again, because one bad sector is no failure of the disk. Before its first read, such a label counts as corrupt.
func (d *disk) readLabel() (fileHeader, error) {
	header, err := d.readHeaderFile(labelName)
	if fileio.IsMediaError(err) {
		header, err = d.readHeaderFile(labelName)
	}
	if fileio.IsMediaError(err) && d.replaceLabel(nil) == nil {
		if header, err = d.readHeaderFile(labelName); err == nil { // The label's sector is unlikely to be the only bad one.
			d.corruptCount.Add(1)
			d.requestScrub()
		}
	}
	if err == nil {
		d.knownLabel.CompareAndSwap(nil, &header)
	}
	return header, err
}

// probeDisk tells a bad sector of p from a failed disk. A missing label proves no failure while p still has
// its name, and recovery writes the label only after it has read the packs.
func (p *pack) probeDisk() error {
	_, err := p.disk.readLabel()
	if _, statErr := p.disk.fs.Stat(p.getPath()); errors.Is(err, fs.ErrNotExist) && statErr == nil {
		if err = p.disk.writeProbe(); err == nil {
			_, err = p.disk.readHeaderFile(probeName)
		}
	}
	return err
}

func (d *disk) writeLabel(header fileHeader) error { return d.replaceLabel(&header) }

// replaceLabel writes header or, if that is nil, the last known one.
func (d *disk) replaceLabel(header *fileHeader) error {
	d.labelLock <- struct{}{}
	defer func() { <-d.labelLock }()
	header = cmp.Or(header, d.knownLabel.Load(), &fileHeader{})
	err := d.writeHeaderFile(labelName, *header)
	if err == nil {
		d.knownLabel.Store(header)
	}
	return err
}
