# A delayed attempt recreated a deleted object

Found by a model reading the code as a tester. The abandoned attempt of a create, clone, snapshot or view ran after its client had finished elsewhere and the object was removed. The test below reproduced those four. A delayed `PrepareMove` or `AbortMove` was only read, not run.

**Cause.** Those methods did not order their attempts.

**Fix.** They do now. A view is stored by its own node, so the request carries the attempt there.

**Cost:** one catalog commit for each repeated attempt.

**Test:** `TestDelayedAttemptRecreatesNothing`.
