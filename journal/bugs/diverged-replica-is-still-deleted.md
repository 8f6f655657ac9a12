# Voters deleted the only replicas of commits that the running catalog lacked

Found by a model testing the core with older disk images. After [an older catalog had started](older-images-and-former-voters-revive-old-catalog.md), the current voters deleted their replicas, and the status was healthy.

**Cause.** Both catalogs have one cluster ID and incarnation, so only their indexes were compared. A node that the running configuration did not name took its replica for obsolete.

**Fix.** The leader reports every member that its log has ever had. A node whose replica is of another member of the same group keeps that replica, does not become ready, and tells the leader, which makes the status unhealthy.
`varve cluster salvage` can then save it. A node also keeps its replica while no leader answers. It still deletes it if the leader runs an earlier release.

A model testing the first version of this fix saw two more deletions: during a restart of the leader, and whenever the leader's index was below the replica's, as after 500 later commits.
That comparison was meant to exclude a deposed leader. The terms of the polled members now do that.

**Cost.** One ID per past voter in the leader's report, and one inspection of the replica when a node ceases to be a voter.

**Test.** `TestVoterKeepsAReplicaThatTheRunningCatalogLacks`, `TestVoterKeepsAReplicaWithAHigherIndexThanTheRunningCatalog`, `TestVoterKeepsAReplicaWhoseConfigurationHasTheHighestIndex`, `TestReplicaIsNotObsoleteWithoutALeader`.
