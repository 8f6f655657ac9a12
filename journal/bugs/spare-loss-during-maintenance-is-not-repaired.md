# A spare's lost copies were not replaced during a maintenance

Found by a model testing the core.

**Symptom.** An owner was down in `node maintenance`, so a spare took its puts. The spare then restarted with an empty disk. Those blocks had two copies on any disk until the maintenance ended or a scrub ran. The status was not `healthy`, but the same as in any maintenance.

**Cause.** Only an owner restores copies, and the third owner was down. Its replacement was postponed unless another owner or former holder was down. In a small cluster, the spare also owns some partition with that node, which can hide the bug.

**Fix.** A spare or former holder with a recorded loss ends the postponement too. A crash alone does not, although it could hide an image from its last seconds.

**Cost.** The record names no partition, so one corrupt copy on such a holder also starts the replacement.

**Test.** `TestDiskLossOfASpareEndsThePostponementOfAMaintenance` in `internal/data/repair`.
