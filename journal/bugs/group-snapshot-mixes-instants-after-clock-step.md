# A group snapshot mixed instants after a clock step

Found by a model testing the core with a record check. After a forward step and its correction, a [group snapshot failed](group-snapshot-fails-after-clock-step.md) for its second volume. The advised repetition succeeded once the first snapshot's time had passed, with contents 17 s apart.

**Cause.** A request for any refused instant succeeded if the snapshot existed with that time. That was meant for an instant that has expired since.

**Fix.** It succeeds only for an expired instant. An ambiguous or future one stays refused.

**Cost.** The repetition for a correct snapshot also fails if its instant has become ambiguous. The snapshot remains usable.

**Test.** `TestSnapshotAfterACorrectedStepDoesNotCountAsItsInstant`.
