# A leftover plan made a restore exit 0 and change nothing

Found by a model testing history. A restore took effect but could not print its report. The volume was used, and the same restore was run again for another incident. It reported `restored` and kept the later writes.

**Cause.** The cluster cannot tell a repetition from a new command with the same arguments, and guessed. [One guess](repeated-single-restore-discards-later-writes.md) discards writes, and [the other](late-repetition-restores-again.md) omits a rollback.

**Fix.** It does not guess where the two results differ. If a restored volume was used since, the request fails and names `--resume` and `--abort`.
One case still resumes by itself: the plan has volumes left and is less than an hour old. The status warns of such a plan, and its other volumes do not attach.
`--resume` never begins a plan, so it is safe to repeat too.

**Rejected.** Expiring plans after an hour brings the discarded writes back. A flag that restores again in one step would not be safe to repeat.

**Cost.** One API field. A script that retries a restore while its workload already runs must add `--resume`.

**Tests:** `TestRestoreAfterAnUnreportedOneNamesBothChoices`, `TestLateRepetitionOfAPartialRestoreIsAmbiguousAfterLaterWrites`.
