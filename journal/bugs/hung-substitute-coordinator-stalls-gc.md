# A hung substitute coordinator stalled garbage collection

Found by a model reading the [fix for a flapping coordinator](flapping-coordinator-starves-gc.md). It was reproduced only in one process, with an injected wait.

**Symptom.** While the cycle of a substitute hung on a node that was up and fully connected, no automatic cycle started. `varve cluster gc` did not wait for it.

**Cause.** The preferred coordinator waited without limit for a node that answered that it ran a cycle.

**Fix.** It waits for an hour or three times the last cycle's duration, whichever is longer, and then starts its own cycle. Two coordinators are safe.
The wait starts again whenever it restarts, or a check finds that it is not the preferred coordinator or cannot reach the substitute.

**Cost.** A substitute's cycle that is merely that slow is repeated. While the hang lasts, each automatic cycle is late by that wait.

**Test.** `TestAutomaticCycleReplacesTheHungCycleOfASubstitute` in `internal/data/gc`.
