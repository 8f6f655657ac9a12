# Former voters and two older disks start an older catalog

Found by a model testing the core with older disk images. **Open**, with one consequence fixed.

**Symptom.** Three of five voters were replaced: two while they were down, and the third was drained and erased. After a power loss, the two other voters booted on disk images from before that,
together with the three former voters, and 11 s before the three new ones. They started the older catalog, and a volume read older content. The new voters then deleted their replicas, and the status was healthy.
In another run the new voters' configuration had the higher index, and the catalog stayed down.

**Cause.** A cold start waits for the members of the newest configuration that it hears of. None of those five knew a later one.

**Not preventable.** The five have exactly the files that they would have after a power loss at the time of the images, with one disk lost. They must start in that case.
Waiting for all known nodes was rejected: the new voters may have joined after the images, and every dead non-voter would block a cold start.

**Fix of the deletion.** The leader reports every member that its log has ever had. A node whose replica is of another member of the same group keeps that replica, does not become ready, and tells the leader, which makes the status unhealthy.
`varve cluster salvage` can then save it. A node also keeps its replica while no leader answers. It still deletes it if the leader runs an earlier release.

A model testing the first version of this fix saw two more deletions: during a restart of the leader, and whenever the leader's index was below the replica's, as after 500 later commits.
That comparison was meant to exclude a deposed leader. The terms of the polled members now do that.

**Cost.** One ID per past voter in the leader's report, and one inspection of the replica when a node ceases to be a voter.

**Test.** `TestVoterKeepsAReplicaThatTheRunningCatalogLacks`, `TestVoterKeepsAReplicaWithAHigherIndexThanTheRunningCatalog`, `TestReplicaIsNotObsoleteWithoutALeader`, `TestKnownIssueFormerVotersAndOlderDisksStartAnOlderCatalog`.
