# `cluster gc` kept purged data under a pin without a warning

Found by a model testing history and GC. A volume was purged while a scrub walked it. Neither the purge nor `cluster gc` reported anything, and all its blocks remained.

**Cause.** The cycle saw the pin and kept the erasure request, but added no problem to its report.

**Fix.** Each kind of pin of a volume without a root gives a warning, and so does a snapshot without a volume record. Backups, which the purge lists, and heat maps, which have no data, give none.

**Cost:** `cluster gc` also warns while a volume that has moved away is still hydrating elsewhere.

**Test:** `TestErasureWarnsOfEachRootThatAPurgeDoesNotList`.
