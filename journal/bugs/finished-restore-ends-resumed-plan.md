# A finished restore ended a plan that a later command had resumed

Found by a model reading the code as a tester. A command ended every earlier plan of its volumes when it finished, also one that another command had resumed in the meantime. The test below reproduced it.

**Cause.** It identified the replaced plans by ID alone.

**Fix.** It ends each only at the revision that it listed before its own plan.

**Cost:** none.

**Test:** `TestFinishedRestoreKeepsAnEarlierPlanThatALaterCommandHasResumed`.
