# A flipped bit in a branch page ended a voter at every start

Found by a model testing disk faults. The node panicked in its inspection, and the cold start waited for it.

**Cause.** bbolt checks pages on a goroutine that has no recovery.

**Fix.** `verifyPages` reads the file with bounds checks before any cursor does, and replaces that check.

**Cost.** None known.

**Test.** `TestFlippedPageBitsAreDetectedOrHarmless`.
