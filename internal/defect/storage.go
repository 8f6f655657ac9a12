package defect

// Defects of the block store.
const (
	SkipPackSync               Name = "skip-pack-sync"
	SkipStampRaise             Name = "skip-stamp-raise"
	SkipStampRecheck           Name = "skip-stamp-recheck"
	TrustStoredCopy            Name = "trust-stored-copy"
	RebuildLowersStamps        Name = "rebuild-lowers-stamps"
	SkipRelocatedRead          Name = "skip-relocated-read"
	RemovePackBeforeCheckpoint Name = "remove-pack-before-checkpoint"
)
