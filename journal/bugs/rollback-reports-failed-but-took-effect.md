# A rollback reported a failure after it took effect

Found by a model testing connectors. The reply to a claim's restore was lost. The claim showed `Failed` and no undo time, although its volume was rolled back.

**Cause.** The repeated request failed its precondition, because the first attempt had raised the epoch.

**Fix.** That of [the repeated restore](restore-runs-twice-after-failover.md): the repetition returns the first result.

**Cost:** none beyond that fix.

**Test:** `TestRepeatedRestoreRequestReturnsItsFirstResult`.
