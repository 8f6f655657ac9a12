# A cold start waits for a voter without its replica

**Problem.** Two voters on older disk images, a retired and erased voter and two that were down during their replacement
[started an older catalog](bugs/older-images-and-former-voters-revive-old-catalog.md). Their files equal those of a cluster that has lost one disk in a power loss.
That entry assumed that the second case must start unattended, and covered part of the first with a poll of the non-voters and three thresholds.

**Decision.** A member that answers without its replica counts as silent. The status asks whether voters were replaced, and `node remove --destroyed` gives up only that replica.
The one exception is proof. Before a member acknowledges an entry that adds a member, or runs on a snapshot with a new one, it syncs that position to a marker beside its join file.
If the others know that position, the lost replica hides no voter, and the catalog starts by itself. A marker that cannot be updated is deleted; if that fails too, the member stops.
A test with read-only markers on all voters then lost the whole catalog at the next replacement, so the status warns of those, and the leader adds no member if they would cost the quorum.

| Option | Result |
| --- | --- |
| Keep the poll of the non-voters | 148 lines, and wrong whenever the new voters joined after the old ones had stopped. Deleted. |
| Always wait | Right, but every power loss with one replaced disk or one corrupt replica needs an administrator, and so does `dev start` on an emptied directory. |
| Give `dev` clusters the list of all their nodes | Helps no real cluster. |
| Trust a damaged replica whose log is readable | Helps no empty disk, and the marker covers it. |
| Trust the state file | It is written after the acknowledgement, and is on the lost disk. |
| Wait, unless the marker proves that nothing is hidden | Chosen. The marker had been rejected because a reinstall erases it. That matters only if its absence lets the catalog start. |

**Limits.** An older copy of a marker counts as an older disk, and so does one that a rollback to an earlier release has left outdated. Voters of an earlier release do not wait.
An administrator who releases a replaced voter still starts the older catalog; the newer replicas are then kept and reported.

**Cost.** One synced file on each voter for each added member. Ordinary commits only compare the entry's type.

**Evidence.** `models/voter.pml` with `REPLACEMENT` finds the loss without the wait, and with a marker that is trusted whatever its position. It needs only one replaced voter, where the earlier entry assumed three.
`TestFormerVotersAndOlderDisksStartNoOlderCatalog`, `TestColdStartWaitsForTheReleaseOfEachReinstalledVoter`, `TestMemberMarkerIsNeverOutdated`.
