# Resuming a collection

**Problem.** A cycle takes an hour or more at 1.3 billion copies per node, and a lost coordinator repeated all of it. [The first design](garbage-collection.md) rejected durable marks, because an older disk brings back stale ones.

| Option | Verdict |
| --- | --- |
| Read the roots again, and mark only the remaining volumes | Unsafe. A clone can carry a block from an unmarked volume to a marked one, and the first can then trim it. |
| Store the roots in the catalog | 35 MB for the 700,000 roots of a week of backups. |
| Copy the coordinator's state to two successors | A second replication protocol. |
| Roots in the pool, and session IDs and shard states in the catalog | Chosen. The marks stay volatile. |

Any stored version is safe, because a session that still exists has the marks of every shard that the same version calls marked. That is also why two coordinators may resume one cycle.

Storing the progress is not enough: the largest volume can take longer than the time between two failures, and so can a sweep. Both therefore run under the session, and a repeated request joins them.
The first coordinator may have excluded a holder after its last save, so a worker reports every holder that its running shard omits. That holder would otherwise sweep without the marks of the shard.

A cycle that erases sweeps several times, and is not resumed. Neither is a later pass on full disks. The test crashes the coordinator every ten minutes of virtual time, with shards of more than that; no real cluster has run it.

Shards were dealt by count. They are now filled by retained blocks, up to eight per worker, so a lost worker repeats an eighth of its share. A batch of marks grows with the cluster, so
that a message keeps about 5,000 marks. Both follow from counting, and were not measured on many nodes.
