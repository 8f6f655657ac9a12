# Intermittent failures of the fault tests

`test/faults` and `test/simulation` ran in loops, as CI runs them, on seven cores. [Other packages have their own entry.](intermittent-test-failures.md)

## A recovery that refused the whole log after a step

A recovery knew only the last published timestamp. If a step's window ended after it, the writer might have missed the step, so all unpublished writes were refused.
Seed 8 of the simulation found that. A log can hold 25 s of writes, and one step of 100 ms sufficed.

| Option | Result |
| --- | --- |
| Publish after each step | Rejected: a long log is refused until its destage ends, and all volumes of a cluster would destage at once. |
| Store the followed steps, and match them by size and window | Rejected: two equal steps within 2 s would match, which gives a wrong answer. |
| Store a reading of the clock, also for idle volumes | Rejected: after a step back, later timestamps can precede it. As a barrier, it would put an idle volume's next timestamps into the future. |
| A marker in the log | Not built. It alone needs no catalog, but it is a new kind of record. |
| **Store the timestamp of an acknowledged write, after the checks that precede a publish** | Chosen. The recovery treats it as it treats `PublishedTime`, and only if the log has that write. |

One store is not enough, because other nodes see the step up to 4 s later, and the recovery uses their windows. So the writer repeats it every 500 ms for 6 s: at most 13 transactions per written volume and step, for which no write waits.
In `TestRecoveryKeepsTheInstantsOfAWriterThatFollowedAStep`, the recovery refused 6 to 7 s before the change, and refuses nothing now.

The writes after the stored timestamp are still refused if the writer ends before it reaches the catalog, or if the recovering node has itself followed the step later than that.
Ignoring such a late window in favor of a stored one has the fault of the second option.

## A search that failed for all blocks

In one run of seed 3, two moved volumes were unreadable for five minutes, while the source reported `healthy` and had passed a scrub. The dump showed three pulls in `searchBlocks`, which repeats only while three holders give errors.
Three nodes had rebuilt their index over bad sectors, and a fourth could not rewrite a pack. For ten minutes, such a node fails a get of any block that it lacks, because the block may be in a skipped sector.
It also failed the other blocks of that request, and a search sends all its blocks to every holder, so each of those nodes could fail every round.
The errors were not logged, and four more runs of the seed passed, so this cause is inferred. `TestGetCombinesTheReadableCopiesOfHoldersWithBadSectors` hung in the same way.

| Option | Result |
| --- | --- |
| Repeat a failed request block by block | Rejected: up to 96 requests per holder and round, also while a store is only closed. |
| Count such a holder like one without a disk | Rejected: the scrub and the recovery after a catalog restore would stop waiting for an error that can pass. |
| **Reply with the copies that were read, and the error** | Chosen. The holder still counts as silent for the other blocks. The request asks for it, because an earlier release would take the omitted copies for absent. |

A block that no node has still waits for those ten minutes if three of its holders have skipped sectors.

## The tests that fill a pool

`TestRewritingVolumeIsRefusedBeforeOthers` needs 16 s of CPU time, and its writes waited for nothing in the admission queue. It took 13 s with a core of its own, and 52 to 68 s in whole runs on half a core per test.
Its timeout of three minutes thus needs less than a tenth of a core.

`TestSteadyVolumeKeepsWritingWhileAnotherNodeRefusesRewrites` takes 15 s alone. Six copies that were slowed to 76 to 86 s all passed, from which I wrongly concluded that it is safe. It then failed in a whole run, and in 2 of 6 traced ones.
Rewrites that take over 30 s have become the usual rate, so they are refused only at the last quarter of the protected space, 12 MiB here. The steady volume needs 2.5 MiB. Two things in the product took the rest:

| Change, each with the previous one | Failures | Least free space of the pool in each of six runs, MiB |
| --- | --- | --- |
| None. Each node lost 4 MiB while a compaction had copied a pack and not yet removed it, and all nodes compact at once. | 2 of 6 | Not traced; several nodes reached 0 |
| Those copies count against the reserve, which exists for them. | 0 of 6 | 2, 3, 5, 6, 7, 9 |
| The last quarter starts after the reserved space. Unpublished writes had taken up to half of it after the refusal. | 0 of 6 | 7, 8, 8, 9, 10, 12 |

A nearly full node still rewrites 6 to 16 packs for under 1 MiB of garbage, because it tolerates no more garbage than it has space.

## Two tests with wrong limits

`TestRollingRestartCausesNoErrorAndCopiesOnlyMissedData` failed in 2 of the first 3 whole runs. It allowed a restarted node to copy a tenth of its data, about 4 MB, while the workloads write 1.1 MB/s. That was a limit of about 8 s on the restart.
In one failure, they had written 20.6 MB, and the node copied 4.8 MB. The test now requires that the node has written what it copied, and that this is at most its share of the pool's growth, each within a fiftieth of its data.
The pool's growth alone was rejected as too loose, at four to five times the copies. The growth of the node's files was rejected because a compaction can shrink them.

`TestFullPoolRefusesWritesAndKeepsHistory` required that collections free all 100.7 MB of a deleted volume, and once got 99.8 MB, with every copy deleted. A compaction leaves a pack of which less than a third is garbage.
In eight runs, 1.1 to 4.0 MB of garbage remained, and only 1.7 to 2.9 MB of record headers and other garbage covered that. The test now counts the remaining garbage, up to a third of two packs per node.

## Still open: a stall of three minutes on a starved machine

`TestOperatorMistakes` once failed an attach after 76 attempts, with `GOMAXPROCS=32`, ten tests at a time, and two other test processes and a build on the same seven cores. A node then needed 8 to 20 s from its start until it joined.
The three minutes covered eight faults and two outages of the catalog of 20 to 45 s. Between those, attaches succeeded, but rarely within the attempt's timeout, which starts at 50 ms and had grown to 3.8 s.
The logs show no wait that did not end. The test is unchanged. The package runs one test per core, and each has five to seven nodes, so it depends on what else runs.

## A log without a readable superblock

In one of 21 runs of seed 4, a node lost `superblock.0` of its log, and then got bad sectors in `superblock.1` and in a log file, probably its last. Its log store failed to load for ten minutes, and the status said "repair the disk".
No promise was violated, but the wait for `healthy` timed out. A first guess was that the node never gives up a superblock. It does after two minutes, if it can read an end of any log file; otherwise the whole disk may be out, and it waits for the operator.
The simulation had no such operator. It now removes the superblock that the status names, only if no log file has a readable end, so a node that waits without that reason still fails the run.
With every page of the log forced bad, the simulation failed without that step, and four seeds passed with it. That the original run had this state is inferred, because its disk was not kept.
