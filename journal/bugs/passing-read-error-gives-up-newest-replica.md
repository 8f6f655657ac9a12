# A passing read error gave up the newest replica

Found by a model testing the fixes. Beside two older disks, a read error of 25 s on the third holder of a commit lost flushed writes under `healthy`.

**Cause.** The first fix for [one bad sector](one-bad-sector-on-a-voter-blocks-cold-start.md) took any readable quorum for a complete one, and so made the third loss itself.

**Fix.** The voter finds the end of its log after the last bad sector, and gives the replica up only if another log is as complete. Otherwise it keeps retrying, and the status prints a `release_command` that gives up only that replica.

**Cost.** An uncommitted last entry, or a bad sector at or after the end of the log, makes the cold start wait for an administrator.

**Test.** `TestColdStartWaitsForTheReleaseOfAnUnreadableReplicaWithTheNewestLog`, `TestLogEndIsKnownOnlyAfterTheLastBadSector`.
