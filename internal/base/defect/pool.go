package defect

// Defects of the block pool and of its repair.
const (
	AcceptStaleTable      Name = "accept-stale-table"
	SearchOneRound        Name = "search-one-round"
	SkipPutHedge          Name = "skip-put-hedge"
	HandOffToOneOwner     Name = "hand-off-to-one-owner"
	DropDespiteNewerStamp Name = "drop-despite-newer-stamp"
)
