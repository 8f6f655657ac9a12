# Hung disk stays healthy and is never repaired

Found by a model testing disk faults. A disk completed no request, and the status stayed healthy.

**Cause.** Only a returned error changed the availability of the store.

**Fix.** Each disk gets a read and a synced write every 5 s. Such a check or an append that takes over 20 s makes the store unavailable until it ends. Excluding the disk was rejected: the engine cannot close before the operation ends, and exclusion becomes absence after ten minutes. [Reads of packs](hung-pack-reads-stay-healthy.md) were added later.

**Cost.** One small synced write per disk every 5 s. One stalled disk takes its whole node out of the pool.

**Test.** `TestStalledDiskMakesTheStoreUnavailableAndLosesNothing`.
