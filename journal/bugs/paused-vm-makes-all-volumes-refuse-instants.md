# One paused virtual machine made unrelated volumes refuse the instants of its pause

Found by a model that paused an idle guest for 20 s and then restarted the voters: 7 of 10 instants were refused.

**Cause.** The guest took its pause for a step of cluster time and stored it, and each process that started later inherited it.

**Fix.** [Such a step is local](../paused-machines.md#steps). It is never stored, and never applied to another writer's stamps.

**Test:** `TestStepIsLocalUnlessTheVotersHaveSeenIt`, `TestPauseWithoutAStaleStampLeavesAllInstantsRestorable`.
