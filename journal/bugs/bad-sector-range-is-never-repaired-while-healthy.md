# Bad sector range is never repaired while healthy

Found by a model testing disk faults. 512 KiB of bad sectors ended every scrub of a node, with exit status 0 and a healthy status.

**Cause.** More than 64 bad sectors in a chunk stopped the engine, whose recovery did not read them and recorded no loss.

**Fix.** The scanner skips any number of sectors while the label is readable, so the copies are listed and replaced. Listed copies no longer count in lookups and offers. After the list overflows, the node is unverified until a scrub completes. A scrub that fails on a running node is a problem. No test covers the overflow.

**Cost.** A scrub reads every bad sector.

**Test.** `TestScrubListsTheCopiesInALongRangeOfBadSectors`, `TestUnreadableCopyCountsInNoLookupOrOffer`, `TestFailedScrubOfARunningNodeIsAProblem`.
