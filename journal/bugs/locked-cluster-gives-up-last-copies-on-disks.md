# A locked cluster gave up the last copies on unmounted disks

Found by an independent check of the lock.

**Symptom.** Three nodes started without their added disks. In a locked cluster, `node remove-disk --destroyed` succeeded on all three, and a scrub then reported 257 blocks of a snapshot as lost.
The advised restart with `--extra-disk` did not return them, because the node ignored the flag of any removed disk. And after any restart, a repeated `remove-disk` failed with "no such disk".

**Cause.** The method counted as one that "deletes no readable copy", although `node remove --destroyed` has a lock check for the same reason. One list both ignored flags and recognized repetitions, and each start pruned it for the first purpose.

**Fix.** While the cluster is locked, `--destroyed` needs a healthy status. The node ignores only the flags that it had at the removal, and remembers the last 64 removed disks separately.

**Test.** `TestLockedClusterGivesUpNoDiskWithALastCopy` and `TestNodeThatIsKilledDuringADiskChangeKeepsEveryCopy` in `test/e2e`.

**Related.** `TestDeclarationsWithoutQuorumGiveUpNoLockedCopies` failed once under load: for some seconds after a cold start, the catalog lists missing nodes as up, so `node remove --destroyed` accepted one of three.
It never accepted all three. The command now counts the nodes that do not answer as missing too.
