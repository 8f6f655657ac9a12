# The zeroed end of a log file was not detected

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model fixing [a related bug](zeroed-bad-sectors-restore-boot-history.md). Two holders of a log lost their disks. On the third, the end of the log file was overwritten with zeros, as by a disk rescue. The volume attached with 10 of 20 flushed writes, and the cluster was healthy.

**Cause.** Only a later group proved that an earlier one had been synced. A file without its last groups has the same bytes as one that never received them.

**Fix.** The file `counts` has the number of each log file's synced entries. A start that finds fewer reports a loss. The same steps on real nodes now give `log records are lost`.

| Option | Result |
| --- | --- |
| Distrust every restarted member once two others are lost | Refuses the recovery after the promised loss of two machines and a restart. |
| Write the count in parallel with the commit | A power loss can keep the count and tear the commit. That false loss refuses the same recovery. |
| Keep the count in the log file | Zeros at the end would erase one in the last page. One in the header would rewrite the page that all entries depend on. |
| **Sync the count after the commit, before the reply** | Complete, but each commit waits for two syncs in series. Nothing cheaper is: unless something is stored between the data sync and the reply, a torn commit and a damaged acknowledged one can leave the same bytes. |
| Write it unsynced before the reply | Complete for a killed process. A buffered write can wait for the file system's journal, on the thread that completes all commits. Not built. |
| Write it in the background | The first fix. No commit waited, but the count lagged by 20 ms at a kill and 2 s at a power loss. After a power cut directly after the last write, real nodes still attached with 19 of 20 writes. |

**Cost.** One more synced direct write of a sector or page per commit group. A flipped bit in a file's last group now counts as a loss, like one in any other group. Older releases ignore the file.
The table has three alternating runs of 4 s of the benchmarks in `internal/data/writelog`, on four cores and one virtio disk that other jobs also used, so they are noisy. No whole cluster was measured.

| Measure | Count in the background | Count before the reply |
| --- | --- | --- |
| `CommitLatency/fault=none/sends=4`, p50, µs | 838, 1,269, 781 | 1,650, 1,517, 1,356 |
| p99, µs | 5,115, 6,004, 4,022 | 5,621, 6,120, 6,353 |
| CPU per write, µs | 657, 732, 623 | 780, 740, 676 |
| `ThroughputAtDepth128/direct`, writes/s | 58,720, 39,877, 52,866 | 29,308, 41,084, 46,844 |

A zeroed end without counts is [another bug](zeroed-log-end-with-unreadable-counts.md).

**Test:** `TestZeroedEndOfALogFileCountsAsALoss`, `TestZeroedEndOfALogFileCountsAsALossAfterACrash`, and against a false loss `TestPowerLossAtAnyWriteOfAStartOrCommitIsNoLoss`.
