# The baseline lasts while each partition keeps one owner

**Problem.** [The baseline](cost-of-restarts.md) ended with any new table and any lost disk. A power loss after which one node was declared destroyed therefore
walked all roots, and so did three lost disks that shared no partition. With 400 nodes, a table changes many times a day.

The baseline says that its blocks are on all three owners. The check after a repair needs less: that one copy has survived, because the repair has then made three.
An owner has such a copy if it was an owner in every table since, and has had no certain loss.

| Proof that an owner never gave up the partition | Verdict |
| --- | --- |
| Compare the baseline's table with the present one | Wrong. A node that was replaced and has regained its slot may have dropped everything in between. |
| All crashes were recorded before the table changed | A node records its crash at its start, which usually follows `node remove --destroyed`. |
| Each node writes to the catalog before its first drop | Handoff would need the catalog. |
| The first version of each owner, in the table | About doubles what every node receives for each table. |
| The same in a record of its own, written with the table | Chosen. Only the resolver reads it. A table from an earlier release resets it. |

A certain loss now adds its node to a small record, instead of deleting the baseline. The early check, which runs while owners are down, still needs all three.

With six nodes, 1,000 old and 10 new blocks, crashes of four nodes after two lost disks, a join or a destroyed node cost at most 100 lookups. A full walk needs over 1,000.
Without the condition on the owners, the test that drains all three and reverts their successors reports a healthy pool that has lost a block.

**A race found on the way.** The reports of a status are no snapshot. A source can report before the last pull makes it discard a corrupt copy, and the puller afterwards.
The full walk would have covered that, so the resolver now asks a second time before it acts. This was found by reading, and has no test.

**A collection ends the baseline only when it sweeps.** At first its start did, and that window looked like seconds a day. But a restart of the coordinator can start a cycle, so the two are correlated:
a benchmark of restarts hit it by accident, and at 20 million copies its walk had not ended after four minutes. The sweep began over a minute after the crashes.
The coordinator now deletes an older baseline just before the sweep, and a renewal fails if the GC revision has changed. A second record with the revision of the last sweep would need no call into repair, but one more stored format.

**Limit.** No new baseline is made while a node is down or partitions move. If that lasts from the start of a cycle to its sweep, three crashes walk all roots until it ends.
