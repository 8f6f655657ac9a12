# A killed follower's intact replica counted as corrupt

**Cause.** The inspection takes a log that ends before the database for damage. etcd hands committed entries to its apply loop before it saves them, so a lagging follower can commit its database first.
With two lost voters beside it, the catalog stayed down.

**Fix.** `applyGate` delays each entry until the log has synced it, which makes the assumption true, for the inspection of a running member and for salvage too.

**Rejected.** Treating the database as a Raft snapshot at its applied index was the first plan. That index has no checksum: one flipped bit would make an older replica the most complete, and its snapshot would replace the others' commits.

**Cost.** A lagging follower applies up to 1 ms after its sync, which etcd waited for before the next batch anyway. A replica that an earlier release left in this state still counts as lost.

**Test.** `TestFollowerThatIsKilledDuringALogWriteKeepsItsReplica`.
