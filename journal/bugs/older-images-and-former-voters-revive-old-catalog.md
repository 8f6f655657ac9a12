# Former voters and two older disks started an older catalog

Reversed by [A cold start waits for a voter without its replica](../cold-start-release.md).

Found by a model testing the core with older disk images. Fixed as found; **open** if the starting nodes do not know the new voters.

**Symptom.** Three of five voters were replaced: two while they were down, and the third was drained and erased. After a power loss, the two other voters booted on disk images from before that,
together with the three former voters, and 11 s before the three new ones. They started the older catalog, and a volume read older content. The new voters then [deleted their replicas](diverged-replica-is-still-deleted.md), and the status was healthy.
In another run the new voters' configuration had the higher index, and the catalog stayed down.

**Cause.** A cold start waits for the members of the newest configuration that it hears of. None of those five knew a later one, and they asked no other node.

**Fix.** Three members commit a change of the configuration, so it is hidden only if all three have forgotten it. With at most two older disks, one of them has lost its replica. At least three nodes outside the older configuration are then voters.
A cold start with a lost replica therefore polls every known non-voter first, and adopts the newest configuration. It waits while three or more that were last seen up are silent, unless more have answered with their state.

The list of nodes is that of a running voter, or of one with the most complete log. An older disk may list nodes that were removed since, and would wait for them for good.

| Rejected | Reason |
| --- | --- |
| Doing nothing, because the five have the same files as after a plain power loss with one lost disk | That was the first conclusion, and wrong: with three machines missing they need not start. |
| Waiting for all but two non-voters | In a large cluster, a dark rack would block the catalog until each of its nodes was declared destroyed. |
| Counting nodes that were already down | Three that failed long ago would block a start that needs no operator. |
| Waiting without a lost replica | It covers only three or more older disks, and every start of the voters alone would block. |
| A refusal by former voters that know of their removal | They already report the later configuration. Here two were down and one was erased. |
| A refusal by nodes or log members that have seen a later revision | Such a node has the later configuration too, which the poll now finds before anything starts. The revisions of the two catalogs overlap after a few commits. |

**Open.** The older catalog still starts if no node that answers knows the later configuration, and one of these holds:

- The former voters saw fewer than three of the silent nodes up, as when the new voters joined after they had stopped. The five then have the files, and get the replies, of a cluster that has lost one disk in a power loss and is otherwise complete. That must start, so no rule can tell the two apart.
- Most of the known non-voters were down from before the replacement until the power loss, and return with the five.
- No replica is lost, because the third former voter boots on an older image too, or a voter that should poll runs an earlier release. No node is asked then.

**Why the first case has no fix.** Take five voters, A to E, and no other node. D and E stop, and the disks of A and B are imaged while they run. Two histories follow:

1. The power fails at that instant, and C loses its disk.
2. Three nodes join and replace C, D and E, and a write is acknowledged. C is erased, the power fails, and A and B boot on their images. The three new nodes stay down.

In both, A to E start with the same bytes and hear only from each other. In the first, one disk is lost and every machine has returned, so the catalog must start by itself. Any rule that starts it does so in the second too.
A fix would have to make the histories differ, or give up one of them:

| Option | Why it fails |
| --- | --- |
| Record the configuration beside the start marker, on another disk | An image of the machine reverts that too, and a reinstall erases it. It would cover only images of data disks. |
| Detect older disks from the later processes that D and E have seen | It needs images from before D and E stopped, as in the test, and misses the history above. |
| Compare the age of the files with the clock | The outage in the first history can be as long. |
| End the drain of C only after D or E has learned of the change | If both are gone for good, no voter could ever be retired. C can also fail and be replaced without a drain. |
| Let clients refuse an older catalog | A client that never reached the later one cannot. |
| Require a confirmation for each cold start with a lost replica | The first history then stays down until an operator acts, and the nodes can show that operator nothing that tells it from the second. |

**Cost.** After a loss of the quorum and of a replica, one more poll of up to 1 s. The catalog is then unavailable while at least three and half of the non-voters are missing, until they start or are declared destroyed. Reports have two new optional fields.

**Test.** `TestFormerVotersAndOlderDisksWaitForTheKnownNodes`, `TestColdStartWithALostReplicaWaitsForThreeSilentNonVoters`, `TestNonVotersAreAwaitedOnlyIfTheyCanHideAConfiguration`, `TestKnownIssueFormerVotersAndOlderDisksStartAnOlderCatalog`.
