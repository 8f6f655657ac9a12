# `volume restore --dry-run` ignored an unfinished restore

Found by a model testing the operator's tools, in the code. After an interrupted restore to an age, the dry run of the same command reported a new instant,
and checked the volumes that were already restored. The command itself used the first instant, and left those volumes unchanged.

**Cause.** Only `BeginRestorePlan` matched a request with a plan, and a dry run must not call it.

**Fix.** `ListRestorePlans` takes the request, and returns what `BeginRestorePlan` would resume. A flag of `BeginRestorePlan` was rejected, because a node of 0.2.0 would ignore it and record a plan.
Such a node ignores the new field too, so a dry run through it is unchanged.

**Test.** `TestDryRunReportsTheUnfinishedRestore`.
