# A view lacked an acknowledged write after a step back of less than 2 s

Found by a model that attacked the recovery's `ConfirmedTimestamp`, in virtual time: cluster time stepped by 1.9 s, a write was acknowledged, and a second later time stepped back as far.
A view of the instant just after that lacked the write, and was not refused. It was not tried with processes.

**Cause.** Only steps of more than 2 s made the repeated instants ambiguous. For smaller ones, a writer refused those of its writes since its last contact with the voters. This write preceded that contact.

**Fix.** Every listed step back makes the repeated instants ambiguous. Widening the writer's own range was rejected, because the volume may have no writer any more.
A small step is still not kept for a later correction, which would refuse up to a day.

**Test:** `TestInstantsThatASmallStepBackRepeatsAreRefused`. A case of `TestAmbiguityStartsAtTheCorrectedStep` required no ambiguity after a step back of 1 s, which was this bug. It now ends with the forward step.
