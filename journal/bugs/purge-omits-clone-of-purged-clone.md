# A purge omitted the clone of a purged clone

Found by a model testing history and GC. With `source`, `child` and `grandchild`, the purge of `source` listed no retainer once `child` was purged.

**Cause.** The search followed `Origin` through existing records only.

**Fix.** A clone stores its `Ancestors`. The list keeps the first and the newest 255, and a full one matches every earlier clone of the same first ancestor, so it may list too much but omits nothing. A clone of an earlier release gets the list when the record of its source is removed. A link that an earlier release has already removed cannot be recovered.

**Cost:** up to 2.3 KB in the record of a clone, and one listing of the volumes when the record of a clone is removed.

**Test:** `TestPurgeListsTheClonesOfPurgedClones`, `TestAncestorsAreBoundedAndOmitNoSource`.
