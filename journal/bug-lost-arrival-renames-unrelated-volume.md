# A lost arrival renames an unrelated volume

Found by a model testing the fixes of catalog restores, in 2 of 2 runs. **Open.**

**Symptom.** Volume `u` arrived in cluster b under 0.1.0, and a catalog restore of b reported it as lost. A later restore of the paired cluster c renamed its own idle `u`, which had never moved, to `u-ID`. No data was lost. Moves under later releases do not cause this.

**Cause.** Since [an earlier fix](bug-repeated-restores-lose-returned-volume.md), a lost arrival denies the name to every older copy. Without a manifest, `LostImport.CreatedAt` is zero, and `listLossClaims` matches by name alone.

**Examined, and not built.** Ignoring such losses would let a real older copy attach as if it were current. So would a match in the direct source only, for a volume that came through several clusters.

**Test.** `TestKnownIssueLostArrivalRenamesAnUnrelatedVolume`.
