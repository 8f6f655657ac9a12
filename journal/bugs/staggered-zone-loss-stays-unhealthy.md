# A zone whose nodes died a second apart stayed unhealthy after its repair

Ten of 33 nodes were killed a second apart. No partition was degraded 150 s later, but the dead nodes stayed listed and the cluster unhealthy.

**Cause.** Their down timeouts expire one by one, so each table replaces a dead holder by another node of that zone, which is dead too or about to be. A partition thus collected three holders that were down, and the owners never release those: they might have all copies of a block.

**Fix.** They cannot, unless they were targets of one table. The table now records, for each suspended former holder, the holders that joined after it left, and a release waits only for three that were contemporaries. A release by the owners clears the partition's records, because a full owner may have counted holders of different tables.

**That was not enough.** With the same ten node processes, nine stayed listed. When the zone had shrunk enough, the table relaxed its zone limit and moved slots from nodes that were down
but had not timed out. Only suspended nodes got successors, so three of them looked like contemporaries. The test had passed because it used 32 partitions; one in 256 was affected. Now:

- every holder that is down when it loses its slot gets successors, and a full owner does not count the copies of such a holder;
- the timeout of one node halves that of the others, so a zone is replaced by one table instead of ten; and
- the status says when three contemporaries are down, and names the remedy.

The same node processes were then healthy 49 s after the last kill, with a down timeout of 30 s.

| Rejected | Why |
| --- | --- |
| Give no new slot to a node that is down | It does not help when the next node dies after it got the slot. |
| Assume that a node which was down when it got a slot has no copy | "Down" is a hint. A node that is cut off from the catalog still confirms puts. |
| Keep the history of tables in the owners' memory | One restart or skipped table would leave the partition stuck. |
| A walk of all roots | It takes half a day at full size. |

**Tests.** `TestZoneWhoseNodesDieOneAfterAnotherIsRepaired` never converges without the records, and `TestZoneThatSlowlyLosesAllNodesButOneIsRepaired` without the second fix. `TestSuccessiveHoldersWereNeverTargetsOfOneTable`.
