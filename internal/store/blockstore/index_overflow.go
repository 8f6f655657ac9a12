package blockstore

const (
	indexOverflowName = "index-overflow"
	movedSegmentName  = "SEGMENT.tmp"
	// indexMarginBytes exceeds the segments of one checkpoint and one merge step.
	indexMarginBytes = 128 << 20
)

func (x *blockIndex) listOverflowDirectories() (directories []string) {
	for _, d := range x.disks.readable {
		if d != x.disk {
			directories = append(directories, d.getPath(indexOverflowName))
		}
	}
	return directories
}

// selectOverflowDirectory returns the directory on the disk with the most free space, once the index disk is down to its
// share of the reserve. The index describes the blocks of all disks, so that share does not cover its growth.
func (x *blockIndex) selectOverflowDirectory() (directory string) {
	if len(x.disks.readable) == 1 {
		return ""
	}
	mostBytes := x.config.getUsableSpace(x.disk).AvailBytes
	if mostBytes > x.space.limits.reserveBytes/uint64(len(x.disks.readable))+indexMarginBytes {
		return ""
	}
	for _, d := range x.disks.readable {
		if freeBytes := x.config.getUsableSpace(d).AvailBytes; d != x.disk && freeBytes > mostBytes && d.getStatus().Failure == "" {
			directory, mostBytes = d.getPath(indexOverflowName), freeBytes
		}
	}
	return directory
}
