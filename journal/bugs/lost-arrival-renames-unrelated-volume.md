# A lost arrival renames an unrelated volume

Found by a model testing the fixes of catalog restores, in 2 of 2 runs.

**Symptom.** Volume `u` arrived in cluster b under 0.1.0, and a catalog restore of b reported it as lost. A later restore of the paired cluster c renamed its own idle `u`, which had never moved, to `u-ID`. No data was lost. Moves under later releases do not cause this.

**Cause.** Since [an earlier fix](repeated-restores-lose-returned-volume.md), a lost arrival denies the name to every older copy. Without a manifest, `LostImport.CreatedAt` is zero, and `listLossClaims` matches by name alone.

**Fix.** The loss stores its source. Without `CreatedAt` it applies only in that source, in its own cluster, and in a cluster that knows a departure of that name. A real older copy has left its cluster, and the next cluster lists either that move or its own loss. Ignoring such losses was rejected, because that copy would attach as if it were current. So was a match in the direct source only.

**Cost.** An older copy keeps its name if no catalog and no node has any trace of its departure, as before the earlier fix.

**Test.** `TestLostArrivalRenamesNoUnrelatedVolume`.
