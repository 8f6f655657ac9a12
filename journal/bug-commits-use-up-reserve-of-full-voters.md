# Commits use up the reserve of voters on full disks

Found by a model that followed a lead about [restarts on full disks](bug-restarts-on-a-full-disk-keep-node-from-starting.md). **Open.**

**Symptom.** Another program took every free byte of all voters. After 2,056 changes of 32 labels, with 15 restarts in between, the catalog stopped. The status named the cause, and the cluster was healthy 7 s after space was freed.

**Cause.** A member writes only to allocated space: the rest of its log segment, one spare of 8 MiB, and at least 4 MiB after its database. It stops before that ends.

**Examined, and not built.** An old segment could become the spare. etcd releases one only after a Raft snapshot, which would have to be forced. It also frees the allocation beyond a segment's end when it
closes the segment, and the entry that crosses the next end needs that space. The database, which ended this run, would still grow. A larger reserve only postpones the stop.

**Test.** `TestKnownIssueCommitsUseUpTheReserveOfVotersOnFullDisks`.
