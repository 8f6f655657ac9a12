# The status reported lost copies after a crash of all nodes

Found by a model testing recent fixes. For some seconds after all nodes were killed and restarted with intact disks, the status said that they had lost their copies, and that blocks may be lost.

**Cause.** A crash is recorded like a lost disk, because a recent image looks the same. So is the start of an empty store. The catalog marks the crashes as suspicions, but the status did not read that.

**Fix.** The status reports lost copies only if three losses are certain. A store that is empty, has its current serial and has found no damage is not one of them. Otherwise it says that the copies are not checked yet.
Only the text depends on this: the pool is unhealthy exactly as long as before, and the same walk follows. Recording an empty store as a suspicion was rejected, because it would change that walk.

**Cost.** Two optional fields in a node's report.

**Test.** `TestStatusReportsLostCopiesOnlyAfterThreeCertainLosses`.
