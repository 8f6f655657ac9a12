# New ambiguous ranges refused old history

Found by reading the code behind the lock. It was not run on processes.

**Symptom.** Beyond 256 ambiguous ranges, a volume joined its two oldest, however far apart they were. Each interrupted move that ends with `cluster unpair --destroyed` adds a range, also in a locked cluster.
So an administrator could make all instants between an old range and the present unrestorable, and the remedy, a salvage, waits for the unlock.

**Fix.** The two closest ranges are joined, as for the gaps of the retention clock. Each join then refuses at most 1/256 of the span of the ranges.

**Test.** `TestBurstOfAmbiguousTimesRefusesNoEarlierInstant` in `internal/cluster/catalog`.
