# One bad sector blocked a cold start

Found by a model testing disk faults. After a power loss, four intact voters waited without limit for one whose log gave `EIO`.

**Cause.** An I/O error says nothing about the content, so the voter retried and never reported a log.

**Fix.** After 10 s of media errors, or of failures of etcd to load the files, a replica counts as lost, but only while the intact ones are a quorum, and [one of them is as complete](passing-read-error-gives-up-newest-replica.md). The files are kept as `replica.faulty`. Four state files that can be rebuilt are ignored after 5 s of media errors, and one readable copy of the directory identity suffices.

**Cost.** Such a cold start takes 10 s longer. If the faulty replica may have the newest log, it takes the printed `release_command`.

**Test.** `TestColdStartGivesUpAnUnreadableReplicaOnlyBesideAnIntactQuorum`, `TestVoterStartsWithUnreadableStateFiles`.
