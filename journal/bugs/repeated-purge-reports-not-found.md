# The retry of a purge reported "not found"

Found by a model testing the fixes of requests. After a lost reply, the next attempt of `volume purge` failed with "not found", so the list of what still keeps the data was lost too. It would also purge a later deleted volume of that name. The deletion of the last snapshot of a purged volume failed in the same way.

**Cause.** Both requests remove the volume record, and each attempt resolved the name again.

**Fix.** Their transaction stores the hash of the request ID with the volume's ID, ancestry and imports. A later attempt finishes the removal of that volume, and lists its retainers. Accepting "not found" in any repeated attempt was rejected: it would report a mistyped or moved volume as purged.

A new command for a volume that no longer exists is another request, and reports "not found".

**Cost:** one more key in the transaction, and one read per repeated attempt. The catalog keeps the last 16 requests in each of 256 buckets.

**Test:** `TestRepeatedPurgeReturnsItsFirstResult`.
