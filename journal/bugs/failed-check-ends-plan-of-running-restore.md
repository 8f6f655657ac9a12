# A failed check ended the plan of another command

Found by a model testing clients and connectors. A paused restore command continued after a second one had partly executed its plan. Its check failed and it deleted the plan, so the finishing command rolled a restored volume back again.

**Cause.** The command ended any plan that it had recorded itself.

**Fix.** `BeginRestorePlan` returns the revision of the plan, which every resumption changes. After a failed check, the plan ends only at that revision. A superseded command no longer advises a repetition.

**Cost:** if the checks of two identical commands both fail, their plan remains for an hour or until `--abort`.

**Test:** `TestFailedCheckKeepsAPlanThatAnotherCommandHasResumed`.
