# Retention expired the instant of an unfinished restore

Found by a model testing history and GC. An interrupted group restore could not be finished once its instant had left the retention, and the group stayed at two instants.

**Cause.** `volume expire` checked the plans, but the trim and `snapshot delete` did not.

**Fix.** The trim of a volume that a plan has yet to restore stops at the plan's instant, and its transaction repeats the check under the plan marker. The deletion of that volume's snapshot at the instant is refused.

**Cost:** such a volume keeps more history until the restore ends, and each trim lists the plans.

**Test:** `TestUnfinishedRestoreKeepsItsInstantAndItsSnapshot`.
