# A scrub could put purged data back behind an erasure

Found by a model from reading. The shared walk of a volume's snapshots, and the check after crashes, pinned nothing. If the last snapshot of a purged volume was deleted and `cluster gc` ran meanwhile,
the walk met half-swept blocks, read them from a remaining holder or its cache, and put them again under the new generation. The cycle saw no pin, so it printed no warning.

**Fix.** Such a walk pins its volume or first snapshot before its first repair, and repairs nothing if that is gone. A walk without findings still costs no transaction.

**Test:** `TestSharedWalkRepairsOnlyWhileItsSnapshotExists`.
