# Restarts on a full disk kept a node from starting

Found by a model that followed a lead: restarts had once left the catalog down after about 1,370 commits on full disks.

**Symptom.** Another program took every free byte of five nodes. At the sixth restart, two exited with `boots.tmp: no space left on device`, and the cold start waited for them.

**Cause.** A start replaces the log's boot history. On a full disk it deleted an empty log file for that, and the other program took what it freed, until none was left. The commits played no part.

**Fix.** `boots.spare` holds the space. On a full disk it is overwritten and renamed, and a hard link keeps the previous file as the next spare, so no block is freed.

**Cost.** One small file. A directory of an earlier release gets it at its first start with free space. Once in 512 starts the history needs another block, and a start on a full disk then deletes an empty log file as before.

**Test.** `TestStoreOpensRepeatedlyOnADiskThatStaysFull`. The same nodes then survived 15 restarts, until the [voters' reserve](commits-use-up-reserve-of-full-voters.md) ended.
