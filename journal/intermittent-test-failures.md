# Intermittent test failures

CI runs several hundred process tests once each, and one or two failed in every run. The packages were then run in loops,
on 8-core machines and on 32 cores with a load average of 100 to 600. Repeating a failed test was rejected: two causes were in the product.

| Symptom | Cause | Change |
| --- | --- | --- |
| "data directory is in use" after a kill | `dev status` reported a node as stopped once its main thread was exiting. The last thread closes the files. | A node counts as running until its last thread has exited. |
| A cold start waited for three voters | Probably the same: the test restarts them directly after the kill. Their logs were not kept. A port collision was a first guess, without evidence. | The test prints those logs. |
| A timeout named the wrong cause | The deadline cut the last search short. gRPC compares the deadline with the clock, so it fails before `ctx.Err()` does. | The client compares it too. |
| "target is busy" in `NodeUnpublishVolume` | Inferred: a child of a parallel test holds copies of all descriptors between fork and exec. | The test waits until the mount has no open file. Holding `ForkLock` during I/O would deadlock tests that restart a node under a blocked write. |
| "the workload never exercised single-writer" | Ten faults ended before the first fenced write. | A campaign injects up to 40 more faults until each promise was checked. |
| A closed client's write was admitted | The test closed the client and opened the gate during one admission attempt, which correctly counts as earlier. | The test waits for the attempt. |
| A restore "sent to a-4" failed on an isolated node | Clients learn all members and hedge after 25 ms, so a test's client of one node could use another. | Its dialer reaches only that node. |
| Most voter tests timed out together | Probably their syncs, on a disk shared with linkers | Their data is in memory, like that of the other test clusters. |
| `TestRestorePassesVolumesWithUnreachableIndexes`: "some deletions did not block", in 6 of 79 runs with `-race` under load | A writer publishes its attach event after the export, which replaced the root that the test blocks. A recovery by the maintenance scan was a wrong first guess: without scans, 9 of 151 runs failed. | The fixture waits for that event. 160 runs passed. |

`TestResumedRecordCompletesAnInterruptedMove` kills the recorder at a move's offer and expects the clusters to finish that move. A quarter of the recorder's moves raced with an abort.
Once the abort won, and the recorder had prepared a second move when it was killed, which nobody committed. The race is now the separate action `abort`.

The race detector itself crashed in 2 of 5 runs of `internal/data/writelog`, in `runtime.(*timer).maybeRunChan`. Go 1.26 gives all timers of a `synctest` bubble one detector context,
which two threads can use at once. Packages that mostly run in virtual time now use `-cpu 1` with `-race`. That does not suit `internal/volumes/volume`: it took over 6 minutes, and two tests timed out.

A node once exited with status 1 during `TestDirectWritesUnderRandomFaultsAndGarbageCollection`, before the changes above. Its log was not kept, and the exit was not reproduced. The cause is unknown.

Two timeouts remain, each seen once under extreme load: `cluster pair` gave up on a peer that missed a probe, and
`TestCommitsApplyExactlyOnceUnderRandomFaults` needed over 90 s at a load average of 280 on 8 cores.

## The refused restore test

CI once refused `TestRestoreOfThePreviousReleaseFindsAnOmittedPeerAndKeepsAReturnedVolume`, and its output is not in the repository, so the cause is inferred.
The test kills five nodes of 0.1.0, and at once runs `cluster restore`, which locks their directories. That is the first row of the table.
A script killed five such nodes, polled `dev status` until none ran, and tried the locks, at a load average of about 110 on 32 cores:

| `dev status` of | Rounds with a locked directory |
| --- | --- |
| 0.1.0, which the harness used until `d190cd2` | 4 of 12 |
| Today's binary | 0 of 12 |

The whole test did not fail: not in 30 runs with the binary of `d6f845c`, and not in 24 with the old wait put back. Those runs shared four cores, where
the next command starts later than the script's lock.

## The model test under the race detector

`TestVolumeMatchesModel` timed out in a CI run on a loaded machine, after about 60 of its 100 runs, which shared one timeout of two minutes.
The product had not become slower: without the detector and with one seed, the test took 7.2 s at `d6f845c` and 7.4 s now. Each run now has that timeout.
A hang still fails the test, but the total time is no longer limited.

## A hang in the device tests

`internal/export/device` once hung in a cleanup. A child of a parallel test was in `bdev_release` at its exec, and waited for the one write of a device whose server had closed. The cleanup waited for the holder,
probably because that child also had a copy of the previous connection to it. Only `TestFindUserDoesNotWaitForWriteBackOfOpenDevice` left a dirty page, and it now syncs after its assertion.
A node opens its devices only in child processes.

## A refusal that ended by itself

`TestLargeWritesDoNotFillTheDisksWithLogs` once timed out while it waited for `writes_refused`. Its writers had stopped at "a write needs 34 MiB, and can have 34 MiB". The status reports a refusal only while
that write still would not fit, so less than 1 MiB of returned space ends it. This cause is inferred from the logs and the code. The test now writes again, at most three times, while the status reports no refusal. The pool must hold one write before that.

## Logs of failed tests

The process harness kept whole logs only with `VARVE_TEST_LOGS`, and none if the test binary timed out or the cluster's stop failed. Its cleanup process now copies them
unless the test reports a pass. The fault testbed kept its logs, but printed none, and a CI machine does not outlive its run.
It now prints the end of each. Daemons and CSI drivers keep their whole logs too. The other harnesses log to the test's output.

## The short tier

With a warm build cache on two cores, the packages outside `test/` took 373 s, of which `internal/cluster/voter` ran for 213 s.
`-short` skips the tests that start a cluster or SPIN, in the few functions that start them, and `./...` takes 176 s.
Compiling and linking all tests without a cache takes 12.5 CPU minutes. CI has no step for `-short`, because the full run includes its tests.

## A status that was read before the replay

`TestRestoreOfTheFirstReleaseReportsAnArrivalAndKeepsTheOlderCopy` took the rename of one volume for the end of the replay, and once found no warning about the other.
A selection of owners that overlaps `cluster pair` already asks the new peer and renames; the replay with that peer follows. With a delay of 3 s before the selection, the test failed 4 of 4 runs.
It now waits for the same warning, and passed 4 of 4 with that delay.

## A rollback that showed a later write: unexplained

On one machine, `TestWaitingRollbackOverwritesNoLaterRequest` failed in both runs of its whole package (`16508201`, `ffec88dd`). After a restore to an instant between two writes 1 ms apart, the volume read as the later one.
The audit log had the right instant. There, 12 runs alone passed, as did 288 views and 228 restores between such writes. On another machine, both commits passed the whole package, and the next one 30 runs at a load average of up to 680.

| Guess | Check | Result |
| --- | --- | --- |
| An earlier test's failure, which preceded both | The same failure, then this test | Passed |
| A read returns a pooled buffer that it has not filled | Read each completion of `tail.Read` and `StartGetMany` | None skips a block |
| The old writer's publish follows the restore | Read the publisher's retries | They drop published sequences, and require the epoch |
| The tail of a restore on a full pool has one record too many | Read `replayTimeline` | It ends at the last replayed record |
| The estimate of cluster time is too early | Read the probes and the boot clock | Its upper bound is never below a voter's clock |
| The wall clock stepped | Sampled its offset to the monotonic clock on both machines, though not during a failure | No step |
| The first machine's virtual cores disagreed about the time | That machine no longer exists | Not checked |

An error of 0.3 ms between the test's clock and the node's suffices, and the guarantees allow for that. It is the only guess left, and no finding.
The test now logs the history and the view of each instant when it fails, which separates a stamp from a restore and a read.

A second model then forced each clock fault just before the three writes, three times each, on six processes:

| Fault | State at the instant after the second write |
| --- | --- |
| All wall clocks step forward by 3 or 90 ms; the writer's monotonic clock loses 3 ms, as on a core that lags | **The third write, as in the failure** |
| All wall clocks step back by 3 ms; the writer's monotonic clock gains 3 ms | No write |
| The first row's faults, by 300 ms | Right |
| Only the writer's wall clock, or those of two voters, step by 3 ms | Right |
| The writer's process stops for 300 ms, has just restarted, or is killed after the writes | Right |

Reading excluded the other causes. A slew moves the wall clock and the monotonic one alike. The test uses no device, and so no page cache, and the block caches are keyed by hash.
Each partial write has its own block and a time in nanoseconds, and a fence publishes the whole log before the restore, so no attach replays the third write.
So a clock error below the 100 ms that members tolerate is the only known way to this symptom. That it occurred on that machine remains unproven. [Small clock faults](small-clock-faults.md) no longer have this effect.

## A declaration that waited for the quorum that waited for it

The same code passed one full run, and failed two tests in the next (`a8534a23`). `TestSimulation/seed=6` found [a wrong answer](bugs/standby-followed-a-former-copy.md).

`TestNodeReplacementUnderFaults` timed out while the cold start waited for a node that `node remove --destroyed` had named. The first guess was a declaration lost with an older disk.
The audit log showed instead one request that had run for three minutes. It had found a quorum, two voters had then stopped, and its read of the cluster lock waited for the catalog, before any voter had the declaration.
The client stayed with that node, because no other was ready. With the removed node paused, which widens the window to 1.5 s, 3 of 3 runs hung in that read; with it killed, 0 of 15.

| Option | Result |
| --- | --- |
| Declare first, and check the lock afterwards | Rejected: the voters cannot withdraw a declaration that the lock refuses. |
| A timeout on the check | Rejected: on a locked cluster it can list all volumes. |
| **Cancel each catalog step once a read takes 5 s, and return `UNAVAILABLE`** | Chosen. The client's next attempt takes the path without a quorum, and all 3 runs ended. The cold start is unchanged. |

## An advance of the test's clock that looked like a correction

`TestClockSteps`, seed 213, once found refusals 5 s beyond the permitted range. After a step back of 3 h, the test advances all clocks by 3 h, and had killed all nodes before their next save of the time, which is due every 5 s.
No node can tell that from a correction of the step during the outage, so the refusal is right. With the kill directly after the advance, 4 of 4 runs failed. The test now writes for 10 s after such an advance, and the same 4 runs passed.

## The voter tests on an overloaded machine

Nine tests of `internal/cluster/voter` once failed together. Every error was an expired deadline or wait, and none a wrong result. The clusters whose logs were read, among them one of a single node, stalled in the same half minute.

## Two findings of the simulation's checkers

**Seed 2006** reported a lost write. A forced promotion had served it, which marked it as moved. The source, not yet fenced, then lacked it after a restore of its own catalog. Both are permitted, and the promoted volume had the write.
A read of a forced promotion now marks a write only for that lineage and later ones.

**Seed 8** reported a refusal from 0.7 to 1.1 s after three voters had resumed from a pause of 0.4 s. The writer had followed the step, wrote once more, and was cut off. Its recovery sees only the last published timestamp, which does not show that,
so it refuses the unpublished writes. The checker accepted refusals after a step only if that exceeded 2 s. It now also accepts the documented 2 s plus the step after a smaller one.
A longer unpublished tail was refused whole, until the writer [recorded that it had followed the step](intermittent-fault-tests.md#a-recovery-that-refused-the-whole-log-after-a-step).

## A pool that did not fill in time

`TestRewritingVolumeIsRefusedBeforeOthers` once exceeded its three minutes, in a full run beside other fault campaigns, at a load average of about 300. The writer's dump showed a publish in progress and no blocked write, and collections had just become frequent, as they do before the pool fills.
The suspect was the [longer congestion](capped-disks.md). But the builds before and after that change took the same time: 7 to 10 s alone, and 56 to 61 s beside eight busy loops per core. So the machine's load is the likely cause, and the test is unchanged.

## A disk without a last copy

`TestLockedClusterGivesUpNoDiskWithALastCopy` once saw the removal succeed. It assumed that one write of 16 MiB leaves some block only on three extra disks, but a node selects the disk for a whole put, and there are few.
In 80 concurrent runs, 23 removals were accepted, and each of those volumes read back whole without the three disks. So the product was right. The test now publishes 64 parts separately, keeps its assertions, and passed 30 of 30 runs.
That made the precondition likely, but not certain. The test now writes parts until the pack files show a block on the three extra disks and nowhere else.

## A comparison during a test's sweeps

`TestOwnerThatMissedSweepsIsNeitherScannedNorCopied` failed 29 of 300 runs. Its kill started a comparison of the two other owners, which overlapped the sweeps that followed at the same virtual instant, and copied garbage back.
The recorded summaries then matched nothing, and the repair compared in full. That loses nothing, and a real kill during a sweep can probably cost the same. The test is about an owner that was down before the sweeps, so it now lets that comparison end first.
Waiting after the sweeps instead, for the watch of the record, was the wrong guess: 9 of 80 runs failed.

**Still open:** 4 of 300 runs then read 962,560 bytes, against the limit of 960,000. In the traced ones, both other owners compared before the restarted one had caught up, and none compared in full. The limit is unchanged.

## Process tests in loops

`TestNodeThatIsKilledDuringADiskChangeKeepsEveryCopy` failed in CI and in the first run of a loop. The cause was [in the product](disk-changes.md#a-crash-at-each-step).

`TestColdStartWithVotersAtNewAndSwappedAddresses` failed once, with 550 runnable threads on 8 cores. It asked for the status while its nodes were still starting, and that command gives up after 15 s.
It now waits until they are ready, as does the other test that starts all nodes itself.

Reading found two more assumptions, which no run has violated:

| Assumption | Change |
| --- | --- |
| A process is paused when `kill` returns. Its other threads run until one takes `SIGSTOP`. | The harness waits for a stopped thread. |
| `cp -a` succeeds on the pool of a running node, whose temporary files come and go. | The test repeats the copy. |

### Sessions share the cores

The kernel's autogroups give each session an equal share of a busy core. Every node of `dev up` has its own session, while `go test`, all test binaries and their other children have one together.
Beside about 30 local clusters on 8 cores, `test/formats`, whose nodes are plain children, took 797 s. In CI, `test/e2e` ran 32 tests at once, and so 160 such sessions beside three other packages.
It now runs one test for every three cores. No failure in CI is proven to have had this cause.
