# A repeated snapshot or clone request omitted a flushed write

Found by a model reading the fix of the [same bug in the CLI](repeated-snapshot-omits-flushed-write.md). A second `CreateSnapshot` or `CloneVolume` of the present returned the first one's copy, although the source had been written since.

**Cause.** The server could not tell a new request from one whose reply was lost.

**Fix.** The record stores a hash of the request ID in `varve-attempt`. That request gets the copy; any other gets it only if its size and blocks equal the source's, and otherwise `ALREADY_EXISTS`. Comparing always was rejected: a failover under load would fail. An earlier release stores no hash, so a repeated attempt also accepts a record without one that is no older than the request's stamp. The CSI driver answers `ALREADY_EXISTS` by listing again, and so stays idempotent by name. `varve verify` now repeats a call under one ID.

**Cost:** one field per record, and a diff up to the first difference. A client without `varve-attempt` gets an error if its reply was lost and the source has changed.

**Test:** `TestCopyOfThePresentIsReturnedOnlyToItsRequestOrWhileCurrent`.
