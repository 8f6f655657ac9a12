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

// Defects of the garbage collector.
const (
	SkipFloorRaise           Name = "skip-floor-raise"
	SkipFloorCheck           Name = "skip-floor-check"
	SkipPinCheck             Name = "skip-pin-check"
	ReadRootsBeforeFloor     Name = "read-roots-before-floor"
	IgnorePins               Name = "ignore-pins"
	IgnoreGCHolds            Name = "ignore-gc-holds"
	ReopenWithoutGCHold      Name = "reopen-without-hold"
	IgnoreUnreadablePage     Name = "ignore-unreadable-page"
	SweepCurrentGeneration   Name = "sweep-current-generation"
	SweepWithIncompleteMarks Name = "sweep-with-incomplete-marks"
	SweepAfterRestart        Name = "sweep-after-restart"
	SweepNewPartitions       Name = "sweep-new-partitions"
)
