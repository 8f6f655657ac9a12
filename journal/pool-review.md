# Review of the pool, repair, GC and moves

The method was reading and small deterministic tests. No cost below was measured.

## A put that overlaps a repair

A holder acknowledges a put, loses its disk, and compares with the others before their copies arrive. The put succeeds with two
copies and the status is healthy.

| Option | Drawback |
| --- | --- |
| The client watches for restarts | Its view can be late, and a disk can fail without a restart |
| Compare again after a delay | A put can pause for longer |
| Replies carry a membership digest | A holder can answer the comparison before its own view changes |
| Replies carry the time since the holder first answered the repair of a new loss | Puts in progress at that moment are sent twice |

The last was built. One repetition is enough, because the repair of any later loss finds the first attempt's copies.
Hydration's stamp raise is a put without payloads, and repeats in the same way: the repair had copied the old stamp.

## Healthy after all three copies are gone

Three empty owners compare as equal. Two more paths ended the same way: three destroyed nodes, and two replaced nodes plus a
wiped one. A flag per partition in memory would not survive a second restart. Counting every restart as a loss would cover older
disks too, but each restart of a whole cluster would then need a walk of all roots. The catalog now keeps the set of nodes that lost
copies since the last complete repair, and three of them start that walk. The set ignores whether they share a partition.

An older disk image was not in that set. A number that changes only at each start misses an image from the same run, and one
that changes with each put would put the catalog on the write path. An active node now raises a serial on its disks and then in
the catalog, at up to ten catalog writes per second for the whole cluster. An image newer than the last serial is still missed.
Activity is a put or a repair copy that has ended. Counting a put at its start left the last one without a later serial, and counting gets
made a read-only load write serials.

## A running node without a store

Ending the process would also end its volumes and its log replicas. The node now reports the failure in its membership record,
and only placement, repair and the pool client treat it as down. The same holds when no disk accepts writes. One failed put does
not prove that, and a node that is down receives no put that could show a recovery, so the store writes a probe file.

## Lost or remote

A scrub called every missing block of a root with imports remote, including blocks written after the move. Reading each one
through the link would tell them apart, but would make a scrub as long as the hydration. The scrub now sends the source the
hashes alone. The walk after three disk losses does pull the data: hydration may have passed a block that was lost afterwards.

## GC races on the real code

The volume tests pause a publish, restore, clone and snapshot before each put, get and commit for two cycles of the test
collector. The first version always expired the history during the pause, and missed the removal of the floor check from a
restore: the trim changed the root, so the restore started again anyway. The real collector runs against the real handoff in
every interleaving of three steps with two cycles.

## Suspicions that were wrong

- A cycle that listed its roots before an import deletes warmed blocks. It may, but hydration stamps or pulls each block with a
  generation read after the import.
- A late release removes a volume that was taken back. The volume's `Leaving` no longer names that move.
- An import whose reply is lost sees its own volume as a name conflict and refuses. A refusal changes only a warming move.
- A worker that fails in mid-shard hides a holder that missed marks. The whole shard is sent again to the same sessions.
- A client with an old table completes a put on delisted nodes. At most two are delisted while down, and every other holder
  has installed the new table.
- An index merge drops a tombstone that a concurrent flush needs. Flushes add only newer runs.

## Refused moves

A paired cluster could create any number of refused moves. Deleting their records would let a delayed prepare and import
succeed after the source has taken the volume back, so their number per pairing is limited instead.
