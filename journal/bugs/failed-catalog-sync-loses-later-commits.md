# A failed sync left a gap in the voters' logs

Found by a model testing disk faults. After one failed write and a restart without a reboot, a later power loss dropped all commits since.

**Cause.** Linux marks a page clean after its writeback fails. The voters read the log from the page cache and appended after pages that the disk lacked.

**Fix.** Before a cold start, `rewriteReplica` writes every file of the replica in place and syncs it. Unlike a copy, that needs no free space.

Evicting the files from the cache was tried first. The sector of the failed write was unreadable on all five voters, so the eviction dropped the only readable copy and the catalog did not start.

**Cost.** A cold start writes each replica once.

**Test.** `TestColdStartWritesCachedFilesAgain` shows the rewrite. It injects no disk fault.
