# Two faulty voters could both give up the newest log

Suspected by a model reading [the previous fix](passing-read-error-gives-up-newest-replica.md). A test reproduced the two decisions. No run with real processes lost a commit:
its third holder must have an older disk, and the other voters must start before the next poll reverses the decisions.

**Cause.** After a write error or a failed load, a voter still reports its log. Two such voters counted each other as intact.

**Fix.** A voter reports its fault before the survey on which it decides, and no other counts its replica as intact. The fault ends once all files were read and written again.

**Cost.** If two faulty replicas have the newest log, the cold start waits until one recovers or both are released.
That wait is necessary: the faults may pass, and the third holder of the last commit may have an older disk. The status names both nodes.

**Test.** `TestFaultyReplicasDoNotCoverEachOthersLogs`, `TestColdStartProceedsAfterTheReleaseOfTwoFaultyReplicas`.
