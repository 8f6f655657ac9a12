# Results of fault campaigns

[The guarantees](../docs/guarantees.md) describe these tests.

## On one machine

On release 0.1.0, these campaigns ran at once for 30 minutes (clock steps for 28, retention for 15), with `-full-size`, on 28 overloaded cores. Garbage collection and moves had their data
on a disk with ext4, and the others in memory. They found no violation, crash or stuck cluster, and the scenarios and seeded defects passed beside them.
Earlier runs of the same check found [three bugs](external-verification.md#the-check-of-release-010), so rarer races may remain.

| Campaign | Seeds | Faults | Result |
| --- | --- | --- | --- |
| Random faults | 12001 to 12006 | 290 | Every scrub was clean. |
| Paced puts | 12061 to 12063 | 237 | Every scrub was clean. |
| Garbage collection | 12013 | 363 | 181 collections. The pool files shrank from 25 MB to zero. |
| Node replacement | 12022 | 286 | 55 nodes were replaced. |
| Moves among three clusters | 12031, 12035 | 697 | 1,242 moves, 898 restores and 6,338 collections. |
| Direct writes | 12041 | 268 | 117 collections. |
| Nodes that stay down | 12090, 12091 | 25 | 14,135 commands completed, besides those of `varve verify`. |
| Clock steps | Four each from 12100, 12203 and 12306 | 129 steps, 21 of them of most voters | 18,398 exact states. 7,711 refusals, all near such a step. |
| Retention of 7 days | 12071 | 95 | 5,403 exact states, and 64 expired instants. |

| Promise | Checks of `varve verify` in this run | Checks [on separate machines](#on-separate-machines) |
| --- | --- | --- |
| `durability` | 12,884 | 566 |
| `single-writer` | 161,961 | 3,636 |
| `fresh-reads` | 1,375,936 | 51,253 |
| `exact-restore` | 10,057 | 440 |
| `integrity` | 1,399,156 | 52,310 |
| `retention` (of at most an hour) | 11,314 | 537 |
| `no-io-errors` | 3,152,498 | 135,435 |

An overloaded node does not [poll](../docs/architecture.md#threads). [Separate runs](external-verification.md#asynchronous-commits-serial-reads-and-polling) cover that.

## On separate machines

Three runs of release 0.2.0 used five or six virtual machines in three zones, with 8 GiB of ext4 each. Every machine ran a node, a recorder, `varve bench` with peaks of
ten times the mean load, and a second checker that shares no code with Varve. Each run had about 90 s of load. A node's [log tails](../docs/scheduling.md#log-tails) reached 574 MiB.

| Run | Faults | Healthy after the load |
| --- | --- | --- |
| Zones | During the peak, one zone is cut off for 10 s, another is paused for 8 s, and two machines lose power. | 48 s |
| Power | Disks are capped at 20 MiB/s for 12 s of the peak. All five machines then lose power three times in 30 s. Two return with empty disks after the first loss, and all at other addresses after the last. | 56 s |
| Upgrade | The nodes are upgraded from 0.1.0 in turn under bursts, without waiting for `healthy`, and one zone is cut off for 5 s. Then five machines lose power, and the sixth node is killed. | 77 s |

The records have 101,800 acknowledged writes, trims and zeroings, and no violation at a clock uncertainty of 4 to 18 ms. The second checker found none in 670,188 writes
and 74 restores into their last 4 s. No node crashed. The final scrubs checked 2.1 million blocks and found no copy missing.

The peak overloaded these machines and their small disks: in the first run, queued requests waited for up to 32 s. Moves, cloned disks and one-way partitions
last ran on separate machines [before the present log](external-verification.md#separate-machines-for-release-020).

These machines keep direct writes through a power loss, so the run cannot detect a missing sync of the log. Only the fixture of the
[seeded defects](../docs/testing.md) can. No test has cut the power of a disk with a volatile cache.
