package blockstore

const (
	indexOverflowName = "index-overflow"
	// indexMarginBytes exceeds the segments of one checkpoint and one merge step.
	indexMarginBytes = 128 << 20
)

func (e *engine) listOverflowDirectories() (directories []string) {
	for _, d := range e.disks {
		if d != e.indexDisk {
			directories = append(directories, d.getPath(indexOverflowName))
		}
	}
	return directories
}

// selectOverflowDirectory returns the directory on the disk with the most free space, once the index disk is down to its
// share of the reserve. The index describes the blocks of all disks, so that share does not cover its growth.
func (e *engine) selectOverflowDirectory() (directory string) {
	if len(e.disks) == 1 {
		return ""
	}
	mostBytes := e.config.getUsableSpace(e.indexDisk).AvailBytes
	if mostBytes > e.limits.reserveBytes/uint64(len(e.disks))+indexMarginBytes {
		return ""
	}
	for _, d := range e.disks {
		if freeBytes := e.config.getUsableSpace(d).AvailBytes; d != e.indexDisk && freeBytes > mostBytes && d.getStatus().Failure == "" {
			directory, mostBytes = d.getPath(indexOverflowName), freeBytes
		}
	}
	return directory
}
