package blockstore

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// maxResumeFreeBytes is the free space of a disk up to which a recovery resumes a spare pack.
const maxResumeFreeBytes = 16 * sparePackBytes

// resumeSparePacks makes the newest pack of each full disk active again, if it is a partly used
// spare pack. Each restart would otherwise use up another. It follows a complete replay without loss.
func (r *recovery) resumeSparePacks() {
	if r.checkpoints.recoveredWithLoss || len(r.packs.truncatedSizes) > 0 {
		return
	}
	packs := r.packs.listPacks()
	for index, d := range r.disks.readable {
		for _, p := range slices.Backward(packs) {
			if p.disk != d {
				continue
			}
			if p.isPartlyUsedSpare() && d.getUsage().AvailBytes < maxResumeFreeBytes {
				r.appenders.appenders[index].resumePack(p)
			}
			break
		}
	}
}

func (p *pack) isPartlyUsedSpare() bool {
	var status unix.Stat_t
	return p.size.Load() < sparePackBytes && p.file.Fd() != vfs.InvalidFd &&
		unix.Fstat(int(p.file.Fd()), &status) == nil && status.Blocks*unix.S_BLKSIZE >= sparePackBytes
}

// resumePack leaves p sealed if it is not writable.
func (a *appender) resumePack(p *pack) {
	file, err := p.disk.fs.OpenReadWrite(p.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	_ = p.closeFile() // That file is read-only.
	fileio.DisableReadahead(file)
	p.file, p.reader = file, fileio.NewAsyncReader(p.disk.fs, p.getPath(), file)
	p.allocatedBytes.Store(sparePackBytes)
	a.active, a.writer = p, newPackWriter(a.set, p)
	a.writer.version = denseFormatVersion // The header may have either version.
	a.newestPackID.Store(uint32(p.id))
}
