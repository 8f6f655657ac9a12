# Suspicions that led to no fix

Models raised these from the code, the manual or a single run, and other models examined them. A suspicion that proved real has a file in `bugs/` instead.
Most of the evidence below is reading, which is weaker than a run.

## Refuted

| Suspicion | Evidence |
| --- | --- |
| The abort of one volume of a group move leaves the others `warming`. | It does, in a run with a paused destination. The command fails and names the aborted volume, and fences no writer. The others are in the documented state of an interrupted command, and its repetition moved all three with their content. |
| A detach hangs beside a hung loop device of another program. | In a guest, a loop device's FUSE server was stopped: when idle, with writes in flight, and with two blocked `losetup` commands. Each detach succeeded in about 3.5 s instead of 1.4 to 1.8 s, which is [the bounded cost of the query](bugs/detach-ignores-loop-device-of-container.md). |
| The `csi` role destroys history by deleting a snapshot that is older than the retention. | It can delete only a snapshot named `csi-...`, which Kubernetes requires. That stays recoverable for the retention, counted from the deletion, and a hold keeps it. `TestSnapshotDeletedByCSIIsRecoverableForTheRetention` shows both. |
| A forced attach renews its precondition and fences a successor. | By reading. It has not returned a writer yet, so it is concurrent with the attach that it fences. The same suspicion was [real for a detach and a delete](bugs/detach-renews-precondition-against-successor.md). |
| An attach checks for an unfinished restore outside its transaction. | By reading. The result equals an attach just before the first volume was restored. A restore of the same volume in between raises the epoch, and the attach is checked again. |
| A flipped bit in the last group of a log file gives a false `healthy`. | By reading. The scrub of a running node compares the count of synced entries (`verifyFile`), and after a restart `ListDegradedMembers` reports the segment until it is published. The same flip on all three copies, followed by a restart, looks like a torn write and is a silent loss. That takes three losses. |
| With nearly full, slow disks, writes hang instead of getting `ENOSPC`. | Ten volumes filled five disks of 400 MiB whose flushes took 30 ms. The slowest batch of up to 32 queued writes took 17 s. Every write had a reply, and every volume ended with `ENOSPC`. A write waits by design while destage can still free its space. |
| Log indexes and recovered tails need unbounded memory. | The writers' log budgets bound both. Five nodes with a budget of 512 MiB filled theirs without a catalog quorum: each stopped at 202,112 records, and peaked at 291 MiB or less. One node then took over all five tails, and peaked at 501 MiB. In nine further runs, eight such nodes were killed with 100 to 250 tails of 1 to 4 GiB in all, in writes of 4 to 256 KiB. In seven, one node then attached all volumes. The largest peak was 453 MiB. More tails on one node could exceed its budget, as [the manual](../docs/sizing.md#memory) says. |
| A log record that is unreadable on all its holders hangs commands for good. | With bad sectors under all four copies, an attach and a snapshot timed out, and the status named the volume and each disk. Once the errors ended, both worked and the data was intact. The wait is intended: a timeout would discard acknowledged writes after a passing error, so only `volume salvage` gives them up. |

## Examined, and neither refuted nor fixed

| Suspicion | Finding |
| --- | --- |
| A fenced writer whose monotonic clock missed a suspension answers stale reads. | True by reasoning, and not run. Such a machine misses the pause on its wall clock too, so only a quorum round trip for each read would prevent it. It remains an [assumption](../docs/guarantees.md#assumptions). |
| A peer can read any hash during a move. | True: `servePull` checks only the move. No fix was attempted. It needs a proof of reachability with each pull, which destinations of earlier releases cannot send. |
| A cold start just after a voter change never forms a quorum. | Not reproduced, and [narrowed](bugs/cold-start-after-voter-change-forms-no-quorum.md). It remains for a configuration that is known only from a replica or from an earlier release. |
| After `ENOSPC`, a later change succeeds and leaves a gap. | [Fixed for loop devices](bugs/loop-device-change-follows-refused-write.md). A request that is still inside the client at the reply cannot be told from a later one, on NBD too. |
| A request has no reply for 120 s after two nodes crash without file descriptors. | Not seen again in the runs for [that crash](bugs/descriptor-exhaustion-crashes-voters.md). |
| A node exits by itself in `TestDirectWritesUnderRandomFaultsAndGarbageCollection`. | Not seen in four more runs. The log of the only occurrence was not kept. |
| `TestColdStartWithVotersAtNewAndSwappedAddresses` fails now and then. | It passed 39 runs on four loaded cores, and 103 with six at once on two cores. No cause was found. |
