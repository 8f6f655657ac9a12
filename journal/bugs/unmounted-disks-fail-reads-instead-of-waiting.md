# Reads fail while three nodes run without their extra disks (open)

Found by a model testing missing disks. Three of five nodes restarted before their extra disks were mounted. A writer on another node got EIO for some reads, which wait if those nodes stay down. After a restart with the disks, all bytes were right.

**Cause.** `engine.checkAbsence` delays "not found" only for disks that the block store has opened. For a disk that is missing at the start, `searchBlocks` returns `ErrNotFound` with `ErrUnreadableDisk` at once.

**Why it is open.** A retry in `searchBlocks` would also block the callers that act on that error, such as the merge of a catalog restore and the gateway of a move. With dead disks it would wait until an operator restarts the nodes, and hide the error that says so. A fix needs a bounded wait for the reads of clients alone, and was not attempted.

**Test:** `TestKnownIssueGetDoesNotWaitForDisksThatWereMissingAtTheStart` expects its failure.
