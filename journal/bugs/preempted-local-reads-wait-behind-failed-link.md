# Preempted local reads waited behind a failed link

Found by a model testing the clients and connectors. Reads of 40 moved volumes waited for a link. After three nodes had paused for 4 s, those of a local volume took over a minute.

**Cause.** The pause got them [preempted](waiting-reads-block-other-volumes.md). Their repetitions then took turns with the blocked reads, which hold the quota for up to 32 s each.

**Fix.** Exports whose last repetition was preempted too share three quarters of that quota. One completed repetition lifts the restriction.

After an outage of over 6 s, a local volume counts as blocked too, and waited for a turn. So half of the blocked exports' quota is kept for one read of each, which completes as soon as its backend answers. The table has the longest wait of 128 local reads after outages of 8, 12, 20 and 45 s, from one run each in virtual time.

| Blocked exports | Before | After |
| --- | --- | --- |
| 40, with 128 reads of 16 KiB | 17 s | 0 s |
| 40, with 16 reads of 256 KiB | 10 s | 0 s |
| 80, likewise | 39 s | 18 s |
| 200, likewise | 59 s | 49 s |

With real processes, 40 moved volumes and a pause of 12 s, one run each took 4.1 s before and 0.5 s after.

Beyond about 45 blocked exports with reads of 256 KiB, one read of each no longer fits, so they took turns. A read that waits for its turn now reads its range into a buffer of one block, and skips that quota once all of it has answered. Beside 200 blocked exports, the local reads then end within 3 s in virtual time. Reading only its first block would let the reads of a partly hydrated volume skip the quota too. Two other fixes were considered and not built. Shorter turns would never let a slow read end. A limit of one repetition per blocked export would double that number, but run all slow reads of a volume in sequence.

**Cost.** In virtual time, batches of reads that take 20 s each under memory pressure took 0 to 54% longer. Blocked reads of 32 MiB still leave only the reserve for small ones. A waiting connection has one more read of 4 KiB, outside the budget.

**Test.** `TestPreemptedReadsResumeWhileOtherExportsStayBlocked`, `TestReadsResumeAfterALongOutageBesideBlockedExports`, and `TestReadsResumeAfterALongOutageBesideManyBlockedExports`.
