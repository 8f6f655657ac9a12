package blockstore

import (
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// XFS and ext4 add the new directory entry of a rename before they remove the old one, which fails on a full disk
// if the directory must grow. A placeholder is an empty file that reserves such an entry.
const (
	// placeholderNameFormat gives names of the same length as packNameFormat.
	placeholderNameFormat = "PLACEHOLDER-%010d"
	placeholderCount      = 4
)

func (d *disk) getPlaceholderPath(index int) string {
	return d.getPath(fmt.Sprintf(placeholderNameFormat, index))
}

func (d *disk) createPlaceholders() error {
	for index := range placeholderCount {
		file, err := d.fs.OpenReadWrite(d.getPlaceholderPath(index), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// renameSparePack makes the spare pack name the file of the new pack p. Each repetition has
// another salt, because in a large directory the name selects the block that needs room.
func (p *pack) renameSparePack(name string) error {
	for index := 0; ; index++ {
		err := p.disk.fs.Rename(p.disk.getPath(name), p.getPath())
		if !isOutOfSpace(err) || index == placeholderCount {
			return err
		}
		_ = p.disk.fs.Remove(p.disk.getPlaceholderPath(index)) // An earlier call may have removed it.
		p.salt = rand.Uint32()
	}
}
