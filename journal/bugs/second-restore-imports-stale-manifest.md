# A second restore imported an older state

Found by a model testing the fixes of moves. Both ends of a hydration were restored, and then the destination again. The volume attached there without the writes between the source's backup and the cut-over.

**Cause.** A source that has reopened a move describes the volume as of its backup. The destination preferred its nodes' manifest only if the move had another ID, and by then they had recorded the replacement under its own.

**Fix.** It also prefers that manifest whenever the source has rebuilt its record of the move.

**Test:** `TestRepeatedRestoreIgnoresTheManifestOfARestoredSource`.
