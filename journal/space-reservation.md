# Space reservation

## Problem

Release 0.1.0 learned of a full pool from a failed put, after it had acknowledged the writes. Each node guessed its log budget from its own disk,
but every volume could exceed that by 2 MiB and one request. After 50 volumes had filled 1,000 MiB disks, 49 restores were refused for good, because a restore
first publishes the tail. Fifteen writes of 32 MiB filled 300 MiB disks with logs alone. One volume that rewrote itself stopped all others.

## Options

Only the chosen ones were built. The others were rejected by reasoning, so they have no numbers.

| Question | Option | Result |
| --- | --- | --- |
| Who grants space | Each holder, in its put replies | State per pair of nodes, nothing for a writer that has yet to put, and a full owner blocks although a spare has room. |
| | A counter in the catalog | Transactions in proportion to the write rate, and acknowledgements would depend on the catalog. |
| | **An unstored ledger on one voter** | One small message per node every 2 s, or every 100 ms on small or nearly full disks. It sees all disks, so it can model the spares. |
| Restore on full disks | Order it after the sealed, unpublished tail | A new stored state that reads, clones, snapshots, moves and GC must all understand. It still needs space for index pages. |
| | **Make every tail publishable** | No other code changes. The ledger covers the cluster's own writes, and spare packs cover other programs. It costs the size of the log again. |
| Other programs | Delete a large allocated file on demand | The other program can take the space first. |
| | **Rename an allocated file to a pack** | The space is never free. Up to half of a 4 MiB spare pack can stay unused. |
| Whom to refuse | Ratio of recent to usual rate | A refusal lowers the ratio, so the volume returns and fills the rest. An idle volume's first write has an infinite ratio. |
| | **Bytes beyond twice the usual rate, against a bound that falls with the free space** | One order across the cluster with no per-volume message. A refused volume is judged by its rate at the refusal while it keeps trying. |

A volume that has always written flat out has no excess. A second bound therefore refuses whatever would fill the rest in 10 s.

The first version subtracted the reservations from the free space for these bounds. Blocks that are stored but unpublished then count twice, so a volume
could be refused and then accepted again after its publish. The bounds now use measured space. Reservations are at most half of it, which limits the overshoot.

## Results

Single runs of five nodes on tmpfs, on a loaded machine. Overwrites filled 1,000 MiB disks with 3,560 to 3,760 MiB of pool files in all. Then 50 volumes were restored in 0.7 s,
and 1,000 in 6.7 s. Writes resumed on the same connection 0.4 s after another program's files were deleted. The cost per write was not measured.

## Faults found in review

**A discard could follow a refused write**, and so could any write once 500 ms had passed. The NBD server now fences by stream position: after it has written the reply, it adds `SIOCINQ` to the bytes read,
and refuses every change that starts below that sum. Those refusals do not move the fence, or a full queue would never resume. The reply is withheld for 20 ms, so that a client that sends before it reads is covered too.
On an overloaded machine, a small write behind a refused 32 MiB one once succeeded. The server had been paused during that payload, so the volume's 500 ms had probably ended, and the client
was over 20 ms late. The reply is now withheld for as long as the refused payload took, up to 1 s. A write that is still inside the client after that cannot be told from a new one.
The write and the count are two system calls, so one error is unavoidable. Counting first can miss a request, which leaves a gap. Counting second can refuse a request that answers the reply:
64 of 300 immediate discards, with a load of about 100 on 32 cores. The second error loses nothing, so it was chosen.

**On a full XFS, all five catalog members stopped**, and the restore hung. XFS fails `fallocate` without free space even for an allocated range, whereas ext4 and tmpfs succeed.
The member now checks the file's allocated size after that error.

**A reattach could end a refusal.** The catalog held the decayed rate, not the rate at the refusal. A volume is refused exactly at its bound, so a second of decay suffices after a slow fill. Both are now stored.

**A paused ledger froze the limits for the 2 s timeout**, and the local log limit that followed could be below the node's usage. With ample space, a node now applies its local limit after 50 ms, and never lowers its log limit.
This was found by reading; no delay was measured.

**Log noise.** At its size limit the log fails to grow once per recycled file, which is backpressure: 320 messages in one run with 1,000 volumes. Each kind is now logged once a minute.
The pool also became full for 100 ms at intervals of 1 s, the period of the spare pack resize, during which a pack counts as neither free nor spare. The measurement now excludes a resize.

## Limits

- Without a ledger, a node falls back to a sixth of its own free space, so that a partial partition does not stop it. Only the reserve and the spare packs protect the tails then.
- Only the 500 ms of a refusal cover other connections, FUSE devices and a client's own queue, and only their data writes.
- A tail on disk needs no change of the protocol: `Measurement.Free.LogBytes` is already disk space. Only the usage that the writer reports is a memory estimate.

## A restore exhausted the reserve of a full XFS

`TestRestoreWorksAfterAnotherProgramFillsTheDisks` failed only in slow runs. With six copies on two cores, all five that finished failed. A trace of the appender showed:

| Cause | Evidence | Fix |
| --- | --- | --- |
| A rename adds its directory entry first, and fails if the directory must grow. Each failure dropped a spare pack. | 26 failed renames, all in directories of eight entries. A script reproduced it on an empty XFS. | Four empty placeholder files are removed one per failure, and the spare pack stays listed. |
| The first put of a new GC generation replaces the disk label, which needs a new file. Only a slow run has a cycle before the restore. | One traced run failed without any refused index page. With a cycle added to the test, the old code failed in 25 s. | On `ENOSPC` the label, and the serial, are overwritten within their sector. |
| Compaction could take spare packs, sealed the active one, and deleted one more after each failure. | One such take in the trace; the rest by reading | It takes none, deletes one at most, and extends the allocation of the last one by what it appends. |

Trimming and stamp raises now leave half of the index's spare packs to commands. Tails may use the other half, which makes up for the one that compaction deletes.
Wrong guess: appends to allocated space fail. All 838 synced appends to each renamed file succeeded. Spare packs with their final names would need no rename, but pack numbers must rise across all disks.

When the other program also took the space that compaction had been given, every node's compaction failed, and with them `cluster gc` (3 of 6 runs). That is now a problem in the cycle's report.
The test then passed 6 of 6 runs. One limit remains: a restart seals the active pack, so each restart on a full disk wastes the rest of one spare pack.

## Hysteresis

A volume is refused as soon as it crosses its bound, so any small gain of free space ended the refusal. A test twice saw it write again after a detach.
The first guess, released reservations, is wrong: the bounds use measured space. What raised that is not known. A volume that was refused for its rate needs a quarter of the protected space more.
The first version lost that margin after a refusal for size, and applied it after a reattach whatever the cause. The cause is now kept and stored.

That test also once saw no refusal within its 3 minutes. Five copies on one loaded core all repeated that. Their packs grew by about 0.8 MiB/s per node until the timeout, so the disks were not yet full.

## A rate for a volume without one

A busy volume accumulates up to 7.5 s of its writes as excess in its first 30 s. A reattach or a move keeps the stored rate. A volume of release 0.1.0 now derives one from its time index,
in the background, and a clone starts with that of its source. A new, empty volume still has none.
