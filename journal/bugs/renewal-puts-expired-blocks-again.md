# A publish put expired blocks again after their collection

**Symptom.** Under the race detector, `TestExpiredWritesOfARefusedLogAreFreedAfterItsPublish` failed in 3 of 48 runs, and in 2 of 64 at `947b04c`. The block had the new generation, and a second cycle deleted it.

**Cause.** A tail with expired writes is published in several transactions. If a collection raised the floor before the last one, the publisher stored all its batches again, also the published ones.
The first guesses, a pin or a GC hold, were wrong: the failed runs had neither.

**Fix.** Published batches are not stored again. `TestCollectionDuringThePublishOfARefusedLogRevivesNoExpiredWrite` failed 10 of 10 runs without that. Both tests then passed 180 runs.
