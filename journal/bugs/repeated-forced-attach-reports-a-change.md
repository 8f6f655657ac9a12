# A repeated forced attach failed against its own attachment

Found by a model reading the retry code, and shown in tests only. A forced attach took effect, its reply was lost, and the retry on another node answered "has changed since".

**Cause.** The precondition had the epoch from before the first attempt, and only a retry on the same node counted as a repetition.

**Fix.** A forced attach also accepts the epoch of an attachment that has its request hash.

**Tests:** `TestRepeatedForcedAttachTakesOverItsOwnAttachmentOnAnotherNode`, `TestRepeatedRequestSucceedsWithItsFirstPrecondition`.
