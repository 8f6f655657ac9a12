# A restore that was interrupted after its report ran twice

Found by a model testing interrupted restores. In 3 of 21 runs the command failed with "it is safe to repeat", and the repetition fenced and rolled back the next writer.

**Cause.** The signal cancelled the request that ends the plan, but that request took effect. The repetition began a new plan.

**Fix.** After its report, the command ends the plan despite a signal, within 30 s. If that fails, it warns and exits 0, because the restore is complete. The warning has no test.

**Test:** `TestRestoreSucceedsIfInterruptedAfterItsReport`.
