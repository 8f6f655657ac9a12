# A completed plan made the next restore change nothing

Found by a model testing the operator's tools. A group restore was killed, and its remaining volumes were restored by name. After further writes, the first command was run again. It exited 0, and all 80 volumes kept those writes.

**Cause.** A finished command ended an earlier plan only if it named all of its volumes. So the plan remained, without a warning, and the next command resumed it.

**Fix.** `ListRestorePlans` says whether a plan has a volume left to restore. A finished command also ends each plan that shares a volume with it and became complete while it ran. A plan that was complete before still expects its repetition: its command was interrupted before it printed a result.

**Cost.** One API field, and one listing of volumes per `ListRestorePlans` while a plan exists. An older node reports no plan as complete.

**Test:** `TestRestoreOfTheLastPendingVolumeEndsAnEarlierPlan`.
