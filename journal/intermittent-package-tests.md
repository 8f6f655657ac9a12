# Intermittent failures of package tests

[The process tests](intermittent-test-failures.md) have their own entry.

## Lookups of changes that were in memory

`TestOwnerThatMissedSweepsIsNeitherScannedNorCopied` read 962,560 bytes of the index in 4 of 300 runs, against a limit of 960,000.
A window takes the same number of changes from each of 256 groups. Where one owner has a put that the other has missed, the other's window therefore reaches one change further back,
and the first owner looked that hash up in its index, in each of three windows and each of four comparisons. The order of the comparisons decided the sum.
Those changes were still in its list of recent ones, just outside the window. `ReadWindow` now looks there first. All of 300 runs then read 28,672 bytes.

## A deep queue that emptied

`TestDeepQueueMovesToTheFastestMembers` failed 1 of 300 runs. It permits 375 copies on the two slow members. In 300 traced runs, about half sent none, and the others up to 314.
A queue was deep only while it had more than 32 records. When both batches in flight ended together, the first requests of the refill went to the ring's successors again,
and as durability is in order, the whole queue waited for those and ended together once more. The members now depend only on the score of the recent requests.
All of 300 runs then sent no copy to the slow members. A client that sends 128 requests and waits for all had sent them 8 copies per burst. The effect on real machines was not measured.

## Found by repetition

Each test ran by itself, with 12 processes on five cores and `GOMAXPROCS` of 5 or 32. A test's runs were inversely proportional to the square root of its CPU time.

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `TestFastWritesEndTheFloorDelay` | 1 of 13 | A begin request arrived after the collector had stopped, and its session outlived the node. | A stopped collector refuses it. |
| `TestSalvageAcceptsNoLaterInexactTimes` | 16 of 600, then 0 | An ambiguity was recorded again after the salvage. By reading, a node can store it late, and a scan can read it just before the recording task clears it and ends. | The test waits for every node. A scan that overlaps that task starts no other. The two changes were not measured separately. |
| `TestDamageOutsideTheRecordsIsNoLoss` | 26 of 1,896, then 0 of 2,000 | The test closed the store before it had prepared the spare file that the test deletes. | The test waits for the background work. |
| `TestCycleDeletesNothingUnlessItsSweepIsPrepared` | 10 of 20 with 36 more processes | In real time, a loaded machine hedges the fixture's puts, and the extra copies arrive around the counts. `TestCycleWithoutSpaceForMarksDeletesAllGarbage` failed for that too. | Eleven GC tests that count copies run in virtual time. |
| `TestCheckAfterThreeCrashesWaitsForAMissingDisk` | 4 of 100, then 0 of 300 | The test recorded three crashes one by one in a repaired pool, and the resolver rightly cleared the first without a walk. A wait between them failed 5 of 5 runs. | One transaction records them, as in the test of three disk losses. |
| `TestSlowCommitsOfAnotherCauseDoNotSlowTheWork` | 1 | The model's step raced with the grant timer. In 40 runs, the rate of repair was 45.5 to 58.4 MiB/s, against a limit of 45. | The step waits for the timer. Every run gives 52.1, the former median. |
| `TestBlockedDetachedTasksDelayNeitherReadsNorServe` | 1 hang | All assistants were blocked, which let `Defer` accept a task, and there was no leader. A node would run it at its next event, or when the assistants end after 40 ms without misses. | The takeover alarm starts a worker for such a task. |
| `TestPurgeListsTheClonesOfUnknownDescent` | 1 | The test's removal of a record conflicted with a background update, probably of its usage. | It retries. |
| `TestTimeoutIsNotAttributedToAnOutageThatHasEnded` | 1 | Inferred, and forced in a new test: the deadline cut a ping before `ctx.Err()` showed it. | The failover's loop compares the deadline with the clock too. A first version returned before the context had ended, which turned the timeout into a cancellation. |
| `TestAsyncCommitsSurviveConcurrentSealsRotationAndClose` | 1 | `Close` fails the appends that wait for a file, as documented. | The test accepts that error, and requires that exactly the acknowledged records are stored. |
| `TestEachAbsentBlockCrossesOnce` | 4 of 100, 1 of 300 after the first change, then 0 of 600 | Inferred: late replies look like a source that paces, so demand reads repeat its pulls, as designed. And a hedged put of the present blocks can omit an owner, whose miss starts a pull. | The test's stores have a priority that is never paced, and it stores the present blocks on their owners. |

Two tests exceeded their timeouts beside 30 busy processes on five cores, and are unchanged: `TestColdStartProceedsAfterTheReleaseOfTwoFaultyReplicas`, at a lower priority than those,
and `TestRequestLimits` with `-race`, which needs 20 CPU seconds.
