# Checking the promises from outside

## The checker

A restore must be an exact prefix of the writes, so the check needs the order of writes and not only per-block registers.

| Option | Outcome |
| --- | --- |
| A general linearizability search per block | Not built. It cannot see a gap or a torn request across blocks, and each unacknowledged write doubles the search. |
| One connection per volume and a hash of the image after each write | Not built. It tests no concurrency, and a hash mismatch explains nothing. |
| One connection per region, a token in each sector, a scan at each attach | Chosen. A legal state is one prefix length per region, so the check is a few binary searches, and a mismatch names both writes. |

Regions end in the middle of a block, so two connections race on one block's read-modify-write. The scan settles which
unacknowledged writes survived, so uncertainty never carries into the next session. Regions are tied together by
intersecting the intervals of time in which each had its content. The price: two connections never write the same
sector, and volumes are small enough to scan, so deep index trees are left to the tests of the index.

The client of a paused writer is blocked on its requests in flight, and would never send one after the fence. It therefore
sends three more at the instant of the fence. Those are what catch a missing read lease.

## Losing unsynced writes

| Fixture | Catches a log without sync? |
| --- | --- |
| SIGKILL | Not tried: the page cache survives. |
| ext4 on a loop device, shut down without a flush | No, in 3 minutes of power cuts. The log uses O_DIRECT, and a loop device has no volatile cache. |
| The same with `data=journal`, which turns direct into buffered writes | Yes, at the first cut. |

With `data=journal` any sync commits all files, which hides missing syncs of packs sooner. The campaigns use both modes.
Neither tears or reorders writes; the in-process tests on a crashable file system do. A FUSE-backed device with a real
volatile cache was rejected: a test process that dies while it waits for its own file system cannot be killed.

Replacing a disk's directory by a file does not fail the disk, because open descriptors keep working. The ext4 shutdown does.

## Bugs found

| Bug | Found by | Fix |
| --- | --- | --- |
| A full pool could never free space. Acknowledged log tails (up to 128 MiB a volume) used the whole reserve, so trims had no room for index pages, and restore and `cluster gc` waited for the tail forever. | The full-pool scenario | A part of the reserve that only index pages may use; log budgets that shrink with the free space; flushes that fail instead of waiting; trim, detach and delete that proceed without the tail. |
| A detach or delete that was repeated after its node died returned success before the old writer was sealed. A writer cut off from the catalog could go on serving. | Reading the code for the bug above | The repeated command completes the fence. |
| A restore that the client repeated after a lost reply reported an undo time that led to the restored state. | Writing the checker's rule for undo | The volume record keeps its last restore, and a repetition without writes in between reports the first undo time. |
| Corrupt blocks appeared only in the log, without the name of their disk. | The corrupt-disk scenario | A count per disk, and a warning in the status. |
| A scrub did not notice a failed disk without packs, and each restart put the next pack on the first disk. | The failed-disk scenario | The scrub probes every disk, and recovery restores the rotation. |
| After the loss of a log, the status said only that the writer had yet to publish. | The two-copies defect, when the nodes noticed the loss themselves | A problem in the status that names the volume and the next step. |
| A move stayed in its hand-over for 3 minutes. The destination's import waited for index pages from its gateway, and no node logged a cause. It began just after three destination nodes had restarted. | `TestMovesUnderFaults` | The first demand read of an unused shard computed its delay from the zero time, which overflowed. `TestUnusedBudgetDelaysNothing` covers it. |
| `GetBlock` returned `NOT_FOUND` when the node named for the lookup had just been removed. A caller cannot distinguish that from a lost block, and the checker reported a violation of `durability`. No data was lost. | `TestNodeReplacementUnderFaults` | `FAILED_PRECONDITION`, as for a node that is down. The checker is unchanged. `TestGetBlockOnUnknownNodeDoesNotReportMissingBlock` covers it. |
| A drained voter crashed: its etcd had closed the database before the forced commit of the new configuration. | `TestNodeReplacementUnderFaults`, seed 8122 | The commit runs as a task that etcd waits for. |
| `cluster salvage` of a crashed voter silently lacked up to 30 s of commits, after the database's commit interval was raised. | Asking who reads the database without the log | The salvage applies the log to a copy. |
| A scrub checked each snapshot in full, and exceeded 3 minutes with 10,000 of them. | The full-size snapshot scenario | A volume's snapshots share a walk: 162,000 checks instead of about 100 million. Repair and scrub took 6 s and, under overload, 35 s. |
| `verify --resume` never read back a volume that was moving when its machine failed. | A rehearsal of the power loss | The record has the destination, and the resumed run completes the move. |
| The block that `volume map` builds for a patch could be collected seconds after its node restarted. | Rereading the caveats | Its pin outlives the process by 10 minutes. |
| A timeout reported a missing quorum that had returned a minute earlier. | The same rehearsal | The last ping decides the message. |
| Instants at a forward step of the clocks were accepted, and held later writes. | [An accidental step](#a-suspended-machine) | The step is stored at once, and the refused range covers writers that follow it late. |
| `volume resize` succeeded while the block device kept its size, because a flush proceeds without a writer that is slow or cut off. | `xfs_growfs` grew nothing in the emulated guest. A partition reproduces it. | The resize waits for the device's node, or fails. `TestResizeFailsUntilTheDeviceHasGrown` covers it. |

No campaign lost data. The wrong answers are that step and [those found for the release](#clock-steps-seven-days-and-lasting-outages). The fence bug shows the campaigns' limit: it needs a crash in a window of
milliseconds and a partial partition at once, and more than 1,000 random faults did not produce that.

## Campaigns before the release

Two rounds with new seeds found no violation, crash or stuck cluster, and left no failure open. The campaigns of a round ran
at once on 16 cores of a shared machine (load average up to 570), with data in memory and without `-full-size`.

| Campaign | Commit `4f02e17` | Commit `35d5cba` |
| --- | --- | --- |
| Random faults | Seeds 7101 to 7104: 250 faults | Seeds 7201 to 7206: 526 faults |
| Garbage collection | 7111, 7112: 115 faults, 108 collections | 7211, 7212: 207 faults, 194 collections |
| Node replacement | 7121, 7122: 93 faults, 18 replacements | 7221, 7222: 168 faults, 32 replacements |
| Moves between two clusters | 7131: 49 faults, 69 moves | 7231: 82 faults, 95 moves |
| Direct writes | 7141: 48 faults | 7241: 84 faults |
| Total | 555 faults | 1,067 faults |

The first commit still had the `GetBlock` bug above, and 18 replacements did not trigger it.

Two more rounds followed the heartbeats, patches, paced puts and direct reads, with `-full-size` and load averages up to 700. Neither found a violation.

| Commit | Faults | Failed tests |
| --- | --- | --- |
| `c5f3d07`; paced puts and a second replacement run on later commits | 1,740, seeds 8101 to 8161 | The voter crash and the slow scrub above. Seed 8101 filled its disks (see below), so its record has no final check. |
| `4753769` | 1,830, seeds 8201 to 8263 | The scrub of `TestCorruptBlocksAreNamedAndRepaired` exceeded its 3 minutes. |

In that last failure, the nodes were still discarding copies, 95,000 in all, 6 s before the timeout. At a load average near 200 the whole
test took 97 s. Side by side near 400, neither commit finished within 400 s, and the older one got further, so the stronger throttling of background
work may contribute. That scrub now takes 9 s instead of 22 ([background-work.md](background-work.md)). It was not repeated at such a load.

The whole suite took 38 minutes on two shared cores. One new test failed, because it held a move at the source, and the destination finished it.
That time is CPU time of the nodes, and no test dominates it. `test/faults` used 19 CPU minutes, and its longest test took 107 of about 700 s.
`test/e2e/move` used 15, with a flat profile. A shorter suite would need fewer faults or nodes, so it was left unchanged.

The review of those protocols found no violation of an invariant. Without the tick reset, the slow-disk election test fails, so an etcd upgrade cannot
disable the backoff unnoticed. An undetected disk image of the last 5 s endangers no promise: every restart compares all partitions,
and the detection only starts the walk after three losses.

## Asynchronous commits, serial reads and polling

Temporary counters showed which paths the campaigns reach: 91 to 97% of the log commits were asynchronous, 7% of the reads were serial,
and nodes polled only 349 times in five minutes. The check had two gaps.

| Gap | Before | After |
| --- | --- | --- |
| The requests after a fence were pipelined, so none reached the lease test of serial reads. | Its removal was not caught in 229 s. | An idle connection sends one read. Caught at the first fault. |
| The defect without a log sync disabled asynchronous commits. | No seeded defect removed `RWF_DSYNC`. | Caught at the first power loss with `data=journal`. Not caught on separate machines, which keep direct writes. |

| Run | Commit | Faults | Serial reads answered | Polls | Violations |
| --- | --- | --- | --- | --- | --- |
| Bursts of one request, no content cache, polling at any load; moves, and collection with the race detector (9131, 9111) | `7611da1` | 255 | 56,525 | 2,241,737 | 0 |
| 30-minute campaigns (9301 to 9363); the scenarios and separate machines used the same commit | `113db7a` | 2,240 | Not counted | Not counted | 0 |
| Random faults and moves for 10 minutes, after the fix of the resize (9401, 9431) | `e6cdc15` | 184 | Not counted | Not counted | 0 |
| One cluster with bursts of one request and the default polling policy (9415) | `e6cdc15` | 150 | 33,055 | 2,087 | 0 |

On the separate machines, at about 77% CPU, a collection of a few GiB took up to 166 s, and none finished while power failed every 30 to 40 s.
Garbage reached 6.5 of 8.3 GiB, and fell to 0.4 GiB within three minutes of the last total power loss.

## Separate machines at the release

The run for 0.1.0 (15 minutes of power losses, partitions, pauses, clock steps and two destroyed voters; 1.5 million writes, no violation) used commit `ca0e518` and seeds from 13110 to 13213. The same faults on `78750fc`
(seeds from 12110 to 12206, 1.7 million writes) also gave no violation, at a drift of 34 ms. The last two notes are from that run.

- A first attempt on `6cb15b1` had almost no load: after each power loss the recorders started before their nodes, lacked `--node`, and exited. Its records have no violation.
- One scrub reported 9,002 repaired copies, which suggested a false `healthy`. It overlapped a sweep, and its comparison copies back the garbage that only some owners have deleted.
  Without any fault, scrubs beside load and collection reported 2,452 and 2,664. After another total power loss and a finished collection, both reported none.
- The clocks were aligned at the start, and drifted apart by about 25 ppm. The two clusters' times differed by up to 15 ms. With each instant corrected by the
  measured offset, the check also passes at 16 ms, but not at 5 ms. Without the correction, 10 ms gives 59 violations of `exact-restore`.

## A suspended machine

A rehearsal (seeds 9001, 9002, 9011, 9031) reported 586 violations of `exact-restore` and 1,555 of `retention`. The first guess was the new data path.
The host had suspended the virtual machine three times, and stepped its wall clock by 9.5, 7.6 and 81 s. For eight minutes that clock also gained 5 ms
per second on the monotonic clock, as the nodes' audit logs showed against the record. The recorder counts monotonic time, so it asked for the
wrong instants. It now reports such a step.

With the record's times corrected, and 30 ms of uncertainty, 103 refusals of ambiguous instants remained, and 13 inexact states. All 13 were at instants that a step had skipped,
and each was a prefix from within 10 s. The code allowed that in three ways:

| Cause | Outcome |
| --- | --- |
| Only the periodic save stored a forward step, so a node that restarted earlier never learned of it. | The first node that sees the step stores it. |
| Nodes follow a step up to a round apart, so a writer can use the old time after the end of the answering node's range. | The range ends 4 s later. |
| For the same reason, the range starts up to 3 s after the voters' step. | Unchanged. An earlier start also refuses the last real instants before the step, permanently, and failed `TestForwardStepOfClusterTimeExpiresNothing`. |

A node that is paused or cut off during the step still computed its range from its own late observation. [A later campaign](#clock-steps-seven-days-and-lasting-outages) showed both remaining holes, and they are closed.

`TestHistorySurvivesDestroyedSource` failed five times in those eight minutes, with up to 10 writes too many. Nodes extrapolate cluster time for 2 s, so
their stamps were up to 10 ms early. With the nodes' monotonic clock slowed by 0.5%, 8 of 8 runs failed in the same way, and otherwise none of 12.
The error bound assumes 15 ppm, and no node warns about a larger rate.

## Clock steps, seven days and lasting outages

A list of the promises in the README and the manual showed four that no test checked on real processes under faults.

| Gap | Test | Evidence that it can fail |
| --- | --- | --- |
| No campaign stepped a clock. | `TestClockSteps` | 9 of 12 full-size seeds failed before the stamps were confirmed. |
| Retention was checked up to an hour. | `TestDefaultRetentionKeepsSevenDays` | It fails with a default that is 10 s shorter, or 10 minutes longer. |
| Nodes returned within 15 s, and the workload repeats a command after 5 s. Both hid commands that wait for a failed node. | `TestCommandsCompleteWhileNodesStayDown` | With the fix of concurrent recoveries reverted, a restore hung in the second round. |
| No large volume moved under faults. | `TestLargeVolumeMovesWhileNodesAreDown` | Not tried. Its link needs three minutes for the data. |

| Decision | Alternative | Reason |
| --- | --- | --- |
| Clock offsets in mapped files | A signal or a request; time namespaces | One store moves all nodes at once, also paused ones. A time namespace has no wall clock offset. |
| A second, small checker with one write in flight | The record of `varve verify` | That checker needs times that never decrease. Here an instant that passed twice often has no legal state, and must be refused. |
| At most two steps of most voters per cluster | One long campaign | After many steps and corrections, refusing nearly everything would pass. |
| A synthetic 2 TiB map whose content changes every 4 blocks | Writing 2 TiB, or a change at every block | The first needs 6 TiB of disk, and the second about 55 GB for index pages alone. |

| Bug | Seeds |
| --- | --- |
| The first 2 s that a forward step skipped held later writes. So did the first 0.3 s that a step back repeated. | 1, 100, 110 |
| After a node had followed a step late, up to 18 s of skipped instants were accepted for all volumes. | 100, 104 |
| A writer that was cut off from three voters, but not from its log, stamped in the old time. Instants until its return held later writes. | 100, 104 |
| A node that had just woken accepted a skipped instant. | 103 |
| Two wrong voters, one voter down, and the restart of a node with a wrong clock were recorded as a step. Up to 5 minutes of all volumes were refused. | 109, 111, 201 |
| Two steps back also refused instants that had passed only once. | 202, 5306 |
| `volume purge` just after a delete failed with a concurrent change. | 104, 109 |
| A gateway that was cut off from its own cluster still answered its peer's probes. Moves stayed in `leaving`, and reads of remote blocks waited. | 130, 131 of the outage test |

Not checked: exactly three voters step and one of them is unreachable, so that no node can observe the median. Go's timers and the validity of credentials do not follow the offsets,
so the ten days contain no weekly scrub.

## The check of release 0.1.0

Each run had all campaigns at once, with `-full-size`, on 28 cores at load averages up to about 500.

| Commit | Seeds | Faults | Outcome |
| --- | --- | --- | --- |
| `6cb15b1` | From 10001 | 1,015 | Stopped after 15 minutes for the first two bugs below. |
| `78750fc` | From 11001 | 2,226 | Complete. One violation, the third bug. |
| `ca0e518` | From 12001 | 2,261, and 129 clock steps | [Complete](campaign-results.md#on-one-machine). No test failed. |

| Bug | Found by | Cause |
| --- | --- | --- |
| One second after a step back of 3 hours, a restore to half a second earlier returned the state of 3 hours before. | Clock seeds 202 and 5306, run again for another fix. More than 30 earlier clusters had missed it. | An instant before the last publish needs no flush, and only the flush confirmed the clock. `TestInstantJustAfterStepBackIsRefused` covers it. It passed on the faulty code until it waited for the nodes' probes to slow down. |
| A scrub reported the root of a heat map as lost. | Move seeds 10031 and 10035 | The scrub pinned the root that it had listed, after a failover had replaced it and a collection had freed it. None of 2,652 collections missed a page. |
| `block get` returned `NOT_FOUND` for a snapshot's block, 2 s after a move. The checker counts that as a violation of `durability`; all later scrubs were clean. | Move seed 11035, once in 447 lookups | A node that had been ready for 10 ms took the hydrating moves from its cache, and so did not ask the source. |

The last two causes follow from the code and the logs' timing. Each of the three needs a window of milliseconds to seconds, so a clean run does not exclude others of that kind.

## Separate machines for release 0.2.0

Three runs of 350 s had one schedule of faults. Three of the seven recorders used a retention of 20 s and 2,000 shared contents.
The same two machines had all losses of data, because repair did not finish between faults. No clock was stepped.

Seven 4-core virtual machines with ext4 each ran one node of each of two paired clusters, and a recorder. In six minutes of load that saturated their CPUs:

| Fault | Extent |
| --- | --- |
| Power loss | Two machines twice, and all machines three times. Two voters of both clusters returned with empty disks. |
| Partition | Two machines for 15 s, and three in one direction for 13 s |
| Pause | The nodes of two machines for 12 s, and all processes for 8 s |
| Full disk | Two voters for 26 s, of which one also lost power |
| Other ports | Three machines, two of them voters, after a power loss of all. The next one reverted this and the swap below. |
| Swapped host names | Two pairs of machines. Their nodes restarted with the wrong names, and 15 s later with the right ones. |
| Cloned disk | Older copies of two voters started on other machines. One exited, because its original ran. The other replaced its paused original. |

| Commit | Seeds from | Acknowledged writes | Moves | Restores | Violations at 15 ms | Healthy after the last start | Scrubbed blocks, none repaired |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8c18c27`, without clones | 14100 | 573,973 | 429 | 281 | 0 | About 108 s | 554,257 |
| `37e3123` | 14200 | 603,660 | 440 | 319 | 0 | 94 s | 573,259 |
| `e25220f` | 14300 | 587,277 | 382 | 241 | 0 | 115 s | 563,111 |

- The first run started no clone, because copying 1.5 GB under load took up to a minute. The others copy the running nodes 24 s after the start.
- With two erased disks, the status said that three nodes had lost their copies. A power loss had torn the last record of a pack on a third, and the store
  reports that as a loss. The cost is that message and one walk of the retained blocks. Unchanged.
- A repair warning keeps its error until the partition is tried again. The status thus named wrong addresses for 40 s after their correction. Unchanged.
- Nearly half of the attempts to move exceeded their timeout, which starts at 5 s. That suggested a regression, so both releases ran the workload once for 40 s without faults.
  Commands took about as long. The last two columns are worse and unexplained; only the newer workload has `expire`.

| Binary | Writes | Move, p50 | Forced attach, p50 | Write, p50 and p99 | Completed collections |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 96,828 | 2.6 s | 411 ms | 6.0 and 40 ms | 17 |
| `aebe467` | 97,627 | 2.9 s | 339 ms | 9.2 and 42 ms | 7 |

## Long log tails at peak load

The volumes of `varve verify` are too small for a long tail, and `varve bench` forgets its writes at a power loss. So a second checker, with its own NBD client, journaled
1,100 writes/s per machine to two volumes of 128 MiB, 30% of them not aligned to blocks. One volume failed over between machines. After each attach or restore, the whole content had to equal a legal prefix,
within 25 ms. It reported restores as wrong while clocks were 47 to 84 ms off, and no longer after their alignment. It is not in the repository.

| Commit | Runs | Violations | Healthy after the load | Copies that the scrub repaired |
| --- | --- | --- | --- | --- |
| `f25aa4b` | Zone faults and power losses in a peak of two minutes | 0 | Not within 2 minutes; the pool was full, and the run was stopped | Not run |
| `f25aa4b` | Two erased disks and swapped addresses | 0 | 79 s | 2,400, beside a collection. Later scrubs followed one. |
| `78c1f53`, `dca1d37` | Upgrade; power, without other addresses | 0 | 60 s; 81 s | 0 |
| `3feb4c6` | Power; zones | 0 | 64 s; 170 s, with a full store | 0 |
| `1ac02e0` | [Zones, power and upgrade](campaign-results.md#on-separate-machines) | 0 | 48 to 77 s | 0 |

None of these findings was fixed:

- Destage reads the base of a partial write from an earlier, evicted batch. If that is published meanwhile, the store logs a warning and starts over, about 50 to 150 times a run.
  Restores took up to 16 s on the last commit, and up to 50 s with a nearly full pool. The share of those repetitions was not measured.
- Empty log files are kept for five minutes. They took 1.1 to 1.6 GiB of each disk while repair waited for pool space.
- With nearly full disks, writes waited for pool space and log budget instead of failing: one for 26 s, and the open loop's queue for 55 s (`3feb4c6`).

## The redesigned data path

A tester who wrote none of the code checked the log, confirmed reads, incremental restarts, resumable collection and erasure.
Reading the code behind the promise of erasure found two bugs: [repair](bugs/repair-keeps-purged-data-through-an-erasure.md) and
[a scrub](bugs/unpinned-scrub-restores-purged-data.md) kept purged data. Random faults found no lost write and no wrong read.

Small clusters never reach baselines, checkpointed summaries or resumed cycles, so a second build lowered those thresholds.
Most of its runs also overwrote released buffers and reordered commit groups. All clusters ran on one machine, on builds from `f3b5bc48` to `a5aa0f07` unless stated.

| Campaign | Build | Runs | Acknowledged writes | Faults |
| --- | --- | --- | --- | --- |
| Kills, pauses, partitions, old and empty disks, with restores and collection | Unchanged | 9 | 435,070 | 201 |
| The same; 62 cycles were found unfinished | Low thresholds | 7 | 268,882 | 135 |
| The same | Race detector | 1 | 5,071 | 11 |
| Power loss on volatile ext4 and XFS | Unchanged | 5 | 77,069 | 597 node power losses |
| The same | Low thresholds | 3 | 28,741 | 242 node power losses |
| Two disks erased at the first `healthy` after a fault | Low thresholds | 1 | 1,371 | 10, and 20 disks |
| The same, on `85617572`, with the final rule for baselines | Low thresholds | 1 | 2,106 | 14, and 28 disks |
| The same, with 900,000 blocks | Unchanged | 1 | 1,896 | 6, and 12 disks |

- The checker reported four failed commands. Three were `volume resize` while the writer's node had the fault, which release 0.2.0 also refuses.
  One was a restore during the kill of all nodes, which correctly said that it may have taken effect.
- With older images of three disks, the status was unhealthy and reported the lost blocks, in both runs.
- After 12 purges beside 26 faults, no file of a node contained purged content once `cluster gc` had no warning (`bebdc4de`). Release 0.2.0 had written the first volume.
- Of 117 scripts for earlier bugs, 108 passed on `275ebd7c`, and none showed its bug. Five [cannot be set up any more](replaced-bug-scripts.md), and three passed alone on `d82def78`.
  The script for kernel NBD after queue tuning has no result: its emulated guest needs an idle machine.
- Not run: btrfs, power loss on extra disks, clock steps, full pools, long outages, and a rolling upgrade under load.

## The check of release 0.3.0

Another tester who wrote none of the code checked `c3c2d320`, on one machine. No run had a violation. Reading the code behind the log's files, baselines, missed sweeps,
resumed collections, erasure, disk changes, client-only nodes and standbys found no loss or wrong answer either.

| Campaign | Runs | Acknowledged writes | Checked reads; past states | Faults |
| --- | --- | --- | --- | --- |
| Kills, pauses, partitions and 47 old or empty disks, with bulk writers, long tails, client-only nodes, 69 disk changes, 64 moves, 16 promotions and a full pool | 10 | 362,038 | 261,851; 757 | 277 |
| Rolling upgrade from `947b04c`, with faults between its steps | 2 | 155,738 | 68,781; 176 | 57 |
| Power loss on volatile ext4 and XFS, also on extra disks and during disk changes | 5 | 68,332 | 21,789; 46 | 614 node power losses |
| The lock, promotions with catalog restores, schedules, disk changes, and a client-only writer that runs through a catalog restore | 9 | 48,642 | 24,176; 133 images | Not summed |
| Two disks erased at the first `healthy` after a fault | 1 | 3,415 | Every written range, and a scrub | 15, and 30 disks |

- Two runs of the first row, one of the third and the last used the build with low thresholds, which also preferred unwritten log files.
- Of 117 scripts for earlier bugs, 112 passed, and none showed its bug. One of them first exceeded a timeout of its setup at a load average of 300 to 500, and passed alone.
  The other five [cannot be set up any more](replaced-bug-scripts.md); the four edited copies passed.
- The checker was changed in three places: a promotion counts as a fence, the instants that it refuses are not retained, and the message "no copy is lost" reports no loss.
- Not run: btrfs, clock steps other than the paused guests of those scripts, outages over 20 s, forced promotions under the recorded load, the race detector, and separate machines.

## Its repetition after the last fixes

A model that wrote no product code rebuilt the recorder and its checkers, which ran twice on `b3770907`. They cover crashes, pauses, partitions, lost disks, kills during disk changes, moves, the rolling upgrade from `947b04c`, and power loss on volatile disks.

- 319,899 acknowledged writes, 285 faults, 238 power losses of nodes and 433 restores violated no promise. The checkers found each of 27 doctored records. They excuse a resize that is refused while its writer's node has a fault.
- 112 of the 117 bug scripts passed, one of them only on an idle machine, because its setup needs a write rate. The other five [cannot be set up](replaced-bug-scripts.md).
- Not recorded this time: standbys, full pools, client-only nodes and the lock. [Clock faults](small-clock-faults.md) had their own attack.

## Mistakes in the fixture

- `mount -o loop` inspects every loop device of the machine, and hung for minutes on a FUSE-backed one whose server was paused. The fixture attaches its devices with ioctls.
- A scrub after every five faults makes one long run quadratic, because the history grows: under load a scrub of 340,000 blocks took minutes. Many clusters of 25 faults each are faster.
- `TestInterruptedRepairResumes` waited for an erased node to regain two thirds of its former size, and timed out on an overloaded disk. The logs show that the placement table had shrunk to three nodes around the fill, and a node's size includes the copies that it took for others. With two nodes killed during the fill, the node had 138 MB before and 83 MB after a complete repair, below the threshold of 92 MB. The test now caps the former size at the node's share of the volume, which also tightens its limit on bytes copied again.
- Seed 8101 wrote 4.4 GiB in 49 minutes at a retention of an hour, onto five disks of 2 GiB. The full pool could not be repaired, and said so.
- A test waited for 32 adjacent requests at a block device. Kernel NBD merged two of them in 14 runs of a series of 50, and exactly as many failed. The requests now have gaps.
- The test of seven days first waited until `block get` no longer found an expired block, and timed out in one of four runs. That command reads through the node's cache, which can keep the block. The test now searches the pack files.
