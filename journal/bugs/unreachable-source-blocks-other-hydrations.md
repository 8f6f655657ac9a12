# An unreachable source kept other moves from ending

Found by a model testing the operator's tools. After a crash of all destination nodes while one source was down, a move of 1 MiB from another cluster stayed at 99%.

**Cause.** [An earlier fix](postponed-walk-releases-source-of-lost-blocks.md) made every hydration wait for the pool's postponed walk, which needs all sources.

**Fix.** While it waits, a hydration walks its own roots again and pulls what is missing. That ends the wait if fewer than three losses were unresolved, and none was recorded meanwhile. Exempting the moves that started after the crash was rejected: the earlier ones would still wait.

**Cost:** a second check of the presence of its blocks, if the wait exceeds 5 s.

**Limit.** When three of seven destination disks were erased during a hydration, the volume did not attach afterwards in 1 of 21 runs, and the status reported a lost block. That was its root page, which the destination writes at the import, so no source has it. About one page in 35 has all copies on three given disks of seven.

**Test:** `TestHydrationChecksItsOwnBlocksWhileThePoolWaitsForAnotherSource`.
