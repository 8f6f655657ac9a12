# Drain during passing disk error loses blocks

Found by a model testing disk faults. Three nodes were drained during read errors on their extra disks, and left with the only copies of some blocks.

**Cause.** `Scan` omits an excluded disk, so the handoff found the partition empty.

**Fix.** A former holder releases itself only after its loss is resolved and, while it has skipped data or a missing disk, only if no block is reported lost. A readmission counts as a loss, so that handoffs repeat. Failing `Scan` was rejected: it blocks repair into the node, and expires.

**Cost.** The drain of a node with a dead disk waits for as long as blocks are reported lost.

**Test.** `TestDrainWaitsForAnUnreadableDiskWithTheLastCopies`, `TestDrainOfANodeWithAMissingDiskWaitsWhileBlocksAreLost`, `TestReadmissionOfADiskCountsAsALoss`.
