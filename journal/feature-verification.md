# An independent check of standbys, the lock, client-only nodes and disks

## Problem

Only their authors had tested these features. A model that wrote none of them listed their promises, and checked each on local clusters of processes.

## Method

A separate NBD client sent overlapping writes and trims of 512 bytes to 256 KiB to volumes of 4 MiB, recorded when each was sent and acknowledged, and compared a read after each batch.
Each *image* (an attach, view, clone or snapshot) had to equal a prefix of that record that its instant allows. All data was on tmpfs, and all nodes shared four loaded cores.

| Run | Faults | Writes, images | Code | Result |
| --- | --- | --- | --- | --- |
| Six random walks over three clusters, 124 steps | 35 promotions (source running, killed or cut off; 7 with `--at`), 12 switch-overs, 7 moves to the third cluster, 38 catalog restores, 100 kills and pauses inside commands | 178,865; 543 | Four at f3b5bc48, two with 794ae2fa | One owner, exact images, late writes readable |
| 48 promotions beside a switch-over, or followed by a restore | Races, and the loss of the source or link during the move | 19,805; 76 | 36 at d82def78, 12 at 0d6fabda | The same |
| Promotions of 300 (three times) and 1,000 volumes with a running source | A node of each cluster killed or paused after the fence | 7,396; 12 | Three at 623f27e5, one with 794ae2fa | No write lost |
| Writers on client-only nodes | 37 kills, pauses and erasures with up to two storage nodes down; 6 cuts by routing rules; 100 nodes in four waves | 43,674; 79 | f3b5bc48 to 0d6fabda | Fenced, healthy, and all 100 removed within 326 s |
| Adding and draining disks | 14 kills | 866; 1, and 168 MiB of idle data | 0d6fabda | No copy lost |
| Schedules, group snapshots and clones of 34 volumes | 48 kills, with three outages of the cluster | 21,754; 84 | 418c96c8, 0d6fabda | All or none; all 33 scheduled instants |
| A locked cluster | Each direct command, moves to a destination that purges, a cut link, an outage during the delay | 8 images | 0d6fabda | Nothing lost |
| A locked standby | Nine sequences of expiry, retention, purge, switch-over and promotion | 9 images | With 794ae2fa | Nothing lost |

Five earlier walks ended early: four at the stuck states below, and one because the checker expected instants after a promotion to a guard.
The tests with the real CSI sidecars passed, and now kill nodes. So did the tests of the runbooks, the dashboard and PostgreSQL's recovery, and those of promotions in `test/faults`.

## Findings

The random faults found no wrong answer. Both losses, and the holes in the lock, came from reading the code behind a promise.

| Finding | Outcome |
| --- | --- |
| A node deleted an added disk, and with it locked history | [Fixed](bugs/added-disk-is-deleted-at-the-next-start.md) |
| A group promotion waited for each member's own fence, but took the earliest instant, so it could lose writes of a running source | Fixed in 794ae2fa. It never occurred on processes. |
| A locked cluster gave up disks with last copies, and a repeated removal failed | [Fixed](bugs/locked-cluster-gives-up-last-copies-on-disks.md) |
| New ambiguous ranges could refuse locked history | [Fixed](bugs/new-ambiguous-ranges-refuse-old-history.md) |
| A new volume could block a promotion | [Fixed](bugs/volume-takes-name-of-standby.md), except for a volume that moves in under that name |
| A lock suspended the expiry of scheduled snapshots | [Fixed](bugs/lock-suspends-expiry-of-scheduled-snapshots.md) |
| A lock kept promoted standbys for good, and those refused a second fail-back | Fixed in 794ae2fa |
| A retention below 1/16 of the former one fills a standby's guards, which blocks it | The error names the remedy. |
| A catalog restore can revive a grant or an empty standby that a switch-over had ended | Open. It warns and refuses `standby create` until `standby delete`. |
| `standby clone` fails when it is repeated without an absolute `--at` | Open. It changes nothing. |

## Changed tests

A second reading of the changes since f4a6c3c in `internal/volumes/migration`, `test/csi`, `test/e2e` and `test/paired`, through f3b5bc48, found two weak checks.
One accepted snapshots of a superseded volume for a while, and one passed if the cluster gave no status. Both are strict now.
The test that required a second claim after a second restore changed with the design, which records claims. The race detector skips the large manifests.

## Not tried

Forged messages between clusters, clock steps, full pools, a power loss that drops unsynced writes, volumes of realistic size, the traffic of a fail-back, and real Ceph or Longhorn sources.
