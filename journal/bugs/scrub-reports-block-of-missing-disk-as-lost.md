# A scrub reported the blocks of a missing disk as lost

**Symptom.** `cluster scrub` reported a block as lost while a node ran without the disk that had its last copy. The check after three losses did the same, and then counted as complete.

**Cause.** `pool.Client.Locate` answered "unknown", and the walk converted that to "lost" on purpose: only a lost block was recorded, so nothing else kept the cluster unhealthy and the drain of that node waiting.
Its tests found two more cases of the kind:

- A block whose only copy was on a node that was down was unavailable, but unrecorded. The cluster turned healthy when that node was replaced.
- A delisted node was awaited only while it was down. Between its return and the next table, a get or a walk concluded that its blocks were absent.

**Fix.** The walk takes the answer of `Locate` as it is. The catalog records the unknown blocks beside the lost ones. While there are any, the cluster is unhealthy, a node with a missing disk is not drained,
delisted nodes are awaited, and the walk is repeated. A search asks the delisted nodes that are up. The pool server alone says whether a node lacks a disk.

**Rejected.** Asking every node about each missing block would cost 400 messages per lost block. A node that is listed and has strays already keeps the automatic walks from starting.

**Tests.** `missing_disk_test.go` in `internal/data/repair`. All of them fail without the fix.
