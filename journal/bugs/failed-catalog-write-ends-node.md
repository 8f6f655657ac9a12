# A failed write of the catalog ended the node

Found by a model testing known suspicions. One failed sync of the Raft log ended the process, with its attached volumes.

**Cause.** etcd logs such errors as fatal on its own goroutines, often with locks held.

**Fix.** The member crashes alone. The hook of the logger ends the calling goroutine. The supervisor stops Raft and its transport, closes the log and the database file without a commit, and starts the member again like any other. After a failed append, `logStorage` first halts the member and then lets the Raft loop go on, because only then can etcd stop and free its memory.

A child process was rejected: the heartbeat monitor, fencing and verification all call into the member.

A node with a broken disk now stays up, so the leader [replaces a voter that saves no entries](hung-voter-is-never-replaced.md).

**Cost.** A failure that leaves a lock held leaks the goroutines, the index and the mapping of that member, so the restart delay doubles up to an hour. A bad sector under an uncached page of the mapped database was a [separate bug](bad-sector-under-catalog-database-ends-node.md).

**Test.** `TestLeaderRecoversFromAFailedWriteWithoutRestart`, `TestNoCommitSucceedsWhileMostLogsFail`.
