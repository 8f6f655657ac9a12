# A view lacked an acknowledged write after a step back of less than 2 s

Found by a model that attacked the recovery's `ConfirmedTimestamp`, in virtual time: cluster time stepped by 1.9 s, a write was acknowledged, and a second later time stepped back as far.
A view of the instant just after that lacked the write, and was not refused. It was not tried with processes.

**Cause.** Only steps of more than 2 s made the repeated instants ambiguous. For smaller ones, a writer refused those of its writes since its last contact with the voters. This write preceded that contact.

**Fix.** Every listed step back makes the repeated instants ambiguous. Widening the writer's own range was rejected, because the volume may have no writer any more.
A small step is still not kept for a later correction, which would refuse up to a day.

**Test:** `TestInstantsThatASmallStepBackRepeatsAreRefused`. A case of `TestAmbiguityStartsAtTheCorrectedStep` required no ambiguity after a step back of 1 s, which was this bug. It now ends with the forward step.

**An attack on the fix,** by another model in virtual time, found two faults:

- A node that was cut off for 2 h, and whose drift kept it from matching the stored step, refused those 2 h in all volumes. A node that follows a small step late now leaves it to the others, so the gap remains if all are late.
- **Still open:** time steps back from 24.9 to 23.0 s, two writes follow, and it steps from 24.4 to 25.4 s. A view at 24.885 s then has those later writes, because `Ambiguity.GetRange` ends at the volume's last write, and expects the later instants to pass again.
  That fails 18 of 659 random histories with many steps; before the fix, 51 of 219 failed. Not tried: extending the range when a forward step skips instants below `MaxStamp`.
