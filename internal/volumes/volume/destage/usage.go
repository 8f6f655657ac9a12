package destage

import (
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// misjudgedWriteDivisor is a generous bound on the fraction of writes that the index wrongly takes for overwrites, or the reverse.
const misjudgedWriteDivisor = 8

// adjustUsage adds a published change to usage, unless that is nil.
func adjustUsage(usage *catalog.VolumeUsage, change timeindex.BlockChange) {
	if usage == nil {
		return
	}
	usage.LiveBlocks += int64(change.WriteCount - change.OverwriteCount)
	usage.RetainedBlocks += int64(change.WriteCount)
	usage.DriftBlocks += int64((change.WriteCount+misjudgedWriteDivisor-1)/misjudgedWriteDivisor + min(change.ZeroedCount, uint64(usage.LiveBlocks)))
	if change.IsIncomplete {
		usage.Invalidate()
	}
}
