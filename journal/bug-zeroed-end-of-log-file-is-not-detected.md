# The zeroed end of a log file was not detected (partly open)

Found by a model fixing [a related bug](bug-zeroed-bad-sectors-restore-boot-history.md). Two holders of a log lost their disks. On the third, the end of the log file was overwritten with zeros, as by a disk rescue. The volume attached with 10 of 20 flushed writes, and the cluster was healthy.

**Cause.** Only a later group proved that an earlier one had been synced. A file without its last groups has the same bytes as one that never received them.

**Fix.** The file `counts` has a lower bound on each log file's synced entries. A start that finds fewer reports a loss. The same steps on real nodes now give `log records are lost`.

| Option | Result |
| --- | --- |
| Distrust every restarted member once two others are lost | Refuses the recovery after the promised loss of two machines and a restart. |
| Write the count in parallel with the commit | A power loss can keep the count and tear the commit. That false loss refuses the same recovery. |
| Keep the count in the log file | Zeros at the end would erase one in the last page. One in the header would rewrite the page that all entries depend on. |
| Sync the count after the commit, before the reply | Complete, but each commit waits for two syncs in series. Not built: it saves no data, and only reports a loss on three machines. |
| Write it unsynced before the reply | Complete for a killed process. A buffered write can wait for the file system's journal, on the thread that completes all commits. Not built. |
| **Write it in the background** | No commit waits, and no count exceeds the truth. |

**Cost.** Under load, up to 50 buffered writes per second and one sync per 2 s, each of one page per 256 log files. Commit latency [shows no difference](cost-of-correctness-fixes.md). A flipped bit in a file's last group now counts as a loss, like one in any other group. Older releases ignore the file.

**Open.** The count lags by about 20 ms when the process is killed and by 2 s at a power loss, or longer on a slow disk. Damage to only those commits, before the next start, looks like a torn write. So does any zeroed end if `counts` is destroyed too, or if an older release wrote the commits.

**Test:** `TestZeroedEndOfALogFileCountsAsALoss`, and `counts_test.go` in `internal/logstore`, in which `TestKnownIssueZeroedCommitDirectlyBeforeACrashIsNotDetected` and `TestKnownIssueZeroedEndIsNotDetectedWithoutReadableCounts` expect their failures.
