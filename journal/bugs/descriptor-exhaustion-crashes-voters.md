# A lack of file descriptors ended voters

Found by a model testing resource limits. Nodes without a free descriptor exited with `failed to purge snap db file`.

**Cause.** Any error in the periodic purge of etcd is fatal.

**Fix.** `purgeFiles` runs single passes and retries at the next one. The next log segment is retried too, and any other fatal error [stops only the member](failed-catalog-write-ends-node.md).

**Cost.** None.

**Test.** `TestFailedPurgeDoesNotStopAVoter` makes the purge fail with a file that it cannot remove.
